package org.baton.scenario.run;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.baton.api.SwapRecord;
import org.baton.scenario.control.Report;

/** What the members have reported about one swap request. Guarded by the {@link Group}. */
final class SwapProgress {
  final String eventId;
  final int initiatorIndex;
  final int leaderChangeCountAtRequest;
  final long registeredNanos = System.nanoTime();
  final Set<Integer> activatedIndexes = new LinkedHashSet<>();
  final Set<Integer> informedIndexes = new HashSet<>();
  OptionalLong submittedNanos = OptionalLong.empty();
  Optional<SwapRecord> outcome = Optional.empty();
  private boolean ordered;

  SwapProgress(String eventId, int initiatorIndex, int leaderChangeCountAtRequest) {
    this.eventId = eventId;
    this.initiatorIndex = initiatorIndex;
    this.leaderChangeCountAtRequest = leaderChangeCountAtRequest;
  }

  void recordReport(int memberIndex, Report.SwapReported report) {
    SwapRecord swap = report.swap();
    ordered |= !report.isResult();
    if (swap.state() != SwapRecord.State.PREPARING) {
      outcome = outcome.or(() -> Optional.of(swap));
      informedIndexes.add(memberIndex);
    }
    if (swap.state() == SwapRecord.State.COMPLETED) {
      activatedIndexes.add(memberIndex);
    }
  }

  /** Returns whether every member that will learn the outcome has learned it. */
  boolean isSettled(List<Integer> view) {
    return outcome.isPresent()
        && (outcome.get().state() == SwapRecord.State.REJECTED
            || informedIndexes.containsAll(view));
  }

  /** Returns whether any member has seen the request in the group's order. */
  boolean isOrdered() {
    return ordered;
  }
}
