package org.baton.core.member.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.member.service.OwnNode;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Gives a joiner the application's state. The joiner downloads a snapshot from one donor, and
 * starts again with another donor after any failure. The application sees only a complete snapshot.
 */
public final class StateTransfer implements ProtocolModule {
  /**
   * The join fails after this many refusals, because the cause is then unlikely to be one donor.
   */
  static final int MAX_REFUSALS = 8;

  private static final Logger LOG = PlainTextLogger.getLogger(StateTransfer.class);
  private static final long MIN_STALL_TIMEOUT_NANOS =
      TimingConfig.DEFAULT.getPersistentFaultNanos();
  private static final long MAX_STALL_TIMEOUT_NANOS = SECONDS.toNanos(128);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private static final long FOUNDER_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private record Attempt(Peer donor, Content content, Download download) {}

  private final SnapshotPort application;
  private final Consumer<String> failMember;
  private final Executor protocolExecutor;
  private final ChunkTransfer transfer;
  private final SnapshotDonor donor;
  private final Randomness randomness;
  private final Timer attemptTimer;
  private final Counters.Counter replacedDonors;
  private final Set<Peer> failedDonors = new HashSet<>();
  private @Nullable Roster roster;
  private @Nullable Attempt attempt;
  private long entrySlot = -1;
  private long stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
  private int refusalCount;
  private boolean isDeferred;
  private boolean isLeaving;
  private boolean isProvisional;

  /** {@code failMember} terminates the member with a reason. */
  public StateTransfer(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      SnapshotPort application,
      Consumer<String> failMember) {
    this.application = application;
    this.failMember = failMember;
    this.protocolExecutor = protocolExecutor;
    transfer = new ChunkTransfer(context, local, protocolExecutor, new TransferEvents());
    donor = new SnapshotDonor(context, local, protocolExecutor, transfer, application);
    randomness = context.require(Randomness.SERVICE);
    attemptTimer = new Timer(context, this::startAttempt);
    replacedDonors = local.counters().register("snapshot_donors_replaced");
    context.subscribe(OwnNode.SERVICE, new GroupEvents());
  }

  /** Returns what starts the download, which the admission then no longer does. */
  public Runnable deferDownload() {
    isDeferred = true;
    return () -> attemptTimer.schedule(0);
  }

  /** Deletes all snapshots. Called when the member terminates. */
  public void close() {
    transfer.close();
  }

  /**
   * From now on, joiners do not count this donor's failures, because its application may be gone.
   */
  public void markLeaving() {
    isLeaving = true;
  }

  /**
   * Returns the most chunks that any snapshot for a joiner has reached. Empty before the first
   * request, and once a snapshot has been complete.
   */
  public OptionalLong getFirstDonationProgress() {
    return donor.getFirstDonationProgress();
  }

  private void startAttempt() {
    Peer source = selectDonor(requireNonNull(roster));
    Content content = transfer.createContent(new ContentKey.AnySnapshot(entrySlot));
    Download download =
        transfer.startDownload(
            content, source, new Download.Limits(stallTimeoutNanos), this::replaceDonor);
    attempt = new Attempt(source, content, download);
  }

  /**
   * Prefers an eligible voter, and among those one without the work of a coordinator, on this
   * member's host.
   */
  private Peer selectDonor(Roster current) {
    if (failedDonors.containsAll(current.getVoters())) {
      failedDonors.clear();
    }
    List<Peer> candidates = prefer(current.getVoters(), voter -> !failedDonors.contains(voter));
    candidates = prefer(candidates, current::isEligible);
    candidates = prefer(candidates, voter -> !current.getCoordinators().contains(voter));
    candidates = prefer(candidates, voter -> voter.host().equals(current.getSelf().host()));
    return candidates.get((int) randomness.nextLong(candidates.size()));
  }

  private static List<Peer> prefer(List<Peer> candidates, Predicate<Peer> condition) {
    List<Peer> matching = candidates.stream().filter(condition).toList();
    return matching.isEmpty() ? candidates : matching;
  }

  private void replaceDonor(Download.Failure failure, String reason) {
    Attempt failed = requireNonNull(attempt);
    attempt = null;
    failed.content().fail(reason);
    failedDonors.add(failed.donor());
    replacedDonors.increment();
    LOG.info("no snapshot from {}", reason);
    if (failure == Download.Failure.REFUSED && isProvisional) {
      // The founder may be the only donor. It gives up the generation if its snapshots keep
      // failing.
      attemptTimer.schedule(FOUNDER_RETRY_DELAY_NANOS);
      return;
    }
    if (failure == Download.Failure.REFUSED && ++refusalCount == MAX_REFUSALS) {
      failMember.accept(MAX_REFUSALS + " snapshot requests failed; the last went to " + reason);
      return;
    }
    if (failure == Download.Failure.STALLED) {
      // The application may need this long before its first bytes, on every donor.
      stallTimeoutNanos = Math.min(2 * stallTimeoutNanos, MAX_STALL_TIMEOUT_NANOS);
    }
    attemptTimer.schedule(RETRY_DELAY_NANOS);
  }

  private void restore(Content content) {
    InputStream snapshot =
        content.openStream(() -> protocolExecutor.execute(() -> content.fail("it was restored")));
    try {
      SnapshotPosition position = SnapshotPosition.readFrom(snapshot);
      if (position.slotIndex() < entrySlot) {
        throw new IOException("it ends at slot " + position.slotIndex() + ", before " + entrySlot);
      }
      application.restore(position, snapshot);
    } catch (IOException e) {
      failMember.accept("the snapshot is invalid: " + e);
    }
  }

  private final class TransferEvents implements ChunkTransfer.Owner {
    @Override
    public @Nullable Content findContent(Peer receiver, ContentKey key) {
      return application.isRestored() ? donor.findContent(receiver, key) : null;
    }

    @Override
    public boolean isPreparing(Content content) {
      return donor.isPreparing(content);
    }

    @Override
    public boolean isLeaving() {
      return isLeaving;
    }

    @Override
    public void onSettled(Content content) {
      donor.recordProgress(content);
      if (attempt == null || attempt.content() != content) {
        return;
      }
      attempt = null;
      if (content.isComplete()) {
        restore(content);
      } else {
        failMember.accept("cannot store the snapshot: " + content.getFailure());
      }
    }
  }

  private final class GroupEvents implements OwnNode.Events {
    @Override
    public void onEpoch(EpochStart start) {
      if (entrySlot < 0) {
        entrySlot = start.slotIndex();
      }
      donor.removeDepartedJoiners(start);
    }

    @Override
    public void onState(GroupState state, Roster newRoster) {
      boolean first = roster == null;
      roster = newRoster;
      isProvisional = state.isProvisional();
      state.durability().map(Durability::getOrigin).ifPresent(application::setOrigin);
      if (first && !application.isRestored() && !isDeferred) {
        startAttempt();
      } else if (attempt != null && !isWorthAwaiting(attempt, newRoster)) {
        replaceDonor(Download.Failure.UNREACHABLE, attempt.donor() + ": it is suspected or gone");
      }
    }

    /** A suspicion may be a short pause, which is no reason to discard a donor's work. */
    private static boolean isWorthAwaiting(Attempt current, Roster newRoster) {
      return current.download().isAnswered()
          ? newRoster.isVoter(current.donor().id())
          : newRoster.isEligible(current.donor());
    }
  }
}
