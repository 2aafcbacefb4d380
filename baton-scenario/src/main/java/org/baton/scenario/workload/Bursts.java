package org.baton.scenario.workload;

import java.util.SplittableRandom;
import org.baton.scenario.format.Scenario.Arrivals;

/** The factor by which bursts modulate the rate over time. Its mean is 1. */
final class Bursts {
  private final SplittableRandom random;
  private long burstNanos;
  private double meanGapNanos;
  private double gapFactor = 1;
  private double burstFactor = 1;
  private boolean inBurst = true;
  private long phaseEndNanos = Long.MAX_VALUE;

  /** Senders that pass the same {@code seed} burst at the same times. */
  Bursts(Arrivals arrivals, long seed) {
    random = new SplittableRandom(seed);
    if (arrivals instanceof Arrivals.Microburst(double multiplier, var duration, var interval)
        && duration.compareTo(interval) < 0) {
      burstNanos = duration.toNanos();
      meanGapNanos = (double) interval.minus(duration).toNanos();
      gapFactor = 1 / (1 + (multiplier - 1) * burstNanos / (double) interval.toNanos());
      burstFactor = multiplier * gapFactor;
      phaseEndNanos = 0;
    }
  }

  /** Returns the factor at {@code timeNanos}, which must not decrease between calls. */
  double advanceTo(long timeNanos) {
    while (phaseEndNanos <= timeNanos) {
      inBurst = !inBurst;
      phaseEndNanos += inBurst ? burstNanos : (long) (meanGapNanos * random.nextExponential());
    }
    return inBurst ? burstFactor : gapFactor;
  }

  /** Returns when the last returned factor changes. */
  long getPhaseEndNanos() {
    return phaseEndNanos;
  }
}
