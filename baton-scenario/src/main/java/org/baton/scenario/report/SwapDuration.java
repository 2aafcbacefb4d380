package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.SECOND;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;

/** Measures the time from a swap's request to its outcome on the last unaffected member. */
final class SwapDuration {
  private static final long MAX_LAG_ALLOWANCE_NANOS = 3 * SECOND;

  private SwapDuration() {}

  static Optional<Measurement> measureSwap(SwapTrace swap, Run run) {
    if (swap.getOutcome().isEmpty()) {
      return swap.isLost()
          ? Optional.empty()
          : Optional.of(Measurement.ofSeconds(0, TimeSpan.NEVER, "the outcome of " + swap.getId()));
    }
    long startNanos = findStartTime(swap, run);
    Map<Incarnation, Long> outcomeTimes = new HashMap<>(swap.getOutcomeTimes());
    outcomeTimes
        .entrySet()
        .removeIf(e -> run.isAffected(e.getKey(), new TimeSpan(startNanos, e.getValue())));
    if (!outcomeTimes.isEmpty() && run.isDraining(swap.getSpan())) {
      subtractLag(
          swap.getOutcome().get().index(), outcomeTimes, run.getScenario().membersPerHost());
    }
    return Measurement.findWorst(
        outcomeTimes.entrySet().stream()
            .map(
                e ->
                    Measurement.ofSeconds(
                        startNanos, e.getValue(), swap.getId() + " on " + e.getKey())));
  }

  /** The request of an affected member is one of its messages, and counts once it is ordered. */
  private static long findStartTime(SwapTrace swap, Run run) {
    TimeSpan submission = swap.getSubmissionSpan();
    return run.isAffected(swap.getRequester(), submission)
        ? submission.endNanos()
        : submission.startNanos();
  }

  /** An outcome cannot overtake the message at {@code index}. This excuses a tenth of the hosts. */
  private static void subtractLag(
      long index, Map<Incarnation, Long> outcomeTimes, int membersPerHost) {
    List<Incarnation> slowestFirst =
        outcomeTimes.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList();
    List<Integer> hosts =
        slowestFirst.stream()
            .map(member -> member.getMemberIndex() / membersPerHost)
            .distinct()
            .toList();
    List<Integer> slowestHosts = hosts.subList(0, hosts.size() / 10);
    outcomeTimes.replaceAll(
        (member, timeNanos) ->
            slowestHosts.contains(member.getMemberIndex() / membersPerHost)
                ? timeNanos
                    - Math.min(
                        member.measureDeliveryLag(slowestFirst.getLast(), index, timeNanos),
                        MAX_LAG_ALLOWANCE_NANOS)
                : timeNanos);
  }
}
