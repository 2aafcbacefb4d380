package org.baton.core.node.relay;

import java.time.Duration;
import org.baton.core.service.SlotExchange;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.BatchInterval;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Decides when the proposer appends a slot: at once when the log is idle, and otherwise one {@link
 * BatchInterval} after the last. Beyond a few undecided slots, each doubles that time, so the
 * decisions clock a distant or stalled group. Load therefore enlarges the slots, not their rate.
 */
final class ProposalPacer {
  /** The interval is this many times the cost of a slot, so half remains for other work. */
  private static final int COST_FACTOR = 2;

  /** So many undecided slots delay no further one, because waiting for votes costs no CPU time. */
  private static final int PIPELINE_DEPTH = 4;

  private final Duration timerSlack;
  private final BatchInterval interval;
  private final SlotCost cost;
  private final SlotExchange log;
  private final Clock clock;
  private final Timer timer;
  private long minIntervalNanos;
  private long lastSlotNanos = Long.MIN_VALUE / 2;

  /** The earliest time for the pending proposal, or Long.MAX_VALUE if there is none. */
  private long pendingNanos = Long.MAX_VALUE;

  ProposalPacer(ModuleContext context, LocalMember local, SlotCost cost) {
    this.timerSlack = local.config().batchInterval();
    this.interval = local.batchInterval();
    this.cost = cost;
    this.log = context.require(SlotExchange.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::proposeIfDue);
  }

  void configure(LogSettings settings) {
    minIntervalNanos = Math.max(settings.minIntervalNanos(), timerSlack.toNanos());
  }

  /** A proposal that is not urgent waits one interval for runs, whose slot then carries it. */
  void onProposable(boolean isUrgent) {
    pendingNanos = Math.min(pendingNanos, clock.getNanos() + (isUrgent ? 0 : computeCostNanos()));
    proposeIfDue();
  }

  /** Makes the pending proposal, if there is one and it is due. */
  void proposeIfDue() {
    if (pendingNanos == Long.MAX_VALUE) {
      return;
    }
    interval.setNanos(Math.max(computeCostNanos(), minIntervalNanos));
    int undecidedCount = (int) (log.getLastIndex() - log.getDecidedIndex());
    // A stalled log still gets a slot now and then, whose votes replace any that were lost.
    long spacingNanos =
        Backoff.computeDelayNanos(
            interval.getNanos(),
            BatchInterval.MAX_NANOS,
            Math.max(undecidedCount - PIPELINE_DEPTH, 0));
    long nowNanos = clock.getNanos();
    long delayNanos = Math.max(lastSlotNanos + spacingNanos, pendingNanos) - nowNanos;
    if (delayNanos > 0) {
      // An alarm that is a whole slack ahead could be as much late.
      timer.schedule(
          timerSlack.isZero() ? delayNanos : Math.min(delayNanos, timerSlack.toNanos() / 2));
      return;
    }
    pendingNanos = Long.MAX_VALUE;
    lastSlotNanos = nowNanos;
    timer.cancel();
    log.propose();
  }

  private long computeCostNanos() {
    return COST_FACTOR * cost.getNanos();
  }
}
