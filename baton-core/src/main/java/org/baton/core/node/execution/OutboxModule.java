package org.baton.core.node.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.baton.api.MessageId;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.block.RunBatch;
import org.baton.core.block.SealedRun;
import org.baton.core.node.block.BlockObserver;
import org.baton.core.platform.Platform;
import org.baton.core.service.Flow;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.Leaves;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.Outbox;
import org.baton.core.service.SendPort;
import org.baton.core.service.SlotExchange;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.BatchInterval;
import org.baton.core.timing.OrderingLatency;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Timer;
import org.baton.spi.service.WallClock;
import org.jspecify.annotations.Nullable;

/**
 * Hands the runs of this node's members to the multicast module in batches, and repeats them until
 * they are ordered, within their senders' credit. The delivery filter removes the duplicates.
 */
public final class OutboxModule implements ProtocolModule, Outbox, Group.Events {
  /** Copies of this size cost less than the round trip of a probe. */
  private static final int MAX_UNPROBED_BYTES = 16 << 10;

  /**
   * A probe waits behind a frame that its link never carries. So small runs take another route
   * after this long without progress, and after each doubling of that time.
   */
  private static final long MIN_REROUTE_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  private static final long MIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private static final class SentBatch {
    final RunBatch batch;
    final long sequence;
    final long sentNanos;

    /** The last batch that was first sent before this one's latest transmission. */
    long precedingSequence;

    long lastSentNanos;

    /** See {@link Outbox#getStallNanos}. */
    long stallNanos;

    long rerouteStallNanos = MIN_REROUTE_NANOS;

    /** Set if the batch may be lost. It repeats the batch once no copy is in transit. */
    @Nullable Consumer<RunBatch> pendingRoute;

    /** Set if the batch must be repeated. It does so once the {@link ResendWindow} admits it. */
    @Nullable Consumer<RunBatch> dueRoute;

    /** Set if it is overdue by the releases, which are newer than this node's lanes. */
    boolean isMissingFromRelease;

    SentBatch(RunBatch batch, long sequence, long sentNanos) {
      this.batch = batch;
      this.sequence = sequence;
      this.sentNanos = sentNanos;
      this.lastSentNanos = sentNanos;
      this.precedingSequence = sequence;
    }
  }

  private final Peer self;
  private final SendPort ownSends;
  private final Clock clock;
  private final Platform platform;
  private final Outbox.Events events;
  private final WallClock wallClock;
  private final ReliableMulticast multicast;
  private final BlockStore store;
  private final Lanes lanes;
  private final Group group;
  private final Flow flow;
  private final NodeMembers members;
  private final Timer timer;
  private final Timer pollTimer;
  private final Timer leafTimer;
  private final Set<Peer> newLeaves = new HashSet<>();
  private final Backoff pollBackoff = new Backoff(TimingConfig.DEFAULT.getTickIntervalNanos());
  private final BatchInterval interval;
  private final Counters.Counter resentRuns;
  private final OrderingLatency latency = new OrderingLatency();
  private final ResendTimeout timeout = new ResendTimeout(latency);
  private final ArrayDeque<SealedRun> unsentRuns = new ArrayDeque<>();
  private final ArrayDeque<SentBatch> unorderedBatches = new ArrayDeque<>();

  private BlockObserver observer = BlockObserver.NONE;
  private boolean canSend;
  private boolean hasDueBatches;

  /** Writes a successor's runs until it has a multicast module, which follows its whole backlog. */
  private @Nullable Peer interimWriter;

  private Set<Long> departedIds = Set.of();

  /** See {@link Flow.Events#onReleased}. */
  private Map<Long, Long> releasedSequences = Map.of();

  private long multicastInstallationId;
  private long lastSequence;
  private long lastBypassedSequence;

  private int consecutiveBypassCount;
  private int resendCount;
  private long lastSlotNanos;
  private long lastReleaseNanos = Long.MIN_VALUE / 2;
  private long lastBatchNanos = Long.MIN_VALUE / 2;
  private long lastFlushedSlot;

