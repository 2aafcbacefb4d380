package org.baton.core.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.block.Lanes;
import org.baton.core.block.SealedRun;
import org.baton.core.node.MemberReport;
import org.baton.core.node.NodeMembers;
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
import org.baton.spi.service.WallClock;
import org.jspecify.annotations.Nullable;

/**
 * Hands this member's messages to the multicast module in runs, and repeats them until they are
 * ordered. The delivery filter removes the duplicates.
 */
public final class OutboxModule implements ProtocolModule, Outbox, Group.Events {

  private static final long MIN_QUEUED_NANOS = SECONDS.toNanos(1);

  private record SentRun(SealedRun run, long sentNanos) {}

  private final Peer self;
  private final SendPort application;
  private final NodeMembers members;
  private final Clock clock;
  private final WallClock wallClock;
  private final ReliableMulticast multicast;
  private final BlockStore store;
  private final Lanes lanes;
  private final Group group;
  private final Timer timer;
  private final long batchIntervalNanos;
  private final Counters.Counter resentRuns;
  private final BatchPacer pacer = new BatchPacer();
  private final ResendTimeout timeout = new ResendTimeout(pacer);
  private final SendWindow window = new SendWindow();
  private final SendCredit credit = new SendCredit();
  private final ArrayDeque<SentRun> unacceptedRuns = new ArrayDeque<>();
  private @Nullable Roster roster;
  private long multicastInstallationId;
  private long lastBypassedSequence;
  private boolean dependsOnBypass;
  private long queuedSinceNanos = Long.MAX_VALUE;
  private boolean windowExhausted;
  private int resendCount;
  private long consumedCountAtCheckpoint;
  private boolean isCallbackBlocked;

  public OutboxModule(ModuleContext context, LocalMember local, SendPort application) {
    this.self = local.self();
    this.application = application;
    this.members = context.require(NodeMembers.SERVICE);
    this.batchIntervalNanos = local.config().batchInterval().toNanos();
    this.clock = context.require(Clock.SERVICE);
    this.wallClock = context.require(WallClock.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.store = context.require(BlockStore.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.group = context.require(Group.SERVICE);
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
    long installationId =
        state.deployment().getInstallation(ModuleKind.RELIABLE_MULTICAST).installationId();
    dependsOnBypass &= installationId == multicastInstallationId;
    multicastInstallationId = installationId;
    Roster previous = roster;
    roster = newRoster;
    if (previous == newRoster) {
      return;
    }
    int memberCount = newRoster.getMembers().size();

    window.setMemberCount(memberCount);
    credit.setMemberCount(memberCount);
    timeout.setMemberCount(memberCount);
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
    MemberReport report = members.getDelegateReport();
    long consumedCount = report.consumedSlot() + report.consumedIndex();
    isCallbackBlocked = consumedCount == consumedCountAtCheckpoint;
    consumedCountAtCheckpoint = consumedCount;
    if (wasBlocked && (!credit.isBlocked() || hasAwaitedSends())) {
      scheduleSend();
    }
  }

  @Override
  public void onOrdered(long sequence) {
    long nowNanos = clock.getNanos();
    long lastSentNanos = nowNanos;
    long byteCount = 0;
    while (!unacceptedRuns.isEmpty()
        && unacceptedRuns.element().run().getLastSequence() <= sequence) {
      SentRun accepted = unacceptedRuns.remove();
      byteCount += accepted.run().getByteCount();
      credit.recordOrdered(accepted.run().getMessageCount());
      lastSentNanos = accepted.sentNanos();
    }
    window.recordOrdered(byteCount, nowNanos - lastSentNanos, nowNanos);
    pacer.recordLatency(nowNanos - lastSentNanos);
    timeout.recordOrdered(sequence, nowNanos - lastSentNanos);
    dependsOnBypass = sequence <= lastBypassedSequence;
    resendCount = 0;
    if (windowExhausted) {
      windowExhausted = false;
      scheduleSend();
    }
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {

    credit.recordSlot(slot);
    window.recordOrderedByGroup(slot.estimateByteCount(), clock.getNanos());
    if (batchIntervalNanos > 0 && timer.isScheduled()) {
      // This thread is awake anyway, and the run can still make the next slot.
      timer.schedule(0);
    }
    if (timeout.recordSlot(describeOldestRun(), clock.getNanos())) {
      resendOverdueRuns(unacceptedRuns.element().run());
    }
  }

  private ResendTimeout.@Nullable OldestRun describeOldestRun() {
    SentRun oldest = unacceptedRuns.peek();
    if (oldest == null) {
      return null;
    }
    Peer writer = oldest.run().getWriter();
    return new ResendTimeout.OldestRun(
        oldest.run().getLastSequence(),
        oldest.sentNanos(),
        writer == null ? 0 : lanes.getOrderedPosition(writer.id()),
        () -> hasHeldRun(writer));
  }

  private boolean hasHeldRun(@Nullable Peer writer) {
    return unacceptedRuns.stream()
        .map(SentRun::run)
        .filter(run -> Objects.equals(run.getWriter(), writer))
        .anyMatch(run -> group.isHeldBack(self.id(), run.getFirstSequence()));
  }

  private void resendOverdueRuns(SealedRun oldest) {
    boolean toAllWriters = timeout.precedesOutage(oldest.getLastSequence());
    timeout.backOff();
    if (resendCount++ % 2 == 0) {
      Peer overdueWriter = oldest.getWriter();
      oldest.markOverdue();
      resend(writer -> toAllWriters || Objects.equals(writer, overdueWriter), multicast::multicast);
    } else {
      // After a second loss, use this member's own lane, which needs no multicast module.
      lastBypassedSequence = unacceptedRuns.getLast().run().getLastSequence();
      resend(_ -> true, run -> store.append(run, self));
    }
  }

  /** Such sends need no credit, because the credit may be waiting for the same callback. */
  private boolean hasAwaitedSends() {
    return application.hasAwaitedSends(isCallbackBlocked);
  }

  private void sendQueuedMessages() {
    if ((credit.isBlocked() && !hasAwaitedSends())
        || roster == null
        || !roster.isVoter(self.id())) {
      return;
    }
    long nowNanos = clock.getNanos();
    while (window.getAvailableBytes(nowNanos) > 0 && (credit.allowsRun() || hasAwaitedSends())) {
      int maxRunBytes = Math.min(window.getMaxRunBytes(nowNanos), credit.getMaxRunBytes());
      SealedRun run = application.pollRun(maxRunBytes);
      if (run == null) {
        queuedSinceNanos = Long.MAX_VALUE;
        return;
      }
      run.setTimestampMicros(wallClock.getEpochMicros());
      unacceptedRuns.add(new SentRun(run, nowNanos));
      window.recordSent(run.getByteCount());
      credit.recordSent(run);
      timeout.recordSent(run.getLastSequence());
      pacer.recordBatch(nowNanos);
      multicast.multicast(run);
      if (!run.isFull() && run.getByteCount() < maxRunBytes / 2) {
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
        timeout.restart();
        resentRuns.increment();
        route.accept(sent.run());
      }
    }
  }
}
