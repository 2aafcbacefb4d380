package org.baton.core.delivery;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.block.Lanes;
import org.baton.core.block.SealedRun;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.system.BatchPacer;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Hands this member's messages to the multicast module in runs, and repeats them until they are
 * ordered. The delivery filter removes the duplicates.
 */
public final class OutboxModule implements ProtocolModule, Outbox, Group.Events {

  private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(35);
  private static final long MIN_TIMEOUT_NANOS_PER_MEMBER = MICROSECONDS.toNanos(150);
  private static final int LATENCY_TIMEOUT_FACTOR = 3;
  private static final int MAX_BACKOFF_SHIFT = 3;
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

  /**
   * While its writer's lane advances, a run is almost always queued and not lost, and a repetition
   * would only lengthen the queue. The timeout then runs this many times slower.
   */
  private static final int QUEUED_TIMEOUT_FACTOR = 10;

  /** After this long without a slot, connections may have been reset, and their runs lost. */
  private static final long OUTAGE_NANOS = SECONDS.toNanos(2);

  private static final long MIN_QUEUED_NANOS = SECONDS.toNanos(1);

  private record SentRun(SealedRun run, long sentNanos) {}

  private final Peer self;
  private final ApplicationPort application;
  private final Clock clock;
  private final ReliableMulticast multicast;
  private final BlockStore store;
  private final Lanes lanes;
  private final Timer timer;
  private final long batchIntervalNanos;
  private final Counters.Counter resentRuns;
  private final BatchPacer pacer = new BatchPacer();
  private final SendWindow window = new SendWindow();
  private final SendCredit credit = new SendCredit();
  private final ArrayDeque<SentRun> unacceptedRuns = new ArrayDeque<>();
  private @Nullable Roster roster;
  private long multicastModuleId;
  private long lastBypassedSequence;
  private boolean dependsOnBypass;
  private long queuedSinceNanos = Long.MAX_VALUE;
  private boolean windowExhausted;
  private long minTimeoutNanos;
  private long lastExecutionNanos;
  private long waitedNanos;
  private long laneStalledNanos;
  private long lanePosition;
  private long lastOutageSequence;
  private int resendCount;
  private int backoffShift;
  private long lastResentSequence;
  private long lastLatencyNanos;

