package org.baton.checker.history;

import org.HdrHistogram.Histogram;

/**
 * Counts latencies in the buckets of {@link LatencyLog#createHistogram}, without a branch. The
 * exponent and the first 7 bits of the mantissa of a float are such a bucket. See
 * journal/decisions/harness-cost.md.
 */
final class LatencyCounts {
  static final long MAX_NANOS = 1L << 39;

  private static final int UNIT_BITS = Long.numberOfTrailingZeros(LatencyLog.UNIT_NANOS);
  private static final int DROPPED_MANTISSA_BITS = 16;
  private static final int FIRST_BUCKET = Float.floatToRawIntBits(0.5f) >> DROPPED_MANTISSA_BITS;

  private final int[] counts = new int[getIndex(MAX_NANOS) + 1];

  /** {@code latencyNanos} is from 0 to {@link #MAX_NANOS}. */
  void addLatency(long latencyNanos) {
    counts[getIndex(latencyNanos)]++;
  }

  /** Moves all {@code totalCount} latencies, the highest of which is {@code maxNanos}. */
  void moveTo(Histogram histogram, long totalCount, long maxNanos) {
    long remainingCount = totalCount;
    for (int index = getIndex(maxNanos); remainingCount > 0; index--) {
      if (counts[index] > 0) {
        long units = (long) Float.intBitsToFloat((index + FIRST_BUCKET) << DROPPED_MANTISSA_BITS);
        histogram.recordValueWithCount(units << UNIT_BITS, counts[index]);
        remainingCount -= counts[index];
        counts[index] = 0;
      }
    }
  }

  private static int getIndex(long latencyNanos) {
    int bits = Float.floatToRawIntBits((float) (int) (latencyNanos >> UNIT_BITS));
    return Math.max((bits >> DROPPED_MANTISSA_BITS) - FIRST_BUCKET, 0);
  }
}
