package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures the mean time from a send to its release, by Little's law. On busy or virtual machines
 * that is many times what their round trips explain.
 */
final class ReleaseLatency {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(400);

  private long elapsedNanos;
  private double inFlightIntegral;
  private long releasedCost;
  private long lastSampleNanos;
  private long latencyNanos;

  /** The estimate is the lower of two samples, so one stall does not raise it. */
  void recordInterval(long durationNanos, long inFlightCost, long newReleasedCost) {
    elapsedNanos += durationNanos;
    inFlightIntegral += (double) inFlightCost * durationNanos;
    releasedCost += newReleasedCost;
    if (elapsedNanos >= SAMPLE_NANOS && releasedCost > 0) {
      long sampleNanos = (long) (inFlightIntegral / releasedCost);
      latencyNanos = Math.min(sampleNanos, lastSampleNanos);
      lastSampleNanos = sampleNanos;
      elapsedNanos = 0;
      inFlightIntegral = 0;
      releasedCost = 0;
    }
  }

  void setNanos(long nanos) {
    latencyNanos = nanos;
    lastSampleNanos = nanos;
  }

  long getNanos() {
    return latencyNanos;
  }
}
