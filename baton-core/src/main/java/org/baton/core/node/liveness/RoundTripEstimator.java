package org.baton.core.node.liveness;

import java.util.Arrays;

/** Smooths round trip samples as TCP does (RFC 6298), and tracks their minimum. */
final class RoundTripEstimator {
  /** The minimum follows a lasting increase within this many samples. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private long meanNanos;
  private long deviationNanos;
  private final long[] recentNanos = new long[MIN_SAMPLE_COUNT];
  private long sampleCount;
  private long minNanos;

  void recordSample(long sampleNanos) {
    deviationNanos += (Math.abs(sampleNanos - meanNanos) - deviationNanos) / 4;
    meanNanos += (sampleNanos - meanNanos) / 8;
    recentNanos[(int) (sampleCount++ % MIN_SAMPLE_COUNT)] = sampleNanos;
    minNanos = Arrays.stream(recentNanos).limit(sampleCount).min().orElseThrow();
  }

  long getEstimateNanos() {
    return meanNanos + deviationNanos;
  }

  long getMinNanos() {
    return minNanos;
  }
}
