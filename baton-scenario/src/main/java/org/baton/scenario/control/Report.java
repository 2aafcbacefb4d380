package org.baton.scenario.control;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.Stage;
import org.baton.scenario.report.RunRecord;

/**
 * A line from a member process to the orchestrator. Reports drive triggers, targets and the live
 * output. No verdict depends on them: the checker reads the histories.
 */
public sealed interface Report {
  /** The process has warmed up. */
  record Prepared() implements Report {}

  /** {@code indexBits} is the {@link BitSet} of the members' indexes. */
  record ViewInstalled(long generation, long viewId, long[] indexBits, boolean containsSelf)
      implements Report {
    public boolean isNewerThan(ViewInstalled other) {
      return generation != other.generation ? generation > other.generation : viewId > other.viewId;
    }
  }

  /** {@code ordinal} counts the earlier changes at the same {@code deliveredIndex}. */
  record RolesChanged(long generation, long deliveredIndex, int ordinal, List<Integer> coordinators)
      implements Report {
    /** The group's order, in which a lagging member's report precedes a newer one. */
    public static final Comparator<RolesChanged> ORDER =
        Comparator.comparingLong(RolesChanged::generation)
            .thenComparingLong(RolesChanged::deliveredIndex)
            .thenComparingInt(RolesChanged::ordinal);
  }

  /** The group has restarted from disk. */
  record Restarted(Restart restart) implements Report {}

  record SwapSubmitted(String id, long timeNanos) implements Report {}

  /** {@code isResult} marks the result of the member's own request, as opposed to a callback. */
  record SwapReported(SwapRecord swap, boolean isResult) implements Report {}

  record SnapshotTaken() implements Report {}

  record Terminated(Termination termination) implements Report {}

  /**
   * Latencies are of a sample of the deliveries since the previous report.
   *
   * @param isIdle whether the load has stopped, and every send and request has its result
   * @param archiveIndexes the archive members, as far as this member knows
   */
  record Progress(
      long timeNanos,
      long deliveredIndex,
      long refusalCount,
      boolean isIdle,
      long p50Micros,
      long p99Micros,
      List<Integer> archiveIndexes,
      boolean isDelegate)
      implements Report {}

  /** The histograms are cumulative. */
  record Stages(long timeNanos, Map<Stage, LatencyHistogram> histograms) implements Report {}

  /** {@code refusal} is empty unless the group has refused {@code requestedLevel}. */
  record Level(long timeNanos, int level, int requestedLevel, String refusal) implements Report {}

  record Resources(RunRecord.ResourceSample sample) implements Report {}

  /** {@code unsentCount} counts scheduled messages that backpressure held until the load ended. */
  record Finished(long unsentCount, Map<String, Long> counters) implements Report {}
}
