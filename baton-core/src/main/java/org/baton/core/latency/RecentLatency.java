package org.baton.core.latency;

import java.util.EnumMap;
import java.util.Map;

/** The median of {@code count} recent messages or operations in one {@link Stage}. */
public record RecentLatency(long medianMicros, long count) {
  private static final long MIN_COUNT = 5;
  private static final long MIN_TOTAL_MICROS = 1_000_000;

  /** Summarizes the interval between two cumulative histograms, without its empty stages. */
  public static Map<Stage, RecentLatency> summarize(
      Map<Stage, LatencyHistogram> start, Map<Stage, LatencyHistogram> end) {
    Map<Stage, RecentLatency> latencies = new EnumMap<>(Stage.class);
    end.forEach(
        (stage, last) -> {
          LatencyHistogram recent =
              last.subtract(start.getOrDefault(stage, LatencyHistogram.EMPTY));
          recent
              .estimateQuantileMillis(0.5)
              .ifPresent(
                  millis ->
                      latencies.put(
                          stage, new RecentLatency(Math.round(1e3 * millis), recent.countAll())));
        });
    return latencies;
  }

  /** Returns the median, or 0 if one short pause could explain it. */
  public long getSignificantMicros() {
    return count >= MIN_COUNT || count * medianMicros >= MIN_TOTAL_MICROS ? medianMicros : 0;
  }
}
