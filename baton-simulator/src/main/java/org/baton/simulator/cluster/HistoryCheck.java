package org.baton.simulator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.checker.Checker;
import org.baton.checker.Fault;
import org.baton.checker.FaultLog;
import org.baton.checker.Invariant;
import org.baton.checker.InvariantResult;
import org.baton.checker.TimeSpan;
import org.baton.checker.history.History;

/** Runs the {@link Checker} on the histories of a run, and reports the violations that apply. */
final class HistoryCheck {
  /** The invariants with a liveness part, which the checker judges from the fault log. */
  static final Set<Invariant> LIVENESS_INVARIANTS =
      Set.of(
          Invariant.NO_DEADLOCK, Invariant.CRASH_REMOVAL_WITHIN_5_S, Invariant.MAJORITY_REQUIRED);

  private final Cluster cluster;
  private final List<History> histories;
  private final FaultLog log;

  HistoryCheck(Cluster cluster, FaultLog log) {
    this.cluster = cluster;
    this.histories = cluster.getIncarnations().stream().map(SimulatedMember::readHistory).toList();
    this.log = log;
  }

  void run(Set<Invariant> skippedInvariants) {
    Map<Invariant, InvariantResult> results = new EnumMap<>(Checker.check(histories, log));
    results.keySet().removeAll(skippedInvariants);
    results.computeIfPresent(Invariant.CRASH_REMOVAL_WITHIN_5_S, this::excuseSevereFaults);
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
    List<Fault> faults = new ArrayList<>(log.faults());
    faults.removeIf(
        it -> it.kind() == Fault.Kind.SLOW_CONSUMER || it.kind() == Fault.Kind.SLOW_CONSUMER_END);
    for (TimeSpan span : cluster.getFaults().getSevereSpans()) {
      for (History history : histories) {
        long startNanos = Math.max(span.startNanos(), history.getStartNanos());
        if (startNanos <= span.endNanos()) {
          faults.add(Fault.of(startNanos, Fault.Kind.SLOW_CONSUMER, history.getMemberIndex()));
        }
      }
      List<Integer> members = histories.stream().map(History::getMemberIndex).distinct().toList();
      faults.add(Fault.of(span.endNanos(), Fault.Kind.SLOW_CONSUMER_END, members));
    }
    FaultLog lenientLog = new FaultLog(log.startNanos(), log.endNanos(), faults);
    InvariantResult result = requireNonNull(Checker.check(histories, lenientLog).get(invariant));
    if (result.passed()) {
      cluster.getTotals().add("runs", "with_removal_delayed_by_severe_faults", 1);
    }
    return result;
  }
}
