package org.baton.core.member.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.member.service.OwnNode;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Gives a joiner the application's state. The joiner downloads a snapshot from one donor, and
 * starts again with another donor after any failure. The application sees only a complete snapshot.
 * A donor serves few joiners at once. The others wait in its queue, and move to donors that are
 * idle.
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

  /** Few receivers finish early, and become donors while the others wait. */
  static final int MAX_REMOTE_RECEIVER_COUNT = 2;

  /** Receivers on the donor's host do not use its link, so they have a queue of their own. */
  static final int MAX_LOCAL_RECEIVER_COUNT = 3;

  /** Bounds the wait for a donor's slow receivers, and for a learner's restore, which may hang. */
  private static final long MAX_WAIT_NANOS = TimingConfig.DEFAULT.getProgressTimeoutNanos();

  private record Attempt(Peer donor, Content content, Download download) {}

  private final SnapshotPort application;
  private final Consumer<String> failMember;
  private final Executor protocolExecutor;
  private final ChunkTransfer transfer;
  private final SnapshotDonor donor;
  private final DonorSelector selector;
  private final UploadQueue remoteQueue;
  private final UploadQueue localQueue;
  private final Peer self;
  private final Clock clock;
  private final Timer attemptTimer;
  private final Counters.Counter replacedDonors;
  private @Nullable Membership membership;
  private @Nullable Roster roster;
  private @Nullable Attempt attempt;
  private long entrySlot = -1;
  private long stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
  private long delayDeadlineNanos = Long.MAX_VALUE;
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
    selector = new DonorSelector(context.require(Randomness.SERVICE));
    remoteQueue = createQueue(context, MAX_REMOTE_RECEIVER_COUNT);
    localQueue = createQueue(context, MAX_LOCAL_RECEIVER_COUNT);
    self = local.self();
    clock = context.require(Clock.SERVICE);
    attemptTimer = new Timer(context, this::startAttempt);
    replacedDonors = local.counters().register("snapshot_donors_replaced");
    context.subscribe(OwnNode.SERVICE, new GroupEvents());
  }

  /** Returns what starts the download, which the admission then no longer does. */
  public Runnable deferDownload() {
    isDeferred = true;
    return () -> {
      isDeferred = false;
      attemptTimer.schedule(0);
    };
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

  /** The rank is the slot of the admission, so a joiner keeps its turn when it changes donors. */
  private UploadQueue createQueue(ModuleContext context, int maxReceiverCount) {
    return transfer.createQueue(
        context,
        new UploadQueue.Policy(
            maxReceiverCount,
            TimingConfig.DEFAULT.getMaxHealthySilenceNanos(),
            MAX_WAIT_NANOS,
            true,
            (_, key) -> getEntrySlot(key),
            key -> !shouldDelayJoiner(getEntrySlot(key))));
  }

  private static long getEntrySlot(ContentKey key) {
    return ((ContentKey.AnySnapshot) key).minSlot();
  }

  /**
   * Tells whether a joiner should wait for this member, because it is about to be a donor. An
   * earlier joiner does not wait for a download, so no cycle can form.
   */
  private boolean shouldDelayJoiner(long joinerEntrySlot) {
    return !application.isRestored()
        && (attempt == null || joinerEntrySlot >= entrySlot)
        && !isDeferred
        && !isLeaving
        && clock.getNanos() < delayDeadlineNanos;
  }

  private void startAttempt() {
    startAttempt(selectDonor());
  }

  private void startAttempt(Peer source) {
    Content content = transfer.createContent(new ContentKey.AnySnapshot(entrySlot));
    Download download =
        transfer.startDownload(
            content, source, new Download.Limits(stallTimeoutNanos), this::replaceDonor);
    download.setWaitListener(answer -> leaveBusyDonor(source, answer));
    attempt = new Attempt(source, content, download);
  }

  private Peer selectDonor() {
    return selector.selectDonor(requireNonNull(roster), requireNonNull(membership));
  }

  /** A busy donor has not failed. The joiner stays in its queue unless another may be idle. */
  private void leaveBusyDonor(Peer source, ChunkTransfer.Preparing answer) {
    if (answer.queuePosition() > 0
        && selector.markBusy(source, answer.referralIds(), clock.getNanos())) {
      Peer next = selectDonor();
      if (!selector.isBusy(next)) {
        endAttempt("its donor is busy");
        startAttempt(next);
      }
    }
  }

  private Peer endAttempt(String reason) {
    Attempt ended = requireNonNull(attempt);
    attempt = null;
    ended.content().fail(reason);
    transfer.sendRelease(ended.donor(), ended.content().getKey());
    return ended.donor();
  }

  private void replaceDonor(Download.Failure failure, String reason) {
    if (failure == Download.Failure.STALLED && requireNonNull(attempt).content().isWritePending()) {
      // This member's disk may hang, so the joiners that wait for it need another donor.
      delayDeadlineNanos = clock.getNanos();
    }
    Peer failedDonor = endAttempt(reason);
    boolean isLearner = requireNonNull(membership).learners().contains(failedDonor);
    selector.markFailed(failedDonor, isLearner);
    if (isLearner) {
      // A learner need not have the state, so its failure is no snapshot error.
      LOG.debug("no snapshot from {}", reason);
      attemptTimer.schedule(0);
      return;
    }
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
    delayDeadlineNanos = clock.getNanos() + MAX_WAIT_NANOS;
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
    public @Nullable UploadQueue findQueue(Peer receiver, ContentKey key) {
      if (!(key instanceof ContentKey.AnySnapshot)) {
        return null;
      }
      return receiver.host().equals(self.host()) ? localQueue : remoteQueue;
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
      transfer.sendRelease(attempt.donor(), content.getKey());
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
        selector.recordEntry(self, start.state().membership());
      }
      donor.removeDepartedJoiners(start);
    }

    @Override
    public void onState(GroupState state, Roster newRoster) {
      boolean first = roster == null;
      roster = newRoster;
      membership = state.membership();
      isProvisional = state.isProvisional();
      state.durability().map(Durability::getOrigin).ifPresent(application::setOrigin);
      if (first && !application.isRestored() && !isDeferred) {
        startAttempt();
      } else if (attempt != null && !isWorthAwaiting(attempt, newRoster)) {
        replaceDonor(Download.Failure.UNREACHABLE, attempt.donor() + ": it is suspected or gone");
      }
    }

    /** A suspicion may be a short pause, which is no reason to discard a donor's work. */
    private boolean isWorthAwaiting(Attempt current, Roster newRoster) {
      return newRoster.findMember(current.donor().id()) != null
          && (current.download().isAnswered()
              || !DonorSelector.isSuspected(
                  current.donor(), newRoster, requireNonNull(membership)));
    }
  }
}