  public OutboxModule(ModuleContext context, LocalMember local, SendPort ownSends) {
    this.self = local.self();
    this.ownSends = ownSends;
    this.platform = local.platform();
    this.events = context.getNotifier(Outbox.SERVICE);
    this.interval = local.batchInterval();
    this.clock = context.require(Clock.SERVICE);
    this.wallClock = context.require(WallClock.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.store = context.require(BlockStore.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.members = context.require(NodeMembers.SERVICE);
    this.timer = new Timer(context, this::sendRuns);
    this.pollTimer = new Timer(context, this::resendLostBatches);
    this.leafTimer = new Timer(context, this::resendAroundLeaves);
    this.resentRuns = local.counters().register("runs_resent");
    context.subscribe(Group.SERVICE, this);
    context.subscribe(Flow.SERVICE, this::onReleased);
    context.subscribe(Leaves.SERVICE, (_, leaves) -> onNewLeaves(leaves));
    context.subscribe(SlotExchange.SERVICE, new SlotEvents());
    context.provide(Outbox.SERVICE, this);
  }

  public void setObserver(BlockObserver newObserver) {
    observer = newObserver;
  }

  /** One outage of the network explains one bypass. */
  @Override
  public boolean dependsOnBypass() {
    return consecutiveBypassCount > 1;
  }

  @Override
  public long getStallNanos() {
    return unorderedBatches.isEmpty() ? 0 : unorderedBatches.element().stallNanos;
  }

  @Override
  public void forgetBypasses() {
    consecutiveBypassCount = 0;
  }

  /**
   * Sends what the members have queued, at once if this node is idle. A busy one sends a batch with
   * each vote, so the timer expires only if a slot is late. While the log is stalled, batches are
   * rare: every node pays for each run and block of the outage in every slot of the recovery.
   */
  public void scheduleSend() {
    long nowNanos = clock.getNanos();
    SentBatch oldest = unorderedBatches.peek();
    boolean isLogStalled =
        oldest != null
            && nowNanos - Math.max(Math.max(lastSlotNanos, lastReleaseNanos), oldest.sentNanos)
                > TimingConfig.DEFAULT.toleratedPauseNanos();
    long spacingNanos = isLogStalled ? BatchInterval.MAX_NANOS : interval.getNanos();
    timer.scheduleIfIdle(lastBatchNanos + 3 * spacingNanos / 2 - nowNanos);
  }

  /** Repeats the batches that were lost with a connection to {@code writer}. */
  public void resendToWriter(Peer writer) {
    resendAfterLoss(writer::equals);
  }

  /** Releases the followers' runs. */
  public void close() {
    unsentRuns.forEach(SealedRun::releaseCopy);
    unorderedBatches.forEach(sent -> sent.batch.getRuns().forEach(SealedRun::releaseCopy));
  }

  @Override
  public void onEpoch(EpochStart start) {
    departedIds =
        start.state().membership().departures().stream()
            .map(departure -> departure.member().id())
            .collect(Collectors.toSet());
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    long installationId =
        state.deployment().getInstallation(ModuleKind.RELIABLE_MULTICAST).installationId();
    if (installationId != multicastInstallationId) {
      multicastInstallationId = installationId;
      consecutiveBypassCount = 0;
    }
    boolean isTermRecorded = members.isTermRecorded(state.membership());
    interimWriter =
        newRoster.getCoordinators().reversed().stream()
            .filter(node -> !isTermRecorded && !node.equals(self))
            .findFirst()
            .orElse(null);
    canSend = newRoster.isVoter(self.id()) && (isTermRecorded || interimWriter != null);
    timeout.setMemberCount(newRoster.getMembers().size());

    scheduleSend();
  }

  @Override
  public void onRunsDropped(Set<MessageId> firstMessages) {
    // An earlier run may be lost too, which only a probe can show.
    unorderedBatches.forEach(sent -> sent.pendingRoute = this::multicastBatch);
    for (SentBatch sent : unorderedBatches) {
      if (sent.batch.getRuns().stream()
          .map(run -> new MessageId(run.getSenderId(), run.getFirstSequence()))
          .anyMatch(firstMessages::contains)) {
        markDue(sent, this::multicastBatch);
      }
    }
    pollBackoff.reset();
    resendLostBatches();
  }

  /** A skipped slot may have dropped runs, or recorded the takeover of their writer. */
  @Override
  public void onSkipped() {
    removeOrderedBatches();
    resendAfterLoss(_ -> true);
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    recordStall();
    removeOrderedBatches();
    resendDueBatches();
    for (Command command : slot.getCommands()) {
      if (command instanceof Command.RecordDelegate takeover && takeover.nodeId() != self.id()) {
        // The predecessor may have stopped before it wrote these batches.
        resend(writer -> writer != null && writer.id() == takeover.nodeId());
      }
    }
    flushForSlot(slot.getSlotIndex());
    if (interimWriter != null) {
      // The slots of the backlog precede every batch.
      return;
    }
    boolean isOverdue = timeout.recordSlot(describeOldestBatch(), clock.getNanos());
    SentBatch oldest = unorderedBatches.peek();
    if (oldest == null) {
      return;
    }
    if (pollWriterStalled(oldest)) {
      oldest.rerouteStallNanos = 2 * oldest.stallNanos;
      resendOverdueBatches(oldest, true);
    } else if (isOverdue
        && (isOvertaken(oldest) || !pollInTransit(oldest, getPingTimeoutNanos()))) {
      resendOverdueBatches(oldest, false);
    }
  }

  /**
   * A late node would find a lost run only once it has executed the slots that lack it. So the
   * releases advance the timeout too. They do not show which runs wait for a lost one, or were
   * dropped, so every batch is repeated once it has left its link.
   */
  private void onReleased(Map<Long, Long> sequencesBySenderId) {
    releasedSequences = sequencesBySenderId;
    lastReleaseNanos = clock.getNanos();
    removeOrderedBatches();
    resendDueBatches();
    if (timeout.recordSlot(describeOldestBatch(), clock.getNanos())) {
      timeout.backOff();
      timeout.restart();
      unorderedBatches.element().batch.markOverdue();
      for (SentBatch sent : unorderedBatches) {
        sent.pendingRoute = this::routeBatch;
        sent.isMissingFromRelease = true;
      }
      pollBackoff.reset();
      resendLostBatches();
    }
  }

  /** A slot may be decided without this node's vote. */
  private void flushForSlot(long slotIndex) {
    if (slotIndex > lastFlushedSlot && timer.isScheduled()) {
      timer.cancel();
      sendRuns();
    }
    lastFlushedSlot = Math.max(lastFlushedSlot, slotIndex);
  }

  /** A log that is stalled, or short of memory, says nothing about this node. */
  private void recordStall() {
    if (!unorderedBatches.isEmpty() && !group.isMemoryLimited()) {
      unorderedBatches.element().stallNanos +=
          Math.min(clock.getNanos() - lastSlotNanos, TimingConfig.DEFAULT.toleratedPauseNanos());
    }
    lastSlotNanos = clock.getNanos();
  }

  private void removeOrderedBatches() {
    SentBatch last = null;
    while (!unorderedBatches.isEmpty() && areRunsResolved(unorderedBatches.element())) {
      last = unorderedBatches.remove();
      last.batch.getRuns().forEach(SealedRun::releaseCopy);
    }
    if (last != null) {
      long latencyNanos = clock.getNanos() - last.sentNanos;
      latency.recordSample(latencyNanos);
      timeout.recordOrdered(last.sequence, latencyNanos);
      if (last.sequence >= lastBypassedSequence) {
        consecutiveBypassCount =
            last.sequence == lastBypassedSequence ? consecutiveBypassCount + 1 : 0;
      }
      resendCount = 0;
    }
  }

  private boolean areRunsResolved(SentBatch sent) {
    for (SealedRun run : sent.batch.getRuns()) {
      if (!isResolved(run)) {
        return false;
      }
    }
    return true;
  }

  /** Tells whether a run is ordered, or never can be. */
  private boolean isResolved(SealedRun run) {
    return run.getLastSequence() <= group.getLastSequence(run.getSenderId())
        || (!releasedSequences.isEmpty()
            && run.getLastSequence() <= releasedSequences.getOrDefault(run.getSenderId(), 0L))
        || (!departedIds.isEmpty() && departedIds.contains(run.getSenderId()));
  }

  private ResendTimeout.@Nullable OldestRun describeOldestBatch() {
    SentBatch oldest = unorderedBatches.peek();
    return oldest == null ? null : new ResendTimeout.OldestRun(oldest.sequence, oldest.sentNanos);
  }

  private boolean pollWriterStalled(SentBatch oldest) {
    Peer writer = oldest.batch.getWriter();
    return oldest.stallNanos > oldest.rerouteStallNanos
        && writer != null
        && !areCopiesCostly()
        && lanes.pollLinkStalled(writer, oldest.lastSentNanos);
  }

  private boolean pollInTransit(SentBatch sent, long pingTimeoutNanos) {
    Peer writer = sent.batch.getWriter();
    if (writer == null) {
      return false;
    }
    return (sent.isMissingFromRelease && !writer.equals(self))
        ? lanes.pollRunsQueued(writer, sent.lastSentNanos)
        : lanes.pollRunsInTransit(writer, sent.lastSentNanos, pingTimeoutNanos);
  }

  /** A writer that pauses is left at once, unless further copies would be costly. */
  private long getPingTimeoutNanos() {
    long maxNanos = TimingConfig.DEFAULT.toleratedPauseNanos();
    return areCopiesCostly() ? maxNanos : Math.min(timeout.getBaseNanos(), maxNanos);
  }

  private boolean areCopiesCostly() {
    return group.isMemoryLimited() || unorderedBatches.stream().anyMatch(OutboxModule::isLarge);
  }

  private static boolean isLarge(SentBatch sent) {
    return sent.batch.getByteCount() > SealedRun.MAX_BYTES;
  }

  /** Tells whether a run is in the log that went to the same writer after {@code oldest}. */
  private boolean isOvertaken(SentBatch oldest) {
    Peer writer = oldest.batch.getWriter();
    return unorderedBatches.stream()
        .filter(sent -> sent.sequence > oldest.precedingSequence)
        .filter(sent -> Objects.equals(sent.batch.getWriter(), writer))
        .flatMap(sent -> sent.batch.getRuns().stream())
        .anyMatch(this::isInLog);
  }

  private boolean isInLog(SealedRun run) {
    return isResolved(run) || group.isHeldBack(run.getSenderId(), run.getFirstSequence());
  }

  /** A queued request may still send a batch to one of them, so the resend waits for it. */
  private void onNewLeaves(List<Peer> leaves) {
    if (newLeaves.addAll(leaves)) {
      leafTimer.schedule(0);
    }
  }

  /** The runs in this node's own lane would only queue behind their first copies on its uplink. */
  private void resendAroundLeaves() {
    resend(writer -> writer != null && !writer.equals(self) && newLeaves.contains(writer));
    newLeaves.clear();
  }

  /**
   * Every other batch follows once a probe shows it to be lost, because one timeout for each writer
   * would add up. {@code isWriterStalled} also repeats those in transit to the same writer.
   */
  private void resendOverdueBatches(SentBatch oldest, boolean isWriterStalled) {
    timeout.backOff();
    Peer overdueWriter = oldest.batch.getWriter();
    Consumer<RunBatch> route = this::multicastBatch;
    if (resendCount++ % 2 == 0) {
      oldest.batch.markOverdue();
    } else {
      // After a second loss, use this node's own lane, which needs no multicast module.
      lastBypassedSequence = lastSequence;
      route = batch -> store.append(batch, self);
    }
    for (SentBatch sent : unorderedBatches) {
      boolean hasSameWriter = Objects.equals(sent.batch.getWriter(), overdueWriter);
      if (sent.equals(oldest) || (hasSameWriter && isWriterStalled)) {
        markDue(sent, route);
      } else {
        sent.pendingRoute = route;
      }
    }
    pollBackoff.reset();
    resendLostBatches();
  }

  private void sendRuns() {
    if (!canSend) {
      return;
    }
    boolean hasFollowerRuns = unsentRuns.addAll(members.takeFollowerRuns());
    SealedRun ownRun = ownSends.pollRun();
    while (ownRun != null && unsentRuns.add(ownRun) && ownRun.isFull()) {
      ownRun = ownSends.pollRun();
    }
    while (!unsentRuns.isEmpty()) {
      sendBatch();
    }
    if (hasFollowerRuns || ownRun != null) {
      // Polling again later costs one wake-up. An empty poll now would cost two.
      scheduleSend();
    }
  }

  /** After a takeover, senders also repeat runs that are ordered, but not yet accepted. */
  private void sendBatch() {
    List<SealedRun> runs = new ArrayList<>();
    int byteCount = 0;
    while (!unsentRuns.isEmpty()
        && (runs.isEmpty()
            || byteCount + unsentRuns.element().getByteCount() <= SealedRun.MAX_BYTES)) {
      SealedRun run = unsentRuns.remove();
      if (isResolved(run)) {
        run.releaseCopy();
      } else {
        runs.add(run);
        byteCount += run.getByteCount();
        if (run.isSampled()) {
          events.onSampledRunSent(run.getSenderId(), run.getFirstSequence(), platform.nanoTime());
        }
      }
    }
    if (!runs.isEmpty()) {
      var batch = new RunBatch(runs, wallClock.getEpochMicros());
      unorderedBatches.add(new SentBatch(batch, ++lastSequence, clock.getNanos()));
      timeout.recordSent(lastSequence);
      lastBatchNanos = clock.getNanos();
      routeBatch(batch);
    }
  }

  private void routeBatch(RunBatch batch) {
    if (interimWriter == null) {
      multicastBatch(batch);
    } else {
      store.append(batch, interimWriter);
    }
  }

  private void multicastBatch(RunBatch batch) {
    observer.onOffered(batch);
    multicast.multicast(batch);
  }

  /** Repeats the batches whose last writer matches, even if they are in transit. */
  private void resend(Predicate<@Nullable Peer> writerFilter) {
    listBatches(writerFilter).forEach(sent -> markDue(sent, this::multicastBatch));
    resendDueBatches();
  }

  /** Some of the batches whose last writer matches are lost, and the others may be queued. */
  private void resendAfterLoss(Predicate<@Nullable Peer> writerFilter) {
    List<SentBatch> batches = listBatches(writerFilter);
    if (batches.stream().mapToLong(sent -> sent.batch.getByteCount()).sum() <= MAX_UNPROBED_BYTES) {
      resend(writerFilter);
    } else {
      batches.forEach(sent -> sent.pendingRoute = this::multicastBatch);
      pollBackoff.reset();
      resendLostBatches();
    }
  }

  private List<SentBatch> listBatches(Predicate<@Nullable Peer> writerFilter) {
    return unorderedBatches.stream()
        .filter(sent -> writerFilter.test(sent.batch.getWriter()))
        .toList();
  }

  private void resendLostBatches() {
    boolean isAnyInTransit = false;
    long pingTimeoutNanos = getPingTimeoutNanos();
    for (SentBatch sent : unorderedBatches) {
      Consumer<RunBatch> route = sent.pendingRoute;
      if (route == null
          || sent.dueRoute != null
          || sent.batch.getRuns().stream().allMatch(this::isInLog)) {
        sent.pendingRoute = null;
      } else if (pollInTransit(sent, pingTimeoutNanos)) {
        isAnyInTransit = true;
      } else {
        markDue(sent, route);
      }
    }
    resendDueBatches();
    if (isAnyInTransit) {
      pollTimer.schedule(pollBackoff.recordAttempt(MIN_POLL_INTERVAL_NANOS));
    }
  }

  private void markDue(SentBatch sent, Consumer<RunBatch> route) {
    sent.dueRoute = route;
    hasDueBatches = true;
  }

  /** Repeats the due batches, oldest first, as far as their senders' shares allow. */
  private void resendDueBatches() {
    if (!hasDueBatches) {
      return;
    }
    hasDueBatches = false;
    var window = new ResendWindow(flow.getShare());
    for (SentBatch sent : unorderedBatches) {
      boolean isAdmitted =
          window.addRuns(sent.batch.getRuns().stream().filter(run -> !isResolved(run)).toList());
      if (sent.dueRoute != null && isAdmitted) {
        resendBatch(sent, sent.dueRoute);
      }
      hasDueBatches |= sent.dueRoute != null;
    }
  }

  private void resendBatch(SentBatch sent, Consumer<RunBatch> route) {
    timeout.restart();
    sent.pendingRoute = null;
    sent.dueRoute = null;
    sent.isMissingFromRelease = false;
    sent.precedingSequence = lastSequence;
    sent.lastSentNanos = clock.getNanos();
    resentRuns.add(sent.batch.getRuns().size());
    route.accept(sent.batch);
  }

  private final class SlotEvents implements SlotExchange.Events {
    @Override
    public void onSlot(long slotIndex, Peer source, boolean isRelayRequested) {}

    @Override
    public void onOwnVote(long slotIndex) {
      flushForSlot(slotIndex);
    }
  }
}
