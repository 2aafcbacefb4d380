package org.baton.scenario.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.baton.api.ModuleSpec;
import org.baton.checker.Checker;
import org.baton.checker.Fault;
import org.baton.checker.Incarnation;
import org.baton.checker.Invariant;
import org.baton.checker.InvariantResult;
import org.baton.checker.TimeSpan;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Limits;
import org.jspecify.annotations.Nullable;

/** The content of {@code report.json}. Times are seconds from the start of the run. */
record Report(
    String name,
    int exitCode,
    Map<String, InvariantEntry> invariants,
    Map<String, LimitResult> limits,
    Map<String, @Nullable Number> metrics,
    List<SwapEntry> swaps,
    List<FaultEntry> faults,
    List<StealTime.MachineEntry> machines,
    TimeBudget budget) {

  record InvariantEntry(
      boolean passed,
      long checkedCount,
      long violationCount,
      List<String> violations,
      List<String> notes) {}

  /**
   * {@code window} and {@code controlWindow} hold the worst member's values.
   *
   * @param firstOutcomeS until one member has the outcome, which is about when the group decides it
   * @param durationS until the last has it, which includes that member's backlog
   */
  record SwapEntry(
      String id,
      double atS,
      String modules,
      String outcome,
      @Nullable Double firstOutcomeS,
      @Nullable Double durationS,
      boolean faultFree,
      SwapImpact.@Nullable Window window,
      SwapImpact.@Nullable Window controlWindow) {}

  /** {@code swapPhase} is the phase in which the fault really landed. */
  record FaultEntry(
      int event,
      String action,
      double atS,
      @Nullable Double endS,
      List<Integer> members,
      List<List<Integer>> sides,
      String swapPhase,
      String detail) {}

  static Report create(Run run, Optional<Run> control) {
    Map<Invariant, InvariantResult> results = new EnumMap<>(Checker.check(run.getTimeline()));
    if (!run.getSubscriberHistories().isEmpty()) {
      // These results cover the members again, and only some of their checks.
      Checker.checkReaders(
              run.getTimeline().getMembers().stream().map(Incarnation::getHistory).toList(),
              run.getSubscriberHistories(),
              run.getTimeline().getFaultLog())
          .forEach((key, all) -> results.merge(key, all, Report::selectStricter));
    }
    Map<Invariant, InvariantResult> controlResults =
        control.map(other -> Checker.check(other.getTimeline())).orElse(Map.of());
    Map<String, InvariantEntry> invariants = new LinkedHashMap<>();
    results.forEach(
        (invariant, result) ->
            invariants.put(invariant.getKey(), createEntry(result, controlResults.get(invariant))));
    List<SwapImpact> swaps =
        run.getSwaps().values().stream()
            .map(swap -> SwapImpact.measure(swap, run, control))
            .toList();
    Map<String, LimitResult> limits =
        evaluateLimits(run, results, new FileLimits(run, swaps, control));
    int exitCode = ScenarioChecker.PASSED;
    if (!invariants.values().stream().allMatch(InvariantEntry::passed)) {
      exitCode = ScenarioChecker.INVARIANT_FAILED;
    } else if (!limits.values().stream().allMatch(LimitResult::passed)) {
      exitCode = ScenarioChecker.LIMIT_MISSED;
    }
    return new Report(
        run.getScenario().name(),
        exitCode,
        invariants,
        limits,
        Metrics.compute(run, swaps),
        swaps.stream().map(swap -> createEntry(run, swap)).toList(),
        run.getEpisodes().stream()
            .filter(e -> e.fault().kind() != Fault.Kind.SWAP)
            .map(e -> createEntry(run, e))
            .toList(),
        run.getStealTime().listEntries(),
        TimeBudget.merge(run.getRecords()));
  }

  private static InvariantResult selectStricter(InvariantResult first, InvariantResult second) {
    return first.passed() && (!second.passed() || second.checkedCount() > first.checkedCount())
        ? second
        : first;
  }

  private static Map<String, LimitResult> evaluateLimits(
      Run run, Map<Invariant, InvariantResult> results, FileLimits fileLimits) {
    Limits expected = run.getScenario().limits();
    Map<String, LimitResult> limits = new LinkedHashMap<>();
    if (!expected.invariants().isEmpty()) {
      List<String> required = expected.invariants().stream().map(Invariant::getKey).toList();
      List<String> checked =
          results.entrySet().stream()
              .filter(e -> e.getValue().checkedCount() > 0)
              .map(e -> e.getKey().getKey())
              .toList();
      List<String> missing = required.stream().filter(key -> !checked.contains(key)).toList();
      limits.put(
          "invariants",
          new LimitResult(
              missing.isEmpty(),
              required.size(),
              required.size() - missing.size(),
              missing.isEmpty() ? "" : "checked_count is 0 for " + missing));
    }
    expected
        .values()
        .forEach(
            (name, limit) -> limits.put(EventLimits.toKey(name), fileLimits.evaluate(name, limit)));
    expected
        .resourceGrowth()
        .ifPresent(growth -> limits.putAll(ResourceLimits.evaluate(run, growth)));
    for (Event event : run.getScenario().events()) {
      new EventLimits(run, event)
          .evaluate()
          .forEach((name, result) -> limits.put("events[" + event.index() + "]." + name, result));
    }
    return limits;
  }

  /** A violation in the control run is a violation too. */
  private static InvariantEntry createEntry(
      InvariantResult result, @Nullable InvariantResult control) {
    List<String> violations = new ArrayList<>(result.violations());
    long violationCount = result.violationCount();
    if (control != null) {
      control.violations().forEach(violation -> violations.add("control run: " + violation));
      violationCount += control.violationCount();
    }
    return new InvariantEntry(
        violationCount == 0, result.checkedCount(), violationCount, violations, result.notes());
  }

  private static SwapEntry createEntry(Run run, SwapImpact impact) {
    SwapTrace swap = impact.swap();
    String modules =
        swap.getOutcome().stream()
            .flatMap(outcome -> outcome.modules().stream())
            .map(ModuleSpec::toString)
            .collect(Collectors.joining(", "));
    return new SwapEntry(
        swap.getId(),
        LimitResult.round(run.toRunSeconds(swap.getRequestNanos())),
        modules,
        swap.describeState(),
        swap.getOutcomeTimes().values().stream()
            .min(Long::compare)
            .map(nanos -> LimitResult.round((double) (nanos - swap.getRequestNanos()) / 1e9))
            .orElse(null),
        impact
            .duration()
            .map(Measurement::value)
            .filter(Double::isFinite)
            .map(LimitResult::round)
            .orElse(null),
        impact.faultFree(),
        impact.window().orElse(null),
        impact.control().orElse(null));
  }

  private static FaultEntry createEntry(Run run, Run.Episode episode) {
    Fault fault = episode.fault();
    String phase =
        run.getSwaps().values().stream()
            .filter(swap -> swap.getWindow().contains(fault.timeNanos()))
            .map(swap -> swap.describePhase(fault.timeNanos()))
            .collect(Collectors.joining("; "));
    long endNanos = episode.span().endNanos();
    return new FaultEntry(
        fault.eventIndex(),
        EventLimits.toKey(fault.kind()),
        LimitResult.round(run.toRunSeconds(fault.timeNanos())),
        endNanos >= TimeSpan.NEVER ? null : LimitResult.round(run.toRunSeconds(endNanos)),
        fault.members(),
        fault.sides(),
        phase.isEmpty() ? "none" : phase,
        fault.detail());
  }

  String describeVerdict() {
    return switch (exitCode) {
      case ScenarioChecker.PASSED -> "All invariants and limits hold.";
      case ScenarioChecker.LIMIT_MISSED -> "All invariants hold, but a limit is missed.";
      default -> "An invariant is violated.";
    };
  }
}
