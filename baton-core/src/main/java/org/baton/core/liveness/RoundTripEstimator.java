package org.baton.core.liveness;

/** Smooths round trip samples as TCP does (RFC 6298), and tracks their minimum. */
final class RoundTripEstimator {
  /** The minimum follows a lasting increase within about this many samples. */
  private static final int MIN_SAMPLE_COUNT = 256;

  private long meanNanos;
  private long deviationNanos;
  private long minNanos;

  void recordSample(long sampleNanos) {
    deviationNanos += (Math.abs(sampleNanos - meanNanos) - deviationNanos) / 4;
    meanNanos += (sampleNanos - meanNanos) / 8;
    minNanos =
        minNanos == 0
            ? sampleNanos
            : Math.min(sampleNanos, minNanos + (sampleNanos - minNanos) / MIN_SAMPLE_COUNT);
  }

  long getEstimateNanos() {
    return meanNanos + deviationNanos;
  }

  long getMinNanos() {
    return minNanos;
  }
}
