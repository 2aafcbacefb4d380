package org.baton.core.latency;

import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.stream.LongStream;

/**
 * Counts by latency, in buckets from 10 microseconds to 10 s whose bounds grow by about a fifth.
 *
 * @param counts one for each upper bound, and a last one for greater latencies
 */
public record LatencyHistogram(long[] counts, double sumSeconds) {
  public static final long MAX_BOUND_NANOS = 10_000_000_000L;

  private static final long[] UPPER_BOUNDS_NANOS =
      LongStream.iterate(1000, scale -> 10 * scale)
          .flatMap(
              scale ->
                  LongStream.of(10, 12, 15, 17, 20, 25, 30, 35, 40, 50, 60, 70, 85)
                      .map(mantissa -> mantissa * scale))
          .takeWhile(bound -> bound <= LatencyHistogram.MAX_BOUND_NANOS)
          .toArray();

  static final int BUCKET_COUNT = UPPER_BOUNDS_NANOS.length + 1;

  public static final LatencyHistogram EMPTY = new LatencyHistogram(new long[BUCKET_COUNT], 0);

  static int findBucket(long latencyNanos) {
    int position = Arrays.binarySearch(UPPER_BOUNDS_NANOS, latencyNanos);
    return position < 0 ? -position - 1 : position;
  }

  public LatencyHistogram add(LatencyHistogram other) {
    return addMultiple(other, 1);
  }

  public LatencyHistogram subtract(LatencyHistogram earlier) {
    return addMultiple(earlier, -1);
  }

  private LatencyHistogram addMultiple(LatencyHistogram other, int factor) {
    long[] sums = new long[BUCKET_COUNT];
    Arrays.setAll(sums, bucket -> counts[bucket] + factor * other.counts[bucket]);
    return new LatencyHistogram(sums, sumSeconds + factor * other.sumSeconds);
  }

  public long countAll() {
    return LongStream.of(counts).sum();
  }

  /** {@code boundNanos} is the upper bound of a bucket, or {@link Long#MAX_VALUE}. */
  public long countUpTo(long boundNanos) {
    return Arrays.stream(counts, 0, findBucket(boundNanos) + 1).sum();
  }

  /** Returns 0 if the histogram is empty. */
  public double computeMeanMillis() {
    return 1e3 * sumSeconds / (double) Math.max(countAll(), 1);
  }

  /**
   * Interpolates within a bucket, as Prometheus does, up to the last bound. Returns empty if the
   * histogram is empty.
   */
  public OptionalDouble estimateQuantileMillis(double quantile) {
    double rank = quantile * (double) countAll();
    if (rank == 0) {
      return OptionalDouble.empty();
    }
    double lowerBound = 0;
    for (int bucket = 0; bucket < UPPER_BOUNDS_NANOS.length; bucket++) {
      double upperBound = (double) UPPER_BOUNDS_NANOS[bucket] / 1e6;
      double count = (double) counts[bucket];
      if (rank <= count) {
        return OptionalDouble.of(lowerBound + (upperBound - lowerBound) * rank / count);
      }
      rank -= count;
      lowerBound = upperBound;
    }
    return OptionalDouble.of(lowerBound);
  }
}
