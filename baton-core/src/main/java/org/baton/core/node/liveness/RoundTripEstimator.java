package org.baton.core.node.liveness;

import java.util.Arrays;

/** Smooths round trip samples as TCP does (RFC 6298), and tracks their minimum. */
final class RoundTripEstimator {
  /** The minimum follows a lasting increase within this many samples. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private long meanNanos;
  private long deviationNanos;
  private final long[] recentNanos = new long[MIN_SAMPLE_COUNT];
  private int nextIndex;
  private long minNanos;

  void recordSample(long sampleNanos) {
    deviationNanos += (Math.abs(sampleNanos - meanNanos) - deviationNanos) / 4;
    meanNanos += (sampleNanos - meanNanos) / 8;
    recentNanos[nextIndex] = sampleNanos;
    nextIndex = (nextIndex + 1) % MIN_SAMPLE_COUNT;
    minNanos = Arrays.stream(recentNanos).min().orElseThrow();
  }

  long getEstimateNanos() {
    return meanNanos + deviationNanos;
  }

  long getMinNanos() {
    return minNanos;
  }
}
