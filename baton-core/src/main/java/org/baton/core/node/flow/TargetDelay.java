package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.baton.core.credit.Window;
import org.baton.core.state.Command.Credit;
import org.baton.core.timing.TimingConfig;

/**
 * The time from a send to its release that the window allows: twice the <b>cycle</b> without a
 * queue. Goodput collapses if it is shorter than that cycle, and the queue grows without bound if
 * it includes the queue's own delay.
 *
 * <p>By Little's law, the cycle is the outstanding cost divided by the rate of releases, so it
 * omits no step of the loop. A filled window is <b>drained</b> for each measurement. See
 * journal/decisions/flow-control.md.
 */
final class TargetDelay {
  private static final int HEADROOM_FACTOR = 2;

  /** Above {@link #HEADROOM_FACTOR}, so that a target delay that is too long shrinks. */
  private static final int DRAIN_DIVISOR = 3;

  private static final int CYCLES_PER_DRAIN = 2;
  private static final int DELAYS_BETWEEN_DRAINS = 6;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(400);
  private static final long MAX_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  /** Near the capacity, a queue grows while the window is not filled. */
  private static final long MAX_UNDRAINED_NANOS = 4 * Window.MIN_DELAY_NANOS;

  private long delayNanos = Window.MIN_DELAY_NANOS;
  private long lastEstimateNanos = delayNanos;
  private double openFraction = 1;

  /** For how much longer the window has been filled than not. */
  private long filledNanos;

  /** The window during a drain, or 0. */
  private long drainWindow;

  /** What was sent before the drain, and is not released yet. */
  private long earlierCost;

  // The current measurement.
  private long measuredNanos;
  private double outstandingCostNanos;
  private long releasedCost;

  /** Takes the interval since the last credit, in which the pace has passed {@code passedCost}. */
  void recordInterval(long intervalNanos, long demand, long passedCost, Credit.Load load, long window) {
    if (drainWindow == 0) {
      openFraction = Math.min(openFraction + (double) intervalNanos / delayNanos, 1);
      filledNanos = Math.max(filledNanos + (load.isThrottled() ? intervalNanos : -intervalNanos), 0);
      // A longer estimate that awaits its confirmation may be limiting the senders.
      if (filledNanos > (lastEstimateNanos > delayNanos ? 1 : DELAYS_BETWEEN_DRAINS) * delayNanos) {
        startDrain(window);
      } else if (load == Credit.Load.HEAVY) {
        addSample(intervalNanos, demand, passedCost);
        if (measuredNanos >= PERIOD_NANOS && passedCost > 0) {
          endMeasurement(Math.max(delayNanos, MAX_UNDRAINED_NANOS));
        }
      }
    } else if (demand < drainWindow) {
      restartMeasurement();
    } else if (earlierCost > 0) {
      earlierCost -= passedCost;
    } else {
      addSample(intervalNanos, drainWindow, passedCost);
      if (releasedCost >= CYCLES_PER_DRAIN * drainWindow) {
        endMeasurement(MAX_NANOS);
      }
    }
  }

  /** Returns the part of {@code window} that senders may use, which rises gradually after a drain. */
  long getOpenCost(long window) {
    return drainWindow > 0 ? Math.min(drainWindow, window) : (long) (openFraction * window);
  }

  /** Continues from another leader's target delay. */
  void setNanos(long nanos) {
    delayNanos = nanos;
    lastEstimateNanos = nanos;
    openFraction = 1;
    restartMeasurement();
  }

  long getNanos() {
    return delayNanos;
  }

  private void startDrain(long window) {
    restartMeasurement();
    earlierCost = getOpenCost(window);
    drainWindow = Math.ceilDiv(window, DRAIN_DIVISOR);
    openFraction = 1.0 / DRAIN_DIVISOR;
  }

  private void addSample(long intervalNanos, long outstandingCost, long passedCost) {
    measuredNanos += intervalNanos;
    outstandingCostNanos += (double) outstandingCost * intervalNanos;
    releasedCost += passedCost;
  }

  /** One stall can lengthen one estimate, so a rise by more than half takes two. */
  private void endMeasurement(long maxNanos) {
    long cycleNanos = (long) Math.min(outstandingCostNanos / releasedCost, (double) MAX_NANOS);
    long estimateNanos = Math.clamp(HEADROOM_FACTOR * cycleNanos, Window.MIN_DELAY_NANOS, maxNanos);
    delayNanos = Math.min(estimateNanos, Math.max(lastEstimateNanos, delayNanos * 3 / 2));
    lastEstimateNanos = estimateNanos;
    restartMeasurement();
  }

  private void restartMeasurement() {
    filledNanos = 0;
    drainWindow = 0;
    measuredNanos = 0;
    outstandingCostNanos = 0;
    releasedCost = 0;
  }
}
