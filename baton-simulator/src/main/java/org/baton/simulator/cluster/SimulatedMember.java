package org.baton.simulator.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Departure;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.api.ZoneStatus;
import org.baton.checker.FinalViews;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryRecorder;
import org.baton.checker.history.MemoryHistorySink;
import org.baton.checker.history.RecordedSender;
import org.baton.core.assembly.SettingRequest;
import org.baton.core.assembly.StackMember;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.history.HistoryFeed;
import org.baton.core.member.join.StartMode;
import org.baton.core.platform.Disk;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.UpgradeStatus;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.platform.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** One incarnation of a member: the production {@link StackMember}, its process and its history. */
public final class SimulatedMember {
  private final Cluster cluster;
  private final List<String> seeds;
  private final long startNanos;
  private final SimulatedProcess process;
  private final MemoryHistorySink sink = new MemoryHistorySink();
  private final HistoryRecorder recorder;
  private final SimulatedApplication application;
  private final StackMember member;
  private final Member renumberedMember;
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private @Nullable MemberStatus statusAtCrash;
  private @Nullable View viewAtCrash;
  private Set<Long> recordedVoterIdsAtCrash = Set.of();
  private final Set<MessageId> resolvedIds = new HashSet<>();
  private List<SwapRecord> listedSwaps = List.of();
  private long sentSequence;
  private boolean leaving;
  private boolean hasRequestedShutdown;

  SimulatedMember(Cluster cluster, int nodeIndex, Peer self, MemberConfig config, StartMode mode) {
    seeds = config.seeds();
    startNanos = cluster.getWorld().getNanos();
    this.cluster = cluster;
    process =
        new SimulatedProcess(
            cluster.getWorld(),
            nodeIndex,
            self,
            cluster.getRelease(nodeIndex),
            cluster.getCatalog(),
            cluster.findDisk(nodeIndex).orElse(null));
    recorder = new HistoryRecorder(nodeIndex, sink, cluster.getWorld()::getNanos);
    application = new SimulatedApplication(cluster, this);
    Application callbacks = new CrashFilter(recorder.wrap(application));
    member = StackMember.start(self, config, callbacks, process, mode);
    renumberedMember = cluster.getUnnamedSequences().wrapMember(member);
    recorder.attach(renumberedMember);
    process.start(member);
  }

  public int getIndex() {
    return process.getNodeIndex();
  }

