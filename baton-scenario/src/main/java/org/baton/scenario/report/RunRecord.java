package org.baton.scenario.report;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.baton.checker.FaultLog;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.Stage;
import org.jspecify.annotations.Nullable;

/**
 * What one orchestrator observed beside the histories. Times are on the clock of the histories.
 *
 * @param faultLog its start is time 0 of the scenario
 * @param cpuSeconds the CPU time of this orchestrator's member processes since time 0
 * @param metrics further values for the report, such as {@code compression_ratio} and {@code
 *     clock_error_bound_ms}; over several machines, the report shows the highest
 * @param window null unless the run is a benchmark
 * @param machine null in a record of version 0.1.0
 */
public record RunRecord(
    FaultLog faultLog,
    long seed,
    double rateFactor,
    double cpuSeconds,
    List<ResourceSample> resourceSamples,
    Map<String, Double> metrics,
    @Nullable Window window,
    @Nullable Machine machine) {

  /** The start of a scenario, to which no limit applies. */
  public static final Duration WARM_UP = Duration.ofSeconds(10);

  /** One machine, the members that ran on it, and its steal time in consecutive seconds. */
  public record Machine(
      int index,
      List<Integer> memberIndexes,
      List<StealSample> stealSamples,
      @Nullable Budget budget) {
    public Machine(int index, List<Integer> memberIndexes, List<StealSample> stealSamples) {
      this(index, memberIndexes, stealSamples, null);
    }
  }

  /** Where the time of one machine went during the measured seconds. */
  public record Budget(MachineUsage usage, List<HostStage> hostStages) {}

  /** One stage of the messages from the members of {@code host}. It has at least one sample. */
  public record HostStage(String host, Stage stage, LatencyHistogram latencies) {}

  /** {@code fraction} is the share of the machine's CPU time that the hypervisor withheld. */
  public record StealSample(long startNanos, long endNanos, double fraction) {}

  /** The part of a benchmark that was measured, and the CPU time of the members in it. */
  public record Window(
      long startNanos, long endNanos, double offeredMessagesPerS, double cpuSeconds) {}

  /** The resources of one member process after a full collection and {@code swapCount} swaps. */
  public record ResourceSample(
      long timeNanos,
      int memberIndex,
      int swapCount,
      long liveHeapBytes,
      long nativeMemoryBytes,
      long metaspaceBytes,
      int threadCount,
      int fileDescriptorCount) {}
}
