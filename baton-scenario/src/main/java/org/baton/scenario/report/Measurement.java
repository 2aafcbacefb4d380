package org.baton.scenario.report;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.checker.TimeSpan;

/**
 * A measured value and where it occurred. The value is infinite if the awaited state never came.
 */
record Measurement(double value, String detail) {
  static Measurement ofSeconds(long startNanos, long endNanos, String detail) {
    return endNanos >= TimeSpan.NEVER
        ? new Measurement(Double.POSITIVE_INFINITY, detail + ": never")
        : new Measurement((endNanos - startNanos) / 1e9, detail);
  }

  /** Of an even number of measurements, returns the higher of the two in the middle. */
  static Optional<Measurement> findMedian(Stream<Measurement> measurements) {
    List<Measurement> sorted =
        measurements.sorted(Comparator.comparingDouble(Measurement::value)).toList();
    return sorted.stream().skip(sorted.size() / 2).findFirst();
  }

  static Optional<Measurement> findWorst(Stream<Measurement> measurements) {
    return measurements.max(Comparator.comparingDouble(Measurement::value));
  }
}
