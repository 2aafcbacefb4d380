package org.baton.simulator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.checker.Checker;
import org.baton.checker.Fault;
import org.baton.checker.FaultLog;
import org.baton.checker.FinalViews;
import org.baton.checker.Incarnation;
import org.baton.checker.Invariant;
import org.baton.checker.InvariantResult;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.checker.history.History;

/** Runs the {@link Checker} on the histories of a run, and reports the violations that apply. */
final class HistoryCheck {
  private static final Set<Invariant> TIMED_INVARIANTS =
      Set.of(Invariant.CRASH_REMOVAL_WITHIN_5_S, Invariant.MAJORITY_REQUIRED);

  private final Cluster cluster;
  private final List<History> histories;
  private final List<Integer> nodes;
  private final long startNanos;
  private final long endNanos;

  HistoryCheck(Cluster cluster, long startNanos) {
    this.cluster = cluster;
    this.histories = cluster.getIncarnations().stream().map(SimulatedMember::readHistory).toList();
    this.nodes = cluster.getMembers().stream().map(SimulatedMember::getIndex).toList();
    this.startNanos = startNanos;
    this.endNanos = cluster.getWorld().getNanos();
  }

  void checkAll() {
    Map<Invariant, InvariantResult> results = checkAndCountSituations(cluster.getFaults().getLog());
    results.computeIfPresent(Invariant.CRASH_REMOVAL_WITHIN_5_S, this::excuseSevereFaults);
    report(results);
  }

  /** For a run that has not drained: no member counts as a survivor that must have everything. */
  void checkSafety() {
    checkWithoutTiming(Fault.of(endNanos, Fault.Kind.PAUSE, nodes));
  }

  /** For a run that lost the majority of a view which no history shows. */
  void checkWithoutMajority() {
    checkWithoutTiming(Fault.ofPartition(endNanos, nodes.stream().map(List::of).toList(), false));
  }

  private void checkWithoutTiming(Fault finalFault) {
    List<Fault> faults = new ArrayList<>(cluster.getFaults().getLog());
    faults.add(finalFault);
    Map<Invariant, InvariantResult> results = checkAndCountSituations(faults);
    results.keySet().removeAll(TIMED_INVARIANTS);
    report(results);
  }

  private Map<Invariant, InvariantResult> checkAndCountSituations(List<Fault> faults) {
    Timeline timeline = createTimeline(faults);
    new Coverage(timeline, cluster.getTotals()).countSituations();
    return runChecker(timeline);
  }

  private Map<Invariant, InvariantResult> runChecker(Timeline timeline) {
    Map<Long, FinalViews> finalViews =
        cluster.getIncarnations().stream()
            .collect(Collectors.toMap(it -> it.getSelf().id(), SimulatedMember::getFinalViews));
    return new EnumMap<>(Checker.check(timeline, finalViews));
  }

  private Timeline createTimeline(List<Fault> faults) {
    return new Timeline(histories, new FaultLog(startNanos, endNanos, faults));
  }

  private void report(Map<Invariant, InvariantResult> results) {
    results.forEach(
        (invariant, result) -> {
          cluster.getTotals().add("checks", invariant.getKey(), result.checkedCount());
          result
              .violations()
              .forEach(detail -> cluster.reportViolation(invariant.getKey(), detail));
        });
  }

  /**
   * No protocol removes a member in 5 s while, say, the network loses most frames or each new
   * leader is cut off in turn. The 5 s therefore restart after each such fault on any member, as
   * the checker restarts them after a slow callback. The totals show how often that mattered.
   */
  private InvariantResult excuseSevereFaults(Invariant invariant, InvariantResult strictResult) {
    if (strictResult.passed()) {
      return strictResult;
    }
    List<Fault> faults = new ArrayList<>(cluster.getFaults().getLog());
    Timeline timeline = createTimeline(faults);
    faults.removeIf(
        it -> it.kind() == Fault.Kind.SLOW_CONSUMER || it.kind() == Fault.Kind.SLOW_CONSUMER_END);
    for (Incarnation member : timeline.getMembers()) {
      List<TimeSpan> spans = new ArrayList<>(cluster.getFaults().getSevereSpans());
      spans.addAll(member.getSlowSpans());
      for (TimeSpan span : TimeSpan.merge(spans, 0)) {
        long slowNanos = Math.max(span.startNanos(), member.getHistory().getStartNanos());
        if (slowNanos <= span.endNanos() && slowNanos < member.getStopNanos()) {
          faults.add(Fault.of(slowNanos, Fault.Kind.SLOW_CONSUMER, member.getMemberIndex()));
          if (span.endNanos() < member.getStopNanos()) {
            faults.add(
                Fault.of(span.endNanos(), Fault.Kind.SLOW_CONSUMER_END, member.getMemberIndex()));
          }
        }
      }
    }
    InvariantResult result = requireNonNull(runChecker(createTimeline(faults)).get(invariant));
    if (result.passed()) {
      cluster.getTotals().add("runs", "with_removal_delayed_by_severe_faults", 1);
    }
    return result;
  }
}
