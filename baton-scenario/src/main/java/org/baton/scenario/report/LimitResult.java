package org.baton.scenario.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of one limit.
 *
 * @param measured null if the limit could not be measured, in which case it fails
 * @param detail where the worst value occurred, or why there is none
 */
record LimitResult(
    boolean passed, @Nullable Object limit, @Nullable Object measured, String detail) {
  static LimitResult compare(double limit, Optional<Measurement> worst, String reasonIfAbsent) {
    return worst
        .map(
            m ->
                new LimitResult(
                    m.value() <= limit,
                    limit,
                    Double.isFinite(m.value()) ? round(m.value()) : null,
                    m.detail()))
        .orElseGet(() -> new LimitResult(false, limit, null, "not measured: " + reasonIfAbsent));
  }

  /** Rounds to six significant digits. */
  static double round(double value) {
    return new BigDecimal(value, new MathContext(6)).doubleValue();
  }
}
