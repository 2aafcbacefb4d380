package org.baton.scenario.report;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.checker.Incarnation;
import org.baton.scenario.format.Limits.GrowthName;
import org.baton.scenario.format.Limits.ResourceGrowth;
import org.baton.scenario.report.RunRecord.ResourceSample;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code resource_growth} on every member that ran from the start to the end. */
final class ResourceLimits {
  private ResourceLimits() {}

  /** Returns a result for each nested limit, and one for them all. */
  static Map<String, LimitResult> evaluate(Run run, ResourceGrowth growth) {
    List<ResourceSample> samples =
        run.getRecords().stream().flatMap(r -> r.resourceSamples().stream()).toList();
    List<Incarnation> members =
        run.getTimeline().getSurvivors().stream()
            .filter(member -> !run.getJoinTimes().containsKey(member))
            .toList();
    Map<String, LimitResult> results = new LinkedHashMap<>();
    Map<String, @Nullable Object> limits = new LinkedHashMap<>();
    Map<String, @Nullable Object> measured = new LinkedHashMap<>();
    growth
        .values()
        .forEach(
            (name, limit) -> {
              LimitResult result =
                  LimitResult.compare(
                      limit,
                      Measurement.findWorst(
                          members.stream()
                              .map(member -> measureGrowth(name, member, samples, growth))),
                      "no member ran from the start to the end");
              results.put(EventLimits.toKey(name), result);
              limits.put(EventLimits.toKey(name), limit);
              measured.put(EventLimits.toKey(name), result.measured());
            });
    results.put(
        "resource_growth",
        new LimitResult(
            results.values().stream().allMatch(LimitResult::passed), limits, measured, ""));
    return results;
  }

  private static Measurement measureGrowth(
      GrowthName name, Incarnation member, List<ResourceSample> samples, ResourceGrowth growth) {
    Optional<ResourceSample> first =
        findSample(samples, member, growth.baselineSwapCount())
            .filter(sample -> sample.swapCount() < growth.finalSwapCount());
    Optional<ResourceSample> last = findSample(samples, member, growth.finalSwapCount());
    if (first.isEmpty() || last.isEmpty()) {
      return new Measurement(
          Double.POSITIVE_INFINITY,
          "not measured: "
              + member
              + " has no sample after "
              + (first.isEmpty() ? growth.baselineSwapCount() : growth.finalSwapCount())
              + " swaps");
    }
    long before = getValue(name, first.get());
    long after = getValue(name, last.get());
    boolean isCount =
        name == GrowthName.MAX_THREAD_COUNT || name == GrowthName.MAX_FILE_DESCRIPTOR_COUNT;
    double increase = isCount ? (double) (after - before) : 100.0 * (after - before) / before;
    return new Measurement(
        before > 0 ? increase : Double.POSITIVE_INFINITY,
        member + ": from " + before + " to " + after);
  }

  private static Optional<ResourceSample> findSample(
      List<ResourceSample> samples, Incarnation member, int swapCount) {
    return samples.stream()
        .filter(s -> s.memberIndex() == member.getMemberIndex() && s.swapCount() >= swapCount)
        .min(Comparator.comparingInt(ResourceSample::swapCount));
  }

  private static long getValue(GrowthName name, ResourceSample sample) {
    return switch (name) {
      case MAX_LIVE_HEAP_PERCENT -> sample.liveHeapBytes();
      case MAX_NATIVE_MEMORY_PERCENT -> sample.nativeMemoryBytes();
      case MAX_METASPACE_PERCENT -> sample.metaspaceBytes();
      case MAX_THREAD_COUNT -> sample.threadCount();
      case MAX_FILE_DESCRIPTOR_COUNT -> sample.fileDescriptorCount();
    };
  }
}
