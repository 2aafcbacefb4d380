package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.core.credit.Window;
import org.baton.core.state.Command.Credit;
import org.baton.core.timing.TimingConfig;

/**
 * The time from a send to its release that the window allows. Goodput collapses if it is shorter
 * than that <b>cycle</b> without a queue, and the queue grows without bound if it includes the
 * queue's own delay.
 *
 * <p>By Little's law, the cycle is the outstanding cost divided by the rate of releases, so it
 * omits no step of the loop. A filled window is halved for a <b>probe</b>: the part of the cycle
 * that halves with it is a queue. See journal/decisions/flow-control.md.
 */
final class TargetDelay {
  private static final int HEADROOM_FACTOR = 3;

  /** The queue may take up to five sixths of the cycle, if that still raises the rate. */
  private static final int MAX_BASE_DIVISOR = 6;

  private static final int DELAYS_PER_FILLED_PERIOD = 3;

  /** A probe takes about half a second, and may lose a third of the rate meanwhile. */
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(4);

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(400);
  private static final long MAX_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  /** Near the capacity, a queue grows while the window is not filled. */
  private static final long MAX_UNPROBED_NANOS = 4 * Window.MIN_DELAY_NANOS;

  /** To a writer, through the overlay, a vote, a sync report, a flow report and a credit. */
  private static final int ROUND_TRIP_COUNT = 10;

  private long minNanos = Window.MIN_DELAY_NANOS;
  private long delayNanos = minNanos;
  private long lastEstimateNanos = delayNanos;
  private int delaysPerPeriod = DELAYS_PER_FILLED_PERIOD;
  private long nanosUntilProbe;

  /** The highest rate of a filled window since the last probe, in cost per nanosecond. */
  private double peakRate;

  // The current measurement.
  private long startWindow;
  private long measuredNanos;
  private long filledNanos;
  private double outstandingCostNanos;
  private long releasedCost;

  /** The window during a probe, or 0. */
  private long probeWindow;

  private long cycleBeforeProbeNanos;

  /** The window has not been filled since the load was light. */
  private boolean isRampingUp;

  /** What was sent before the measurement, and is not released yet. */
  private long earlierCost;

  /** Takes the interval since the last credit, in which the pace has passed {@code passedCost}. */
  void recordInterval(long nanos, long demand, long passedCost, Credit.Load load, long window) {
    if (isProbing() ? demand < probeWindow : load == Credit.Load.LIGHT) {
      restartMeasurement(window);
      isRampingUp = load == Credit.Load.LIGHT;
    } else if (isRampingUp && demand > window) {
      // Senders start with their allowances, so the first window's cycle would look too long.
      restartMeasurement(window);
      earlierCost = window;
      isRampingUp = false;
    } else if (earlierCost > 0) {
      earlierCost -= passedCost;
    } else if (demand > window && 2 * window > 3 * startWindow) {
      // A window that grows needs no longer target delay.
      restartMeasurement(window);
    } else {
      measuredNanos += nanos;
      filledNanos += demand > window ? nanos : 0;
      outstandingCostNanos += (double) Math.min(demand, getOpenCost(window)) * nanos;
      releasedCost += passedCost;
      if (passedCost > 0) {
        evaluateMeasurement(window);
      }
    }
  }

  /** A report's round trip must not look like a lag of the applications, which lowers the floor. */
  void recordRoundTrip(long minRoundTripNanos) {
    minNanos = Math.clamp(ROUND_TRIP_COUNT * minRoundTripNanos, Window.MIN_DELAY_NANOS, MAX_NANOS);
    delayNanos = Math.max(delayNanos, minNanos);
  }

  /** Returns the part of {@code window} that senders may use. */
  long getOpenCost(long window) {
    return isProbing() ? Math.min(probeWindow, window) : window;
  }

  boolean isProbing() {
    return probeWindow > 0;
  }

  /** Continues from another leader's credit. */
  void followCredit(Credit credit) {
    delayNanos = credit.targetDelayNanos();
    lastEstimateNanos = delayNanos;
    restartMeasurement(credit.window());
  }

  /** The next rates say nothing about the window, unless the target delay is still changing. */
  void discardMeasurement(long window) {
    peakRate = 0;
    if (lastEstimateNanos <= delayNanos) {
      nanosUntilProbe = Math.max(nanosUntilProbe, PROBE_INTERVAL_NANOS / 2);
    }
    restartMeasurement(window);
  }

  long getNanos() {
    return delayNanos;
  }

  private void evaluateMeasurement(long window) {
    long cycleNanos = (long) Math.min(outstandingCostNanos / releasedCost, (double) MAX_NANOS);
    if (isProbing()) {
      if (releasedCost >= 2 * probeWindow && measuredNanos >= 2 * Window.MIN_DELAY_NANOS) {
        long baseNanos = 2 * cycleNanos - cycleBeforeProbeNanos;
        long estimateNanos = Math.min(MAX_BASE_DIVISOR * baseNanos, HEADROOM_FACTOR * cycleNanos);
        // The halved window has shown that a little more than itself suffices.
        applyEstimate(Math.clamp(estimateNanos, delayNanos * 2 / 3, MAX_NANOS), window);
      }
    } else if (2 * filledNanos <= measuredNanos) {
      if (measuredNanos >= PERIOD_NANOS) {
        long maxNanos = Math.max(delayNanos, MAX_UNPROBED_NANOS);
        applyEstimate(Math.min(HEADROOM_FACTOR * cycleNanos, maxNanos), window);
      }
    } else if (measuredNanos >= delaysPerPeriod * delayNanos && releasedCost >= window) {
      double rate = (double) releasedCost / measuredNanos;
      peakRate = Math.max(peakRate, rate);
      nanosUntilProbe -= measuredNanos;
      restartMeasurement(window);
      if (nanosUntilProbe <= 0 || 4 * rate < 3 * peakRate) {
        peakRate = rate;
        cycleBeforeProbeNanos = (long) (window / rate);
        probeWindow = Math.ceilDiv(window, 2);
        // The senders learn of the probe up to one cycle later.
        earlierCost = window + probeWindow / 2;
      }
    }
  }

  /**
   * One stall can lengthen one estimate, so a rise takes two, unless the whole window's cycle was
   * already too long.
   */
  private void applyEstimate(long estimateNanos, long window) {
    boolean isObvious =
        isProbing() && estimateNanos > 2 * delayNanos && 4 * cycleBeforeProbeNanos > 5 * delayNanos;
    long maxNanos = Math.max(lastEstimateNanos, isObvious ? 2 * cycleBeforeProbeNanos : delayNanos);
    long nanos = Math.max(Math.min(estimateNanos, maxNanos), minNanos);
    boolean isFalling = isProbing() && 4 * nanos <= 3 * delayNanos;
    delaysPerPeriod = isFalling ? 1 : DELAYS_PER_FILLED_PERIOD;
    // A long queue makes a probe cheap, and is worth shortening.
    boolean isSettled = !isFalling && nanos < 2 * minNanos && 4 * estimateNanos <= 5 * delayNanos;
    nanosUntilProbe = isProbing() && isSettled ? PROBE_INTERVAL_NANOS : 0;
    delayNanos = nanos;
    lastEstimateNanos = estimateNanos;
    restartMeasurement(window);
  }

  private void restartMeasurement(long window) {
    startWindow = window;
    measuredNanos = 0;
    filledNanos = 0;
    outstandingCostNanos = 0;
    releasedCost = 0;
    probeWindow = 0;
    earlierCost = 0;
  }
}