  public OutboxModule(ModuleContext context, LocalMember local, ApplicationPort application) {
    this.self = local.self();
    this.application = application;
    this.batchIntervalNanos = local.config().batchInterval().toNanos();
    this.clock = context.require(Clock.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.store = context.require(BlockStore.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.timer = new Timer(context, this::sendQueuedMessages);
    this.resentRuns = local.counters().register("runs_resent");
    context.subscribe(Group.SERVICE, this);
    context.provide(Outbox.SERVICE, this);
  }

  @Override
  public boolean dependsOnBypass() {
    return dependsOnBypass;
  }

  @Override
  public boolean areSendsQueued() {
    return queuedSinceNanos < clock.getNanos() - MIN_QUEUED_NANOS;
  }

  /** Sends what the application has queued, as soon as the pace allows. */
  public void scheduleSend() {
    timer.scheduleIfIdle(pacer.getDelayNanos(clock.getNanos()));
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    long moduleId = state.deployment().getInstallation(ModuleKind.RELIABLE_MULTICAST).moduleId();
    dependsOnBypass &= moduleId == multicastModuleId;
    multicastModuleId = moduleId;
    Roster previous = roster;
    roster = newRoster;
    if (previous == newRoster) {
      return;
    }
    int memberCount = newRoster.getMembers().size();

    window.setMemberCount(memberCount);
    minTimeoutNanos = MIN_TIMEOUT_NANOS + memberCount * MIN_TIMEOUT_NANOS_PER_MEMBER;
    if (previous != null
        && !unacceptedRuns.isEmpty()
        && clock.getNanos() - unacceptedRuns.element().sentNanos() > 2 * pacer.getLatencyNanos()) {
      resend(
          writer -> writer != null && previous.isEligible(writer) && !newRoster.isEligible(writer),
          multicast::multicast);
    }
    scheduleSend();
  }

  @Override
  public void onRunsDropped() {
    resend(_ -> true, multicast::multicast);
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    boolean wasBlocked = credit.isBlocked();
    credit.recordCheckpoint(checkpoint);
    if (wasBlocked && !credit.isBlocked()) {
      scheduleSend();
    }
  }

  @Override
  public void onOrdered(long sequence) {
    long nowNanos = clock.getNanos();
    long lastSentNanos = nowNanos;
    while (!unacceptedRuns.isEmpty()
        && unacceptedRuns.element().run().getLastSequence() <= sequence) {
      SentRun accepted = unacceptedRuns.remove();
      window.recordAccepted(accepted.run().getByteCount(), nowNanos);
      credit.recordOrdered(accepted.run().getMessageCount());
      lastSentNanos = accepted.sentNanos();
    }
    pacer.recordLatency(nowNanos - lastSentNanos);
    // As in Karn's algorithm, only a run that was sent once ends the backoff.
    if (sequence > lastResentSequence) {
      lastLatencyNanos = nowNanos - lastSentNanos;
      backoffShift = 0;
    }
    dependsOnBypass = sequence <= lastBypassedSequence;
    restartTimeout();
    resendCount = 0;
    if (windowExhausted) {
      windowExhausted = false;
      scheduleSend();
    }
  }

  /** The resend timeout runs only while slots are executed: a stalled log has lost nothing. */
  @Override
  public void onExecuted(ExecutedSlot slot) {
    long nowNanos = clock.getNanos();
    long previousNanos = lastExecutionNanos;
    lastExecutionNanos = nowNanos;
    credit.recordSlot(slot);
    if (batchIntervalNanos > 0 && timer.isScheduled()) {
      // This thread is awake anyway, and the run can still make the next slot.
      timer.schedule(0);
    }
    if (unacceptedRuns.isEmpty()) {
      return;
    }
    if (nowNanos - previousNanos > OUTAGE_NANOS) {
      lastOutageSequence = unacceptedRuns.getLast().run().getLastSequence();
    }
    long latencyNanos = Math.max(pacer.getLatencyNanos(), lastLatencyNanos);
    long timeoutNanos = Math.max(minTimeoutNanos, LATENCY_TIMEOUT_FACTOR * latencyNanos);
    long sinceNanos = Math.max(previousNanos, unacceptedRuns.element().sentNanos());
    SealedRun oldest = unacceptedRuns.element().run();
    Peer oldestWriter = oldest.getWriter();
    long elapsedNanos = Math.min(nowNanos - sinceNanos, timeoutNanos / 2);
    long position = oldestWriter == null ? 0 : lanes.getOrderedPosition(oldestWriter.id());
    waitedNanos += elapsedNanos;
    laneStalledNanos = position == lanePosition ? laneStalledNanos + elapsedNanos : 0;
    lanePosition = position;
    long maxWaitNanos = Math.max(MAX_WAIT_NANOS, pacer.getLatencyNanos());
    boolean mayBeLost = oldest.getLastSequence() <= lastOutageSequence;
    if (Math.max(laneStalledNanos, mayBeLost ? waitedNanos : waitedNanos / QUEUED_TIMEOUT_FACTOR)
        > Math.min(timeoutNanos << backoffShift, mayBeLost ? MAX_WAIT_NANOS : maxWaitNanos)) {
      resendOverdueRuns(oldest, mayBeLost);
    }
  }

  private void resendOverdueRuns(SealedRun oldest, boolean toAllWriters) {
    backoffShift = Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
    lastResentSequence = unacceptedRuns.getLast().run().getLastSequence();
    lastOutageSequence = 0;
    if (resendCount++ % 2 == 0) {
      Peer overdueWriter = oldest.getWriter();
      oldest.markOverdue();
      resend(writer -> toAllWriters || Objects.equals(writer, overdueWriter), multicast::multicast);
    } else {
      // After a second loss, use this member's own lane, which needs no multicast module.
      lastBypassedSequence = lastResentSequence;
      resend(_ -> true, run -> store.append(run, self));
    }
  }

  private void sendQueuedMessages() {
    if (credit.isBlocked() || roster == null || !roster.isVoter(self.id())) {
      return;
    }
    long nowNanos = clock.getNanos();
    while (window.getAvailableBytes(nowNanos) > 0 && credit.allowsRun()) {
      SealedRun run = application.pollRun();
      if (run == null) {
        queuedSinceNanos = Long.MAX_VALUE;
        return;
      }
      unacceptedRuns.add(new SentRun(run, nowNanos));
      window.recordSent(run.getByteCount());
      credit.recordSent(run.getMessageCount());
      pacer.recordBatch(nowNanos);
      multicast.multicast(run);
      if (run.getByteCount() < SealedRun.MAX_BYTES / 2) {
        queuedSinceNanos = Long.MAX_VALUE;

        // Polling again later costs one wake-up. An empty poll now would cost two.
        timer.scheduleIfIdle(Math.max(pacer.getDelayNanos(nowNanos), 2 * batchIntervalNanos));
        return;
      }
    }
    windowExhausted = true;
    queuedSinceNanos = Math.min(queuedSinceNanos, nowNanos);
  }

  /** Repeats the runs whose last writer matches. */
  private void resend(Predicate<@Nullable Peer> writerFilter, Consumer<Run> route) {
    for (SentRun sent : unacceptedRuns) {
      if (writerFilter.test(sent.run().getWriter())) {
        restartTimeout();
        resentRuns.increment();
        route.accept(sent.run());
      }
    }
  }

  private void restartTimeout() {
    waitedNanos = 0;
    laneStalledNanos = 0;
  }
}