  public Peer getSelf() {
    return process.getSelf();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedApplication getApplication() {
    return application;
  }

  public MemberStatus getStatus() {
    return statusAtCrash != null ? statusAtCrash : member.getStatus();
  }

  /** Returns {@code config} for this member's successor, unless this member was never admitted. */
  Optional<MemberConfig> findRejoinConfig(MemberConfig config) {
    return Optional.of(config.createRejoinConfig(member))
        .filter(it -> it.previousMembership().isPresent());
  }

  public History readHistory() {
    return sink.readHistory();
  }

  /** Tells whether the member has neither crashed nor terminated. */
  public boolean isRunning() {
    return !process.isCrashed() && application.getTermination() == null;
  }

  /** Tells whether the member is running, has joined, and has not asked to leave. */
  public boolean isActive() {
    return isRunning() && application.hasJoined() && !leaving;
  }

  public boolean isArchiveMember() {
    return getStatus().archive().members().contains(getSelf());
  }

  /** Tells whether the member's application could make a call now. */
  public boolean canCall() {
    return isRunning() && !process.isPaused();
  }

  public long getSentSequence() {
    return sentSequence;
  }

  public long getAcceptedSequence() {
    return recorder.recordAcceptedSequence();
  }

  /** Returns the result of {@link Member#offer}. The first 8 bytes of the payload are replaced. */
  public long send(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    HistoryRecorder.setScheduledTime(buffer, cluster.getWorld().getNanos());
    long result = recorder.offer(buffer);
    sentSequence = Math.max(sentSequence, result);
    cluster.getTotals().add("sends", result > 0 ? "queued" : Refusal.fromCode(result).name(), 1);
    // The member must have copied the payload.
    Arrays.fill(payload, (byte) 0);
    return result;
  }

  public CompletableFuture<SwapRecord> swap(SwapRequest request) {
    cluster.print(
        this, "requests " + request.id() + ": " + request.mode() + " " + request.modules());
    CompletableFuture<SwapRecord> result = recorder.swap(request);
    requests.add(result);
    cluster.reportMilestone(Milestone.SWAP_REQUESTED, this);
    return result;
  }

  public CompletableFuture<RecordedSender> openSender(String name) {
    CompletableFuture<RecordedSender> result = recorder.openSender(name);
    addRequest(result);
    return result;
  }

  public Map<String, Long> getSenderNames() {
    return member.getSenderNames();
  }

  /** The run fails unless {@code result} completes. */
  void addRequest(CompletableFuture<?> result) {
    requests.add(result);
  }

  /** Calls {@link Member#resolve}, and records the answer for the checker. */
  public Resolution resolve(MessageId id) {
    Resolution resolution = recorder.resolve(id);
    cluster.getTotals().add("resolutions", resolution.name(), 1);
    return resolution;
  }

  /** Calls {@link Member#readBarrier}, and records the result for the checker. */
  public CompletableFuture<Long> readBarrier() {
    requests.removeIf(CompletableFuture::isDone);
    CompletableFuture<Long> result = recorder.readBarrier();
    requests.add(result);
    return result;
  }

  /** Acts as an operator. Only the leader executes the request. */
  public CompletableFuture<Optional<String>> requestEviction(SimulatedMember target) {
    return member.requestEviction(target.getSelf().id(), "an operator evicted it");
  }

  public ZoneStatus getZoneStatus() {
    return member.getZoneStatus();
  }

  public UpgradeStatus getUpgradeStatus() {
    return member.getUpgradeStatus();
  }

  /** Acts as an operator, once. Returns the reason for a refusal. */
  public CompletableFuture<Optional<String>> requestLevel(int level) {
    return member.requestLevel(level, "operator");
  }

  public CompletableFuture<SettingRequest.Result> advanceSetting(SettingRequest request) {
    return member.advanceSetting(request);
  }

  public Optional<GroupState> findDurableState() {
    return member.findDurableState();
  }

  public CompletableFuture<Long> shutDownGroup() {
    hasRequestedShutdown = true;
    return member.shutDownGroup();
  }

  boolean hasRequestedShutdown() {
    return hasRequestedShutdown;
  }

  private boolean isRestored() {
    return member.isRestored();
  }

  HistoryFeed getHistoryFeed() {
    return member.getHistoryFeed();
  }

  public CompletableFuture<Restart> forceRestart() {
    cluster.getReaders().allowAbandonedHistory();
    return member.forceRestart();
  }

  public CompletableFuture<Diagnostics> collectDiagnostics() {
    return collectDiagnostics(Diagnostics.Coverage.SELF);
  }

  public CompletableFuture<Diagnostics> collectDiagnostics(Diagnostics.Coverage coverage) {
    return member.collectDiagnostics(coverage);
  }

  void leave() {
    leaving = true;
    requests.add(recorder.leave());
  }

  /** Queries the first and last of the messages whose result {@code earlier} never learned. */
  void resolveUnknownSends(SimulatedMember earlier) {
    earlier.listUnknownSends().forEach(this::resolve);
  }

  /** Returns the first and the last message without a result. */
  List<MessageId> listUnknownSends() {
    long acceptedSequence = readHistory().getSends().getAcceptedSequence();
    return acceptedSequence < sentSequence
        ? List.of(
            new MessageId(getSelf().id(), acceptedSequence + 1),
            new MessageId(getSelf().id(), sentSequence))
        : List.of();
  }

  /** Records the first final resolution of each of {@code ids}, and the new swap outcomes. */
  void recordFinalAnswers(List<MessageId> ids) {
    for (MessageId id : ids) {
      if (!resolvedIds.contains(id) && renumberedMember.resolve(id) != Resolution.PENDING) {
        resolvedIds.add(id);
        resolve(id);
      }
    }
    List<SwapRecord> swaps = getStatus().swaps();
    if (!swaps.equals(listedSwaps)) {
      swaps.stream()
          .filter(swap -> swap.state() != SwapRecord.State.PREPARING && !listedSwaps.contains(swap))
          .forEach(recorder::recordListedSwap);
      listedSwaps = swaps;
    }
  }

  /** Closes the member during a send, which must then get a result even without a majority. */
  void close() {
    requests.add(member.multicast(ByteBuffer.allocate(1)));
    member.close();
  }

  void crash(boolean silent) {
    recorder.recordAcceptedSequence();
    statusAtCrash = member.getStatus();
    viewAtCrash = member.getExecutedView();
    process.crash(silent);
    member.close();
    process.getDisk().ifPresent(disk -> recordedVoterIdsAtCrash = readVoterIds(disk));
  }

  /** Unlike the status, this has the voters of a provisional generation after a replay. */
  public View getExecutedView() {
    return viewAtCrash != null ? viewAtCrash : member.getExecutedView();
  }

  public List<Departure> listExecutedDepartures() {
    return member.listExecutedDepartures();
  }

  FinalViews getFinalViews() {
    return new FinalViews(getExecutedView(), recordedVoterIdsAtCrash);
  }

  /** Returns the voters of the last view on {@code disk}, or none if its record is unreadable. */
  private static Set<Long> readVoterIds(Disk disk) {
    try {
      return MemberRecord.read(disk)
          .filter(it -> !it.view().views().isEmpty())
          .map(it -> Set.copyOf(DurableView.listIds(it.view().views().getLast().voters())))
          .orElse(Set.of());
    } catch (IOException e) {
      return Set.of();
    }
  }

  /** Describes what the member is still waiting for. */
  Optional<String> findPendingWork() {
    if (!application.hasJoined()) {
      return Optional.of(this + " has not joined");
    } else if (leaving) {
      return Optional.of(this + " has not left");
    } else if (getAcceptedSequence() < sentSequence) {
      return Optional.of(
          "%s sent %d messages, and %d are accepted"
              .formatted(this, sentSequence, getAcceptedSequence()));
    }
    return hasPendingRequest()
        ? Optional.of(this + " has a request without result")
        : Optional.empty();
  }

  /** Tells whether {@code other} is one of this member's seeds, and had joined at its start. */
  boolean hasEarlierSeed(SimulatedMember other) {
    return seeds.contains(other.getSelf().address())
        && other.application.getJoinNanos() <= startNanos;
  }

  boolean hasPendingRequest() {
    return !requests.stream().allMatch(CompletableFuture::isDone);
  }

  void finishHistory() {
    recorder.finish();
  }

  @Override
  public String toString() {
    return getSelf().toString();
  }

  /** Hides the callbacks that follow a crash, which a dead process would not run. */
  private final class CrashFilter implements Application {
    private final Application next;
    private final CheckpointFilter checkpoints;

    CrashFilter(Application next) {
      this.next = next;
      checkpoints =
          new CheckpointFilter(
              cluster, SimulatedMember.this, next, SimulatedMember.this::isRestored);
    }

    @Override
    public Optional<Checkpoint> findCheckpoint() {
      return checkpoints.findCheckpoint();
    }

    @Override
    public void onMessage(Message message) {
      runUnlessCrashed(
          () -> {
            Application target = checkpoints.selectTarget();
            target.onMessage(cluster.getUnnamedSequences().wrapMessage(message));
            if (target.equals(next)) {
              cluster.getReaders().offerState(message, () -> application.saveState(next));
            }
          });
    }

    @Override
    public void onView(View view) {
      runUnlessCrashed(() -> checkpoints.deliverView(view));
    }

    @Override
    public void onSwap(SwapRecord swap) {
      runUnlessCrashed(() -> checkpoints.selectTarget().onSwap(swap));
    }

    @Override
    public void onRoles(Roles roles) {
      runUnlessCrashed(() -> checkpoints.selectTarget().onRoles(roles));
    }

    @Override
    public void onTick(long timestampMicros) {
      runUnlessCrashed(() -> checkpoints.selectTarget().onTick(timestampMicros));
    }

    @Override
    public Optional<Duration> getTickInterval() {
      return next.getTickInterval();
    }

    @Override
    public void onRestart(Restart restart) {
      runUnlessCrashed(() -> checkpoints.selectTarget().onRestart(restart));
    }

    @Override
    public Snapshot takeSnapshot() {
      return process.isCrashed() ? _ -> {} : checkpoints.selectTarget().takeSnapshot();
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      if (!process.isCrashed()) {
        checkpoints.abandonReplay();
        next.restore(index, snapshot);
      }
    }

    @Override
    public void onTerminated(Termination termination) {
      if (SimulatedApplication.isUnexpectedFailure(termination)
          && !cluster.isFailureExpected(termination)) {
        cluster.reportViolation(
            "member_failed", SimulatedMember.this + ": " + termination.detail());
      }
      runUnlessCrashed(() -> next.onTerminated(termination));
    }

    private void runUnlessCrashed(Runnable callback) {
      if (!process.isCrashed()) {
        callback.run();
      }
    }
  }
}
