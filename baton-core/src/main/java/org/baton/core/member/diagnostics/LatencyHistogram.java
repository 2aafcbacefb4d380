package org.baton.core.member.diagnostics;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.LongStream;

/**
 * Counts of messages by latency.
 *
 * @param counts one for each of {@link #UPPER_BOUNDS_MILLIS}, and a last one for greater latencies
 */
public record LatencyHistogram(long[] counts, double sumSeconds) {
  public static final List<Integer> UPPER_BOUNDS_MILLIS =
      List.of(
          1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 500, 700, 1000, 1500, 2000,
          3000, 5000, 10_000);

  static final int BUCKET_COUNT = UPPER_BOUNDS_MILLIS.size() + 1;

  public LatencyHistogram subtract(LatencyHistogram earlier) {
    long[] differences = new long[BUCKET_COUNT];
    Arrays.setAll(differences, bucket -> counts[bucket] - earlier.counts[bucket]);
    return new LatencyHistogram(differences, sumSeconds - earlier.sumSeconds);
  }

  /**
   * Interpolates within a bucket, as Prometheus does, up to the last bound. Returns empty if there
   * are no messages.
   */
  public OptionalDouble estimateQuantileMillis(double quantile) {
    double rank = quantile * (double) LongStream.of(counts).sum();
    if (rank == 0) {
      return OptionalDouble.empty();
    }
    int lowerBound = 0;
    for (int bucket = 0; bucket < UPPER_BOUNDS_MILLIS.size(); bucket++) {
      int upperBound = UPPER_BOUNDS_MILLIS.get(bucket);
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
