package org.baton.scenario.report;

import java.util.Comparator;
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

  static Optional<Measurement> findWorst(Stream<Measurement> measurements) {
    return measurements.max(Comparator.comparingDouble(Measurement::value));
  }
}
