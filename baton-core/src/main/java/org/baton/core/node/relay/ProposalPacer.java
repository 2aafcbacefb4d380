package org.baton.core.node.relay;

import java.time.Duration;
import org.baton.core.service.SlotExchange;
import org.baton.core.timing.Crowding;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Decides when the proposer appends a slot: at once when the log is idle, and otherwise when an
 * earlier slot is decided. Load therefore enlarges the slots, not their rate.
 */
final class ProposalPacer {
  /** A full window admits another slot after this long, whose votes replace any that were lost. */
  private static final long FULL_WINDOW_INTERVAL_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private final long batchIntervalNanos;
  private final long minIntervalNanos;
  private final SlotExchange log;
  private final Clock clock;
  private final Timer timer;

  private int window;
  private long intervalNanos;
  private long lastSlotNanos = Long.MIN_VALUE / 2;
  private boolean isProposalPending;

  ProposalPacer(ModuleContext context, Duration batchInterval, Crowding crowding) {
    this.minIntervalNanos = Math.max(batchInterval.toNanos(), crowding.getSlotIntervalNanos());
    this.batchIntervalNanos = batchInterval.toNanos();
    this.log = context.require(SlotExchange.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::proposeIfDue);
  }

  void configure(LogSettings settings) {
    window = settings.window();
    intervalNanos = Math.max(settings.intervalNanos(), minIntervalNanos);
  }

  void onProposable() {
    isProposalPending = true;
    proposeIfDue();
  }

  /** Makes the pending proposal, if there is one and the window and the interval allow it. */
  void proposeIfDue() {
    if (!isProposalPending) {
      return;
    }
    boolean isWindowFull = log.getLastIndex() - log.getDecidedIndex() >= window;
    long nowNanos = clock.getNanos();
    long delayNanos =
        lastSlotNanos + (isWindowFull ? FULL_WINDOW_INTERVAL_NANOS : intervalNanos) - nowNanos;
    if (delayNanos > 0) {
      // An alarm that is a whole batch interval ahead could be as much late.
      timer.schedule(
          batchIntervalNanos == 0 ? delayNanos : Math.min(delayNanos, batchIntervalNanos / 2));
      return;
    }
    isProposalPending = false;
    lastSlotNanos = nowNanos;
    timer.cancel();
    log.propose();
  }
}
