package org.baton.simulator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.View;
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
    if (cluster.areUnexplainedEvictionsForbidden()) {
      Checker.listUnexplainedEvictions(createTimeline(cluster.getFaults().getLog()))
          .forEach(
              member ->
                  cluster.reportViolation(
                      "no_false_eviction",
                      member + " had no fault, but ended with " + member.getTermination()));
    }
  }

  /** For a run that has not drained: no member counts as a survivor that must have everything. */
  void checkSafety() {
    checkWithoutTiming(Fault.of(endNanos, Fault.Kind.PAUSE, nodes));
  }

  /** For a run that lost the majority of one of {@code views}, which no history shows. */
  void checkWithoutMajority(List<View> views) {
    long lossNanos = views.stream().mapToLong(this::findMajorityLossTime).min().orElseThrow();
    report(Map.of(Invariant.CRASH_REMOVAL_WITHIN_5_S, checkRemovalsUntil(lossNanos)));
    checkWithoutTiming(Fault.ofPartition(endNanos, nodes.stream().map(List::of).toList(), false));
  }

  private long findMajorityLossTime(View view) {
    Timeline timeline = createTimeline(cluster.getFaults().getLog());
    long[] killTimes =
        view.members().stream()
            .mapToLong(member -> timeline.findMember(member.id()).orElseThrow().getKillNanos())
            .sorted()
            .toArray();
    return killTimes[(killTimes.length - 1) / 2];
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
    List<History> readers = cluster.getReaders().finishHistories();
    if (!readers.isEmpty()) {
      report(Checker.checkReaders(histories, readers, timeline.getFaultLog()));
    }
    return runChecker(timeline);
  }

  private Map<Invariant, InvariantResult> runChecker(Timeline timeline) {
    Map<Long, FinalViews> finalViews =
        cluster.getIncarnations().stream()
            .collect(Collectors.toMap(it -> it.getSelf().id(), SimulatedMember::getFinalViews));
    return new EnumMap<>(
        Checker.check(timeline, finalViews, cluster.getRemovalTimes().getNanosByMemberId()));
  }

  private Timeline createTimeline(List<Fault> faults) {
    boolean allowsSeveralArchives =
        cluster.getSettings().archive().filter(it -> it.memberCount() != 1).isPresent();
    return new Timeline(
        histories, new FaultLog(startNanos, endNanos, faults), 0, allowsSeveralArchives);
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
   * A member with a severe fault is as useless to a majority as a paused one, so it counts as
   * paused. The 5 s hold while the other members are a majority.
   */
  private InvariantResult excuseSevereFaults(Invariant invariant, InvariantResult strictResult) {
    if (strictResult.passed()) {
      return strictResult;
    }
    InvariantResult result = checkRemovalsUntil(TimeSpan.NEVER);
    if (result.passed()) {
      cluster.getTotals().add("runs", "with_removal_delayed_by_severe_faults", 1);
    }
    return result;
  }

  private InvariantResult checkRemovalsUntil(long majorityLossNanos) {
    List<Fault> faults = new ArrayList<>(cluster.getFaults().getLog());
    Timeline timeline = createTimeline(faults);
    faults.removeIf(it -> it.kind() == Fault.Kind.PAUSE || it.kind() == Fault.Kind.RESUME);
    for (Incarnation member : timeline.getMembers()) {
      int index = member.getMemberIndex();
      List<TimeSpan> spans = new ArrayList<>(cluster.getFaults().listSevereSpans(index));
      spans.addAll(member.getPauses());
      spans.add(new TimeSpan(majorityLossNanos, TimeSpan.NEVER));
      for (TimeSpan span : TimeSpan.merge(spans, 0)) {
        long pauseNanos = Math.max(span.startNanos(), member.getHistory().getStartNanos());
        if (pauseNanos <= span.endNanos() && pauseNanos < member.getStopNanos()) {
          faults.add(Fault.of(pauseNanos, Fault.Kind.PAUSE, index));
          if (span.endNanos() < member.getStopNanos()) {
            faults.add(Fault.of(span.endNanos(), Fault.Kind.RESUME, index));
          }
        }
      }
    }
    return requireNonNull(
        runChecker(createTimeline(faults)).get(Invariant.CRASH_REMOVAL_WITHIN_5_S));
  }
}
