package org.baton.core.node.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.baton.core.latency.RecentLatency;
import org.baton.core.latency.Stage;

/** Reduces the latencies that a node's members report to those of the slowest. */
final class NodeLatencies {
  /** A member reports once a second, and a report may be lost. */
  private static final long EXPIRY_NANOS = SECONDS.toNanos(3);

  private static final Comparator<RecentLatency> BY_MEDIAN =
      Comparator.comparingLong(RecentLatency::getSignificantMicros)
          .thenComparingLong(RecentLatency::medianMicros);

  private record Report(Map<Stage, RecentLatency> latencies, long receivedNanos) {}

  private final Map<Long, Report> reports = new LinkedHashMap<>();
  private Map<Stage, RecentLatency> slowest = Map.of();
  private boolean hasChanged;

  void recordReport(long memberId, Map<Stage, RecentLatency> latencies, long nowNanos) {
    reports.put(memberId, new Report(latencies, nowNanos));
    hasChanged = true;
  }

  /** The stages of a message are those of one member, so they still add up. */
  Map<Stage, RecentLatency> getSlowest(long nowNanos) {
    hasChanged |= reports.values().removeIf(it -> nowNanos - it.receivedNanos() > EXPIRY_NANOS);
    if (hasChanged) {
      hasChanged = false;
      Map<Stage, RecentLatency> merged = new EnumMap<>(Stage.class);
      for (Report report : reports.values()) {
        report
            .latencies()
            .forEach((stage, it) -> merged.merge(stage, it, BinaryOperator.maxBy(BY_MEDIAN)));
      }
      for (Report report : reports.values()) {
        RecentLatency total = report.latencies().get(Stage.TOTAL);
        if (total != null && total.equals(merged.get(Stage.TOTAL))) {
          Stage.PATH.forEach(stage -> merged.put(stage, report.latencies().get(stage)));
        }
      }
      slowest = merged;
    }
    return slowest;
  }
}
