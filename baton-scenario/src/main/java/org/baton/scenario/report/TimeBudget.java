package org.baton.scenario.report;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.Stage;

/**
 * Where the time of the measured seconds went, on all machines.
 *
 * @param stages by {@link Stage#getLabel}, without those that have no sample
 * @param machines by index
 */
record TimeBudget(Map<String, StageEntry> stages, Map<Integer, MachineUsage> machines) {
  /** {@code meanMs} is over all messages, so the means of the stages add up to the total's. */
  record StageEntry(double meanMs, Spread p50Ms, Spread p99Ms) {}

  /** One statistic at the median host, at the 90th percentile and at the worst host. */
  record Spread(double medianHost, double p90Host, double worstHost, String worstHostName) {}

  static TimeBudget merge(List<RunRecord> records) {
    Map<Stage, Map<String, LatencyHistogram>> histograms = new TreeMap<>();
    Map<Integer, MachineUsage> machines = new TreeMap<>();
    for (RunRecord record : records) {
      RunRecord.Machine machine = record.machine();
      RunRecord.Budget budget = machine == null ? null : machine.budget();
      if (machine == null || budget == null) {
        continue;
      }
      machines.put(machine.index(), budget.usage());
      for (RunRecord.HostStage entry : budget.hostStages()) {
        histograms
            .computeIfAbsent(entry.stage(), _ -> new TreeMap<>())
            .merge(entry.host(), entry.latencies(), LatencyHistogram::add);
      }
    }
    Map<String, StageEntry> stages = new LinkedHashMap<>();
    histograms.forEach((stage, byHost) -> stages.put(stage.getLabel(), createEntry(byHost)));
    return new TimeBudget(stages, machines);
  }

  private static StageEntry createEntry(Map<String, LatencyHistogram> byHost) {
    LatencyHistogram all =
        byHost.values().stream().reduce(LatencyHistogram.EMPTY, LatencyHistogram::add);
    return new StageEntry(
        LimitResult.round(all.computeMeanMillis()),
        computeSpread(byHost, 0.5),
        computeSpread(byHost, 0.99));
  }

  private static Spread computeSpread(Map<String, LatencyHistogram> byHost, double quantile) {
    ToDoubleFunction<Map.Entry<String, LatencyHistogram>> statistic =
        it -> LimitResult.round(it.getValue().estimateQuantileMillis(quantile).orElseThrow());
    var hosts = byHost.entrySet().stream().sorted(Comparator.comparingDouble(statistic)).toList();
    return new Spread(
        statistic.applyAsDouble(hosts.get((hosts.size() - 1) / 2)),
        statistic.applyAsDouble(hosts.get(Math.ceilDiv(9 * hosts.size(), 10) - 1)),
        statistic.applyAsDouble(hosts.getLast()),
        hosts.getLast().getKey());
  }

  /** Returns the prefix of a quantile, which the histogram caps at its last bound. */
  static String markLowerBound(double millis) {
    return millis >= LatencyHistogram.MAX_BOUND_NANOS / 1e6 ? "over " : "";
  }

  private static String formatQuantile(double millis) {
    return markLowerBound(millis) + String.format(Locale.ROOT, "%.2f", millis);
  }

  Optional<String> describeStages() {
    return stages.entrySet().stream()
        .map(
            it ->
                String.format(
                    Locale.ROOT,
                    "%s %s/%s (%s %s)",
                    it.getKey(),
                    formatQuantile(it.getValue().p50Ms().medianHost()),
                    formatQuantile(it.getValue().p99Ms().medianHost()),
                    formatQuantile(it.getValue().p99Ms().worstHost()),
                    it.getValue().p99Ms().worstHostName()))
        .reduce((first, second) -> first + "; " + second)
        .map("ms, p50/p99 of the median host (worst p99): "::concat);
  }

  Optional<String> describeBusiestMachine() {
    return machines.entrySet().stream()
        .max(Comparator.comparingDouble(it -> it.getValue().sumCores()))
        .map(
            it ->
                String.format(
                    Locale.ROOT,
                    "machine %d, cores (waiting, busiest thread): %s; sent %.1f MB/s in %,d packets/s; disk busy %.0f%%; idle %.0f%%; steal %.0f%%",
                    it.getKey(),
                    describeThreads(it.getValue(), ", "),
                    (double) it.getValue().sentBytesPerS() / 1e6,
                    it.getValue().sentPacketsPerS(),
                    100 * it.getValue().diskBusyFraction(),
                    100 * it.getValue().idleFraction(),
                    100 * it.getValue().stealFraction()));
  }

  static String describeThreads(MachineUsage usage, String separator) {
    return usage.threads().entrySet().stream()
        .sorted(Comparator.comparingDouble(it -> -it.getValue().cores()))
        .map(
            it ->
                String.format(
                    Locale.ROOT,
                    "%s %.2f (%.2f, %.2f)",
                    it.getKey(),
                    it.getValue().cores(),
                    it.getValue().waitingCores(),
                    it.getValue().maxCores()))
        .collect(Collectors.joining(separator));
  }
}
