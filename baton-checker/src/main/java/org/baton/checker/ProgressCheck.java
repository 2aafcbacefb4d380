package org.baton.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.baton.api.Termination;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.SendLog;

/**
 * Checks that every request of a surviving member got a result, and that no member failed. A member
 * that ends without a majority must have the result of each request that was delivered to it.
 */
final class ProgressCheck {
  private static final long LEAVE_DEADLINE_NANOS = 10 * TimeSpan.SECOND;

  private final Timeline timeline;
  private final Findings findings;

  ProgressCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    for (Incarnation member : timeline.getMembers()) {
      if (timeline.getSurvivors().contains(member)) {
        checkSends(member, Long.MAX_VALUE);
        checkSwapRequests(member, _ -> true);
        checkEnd(member);
      } else if (timeline.endsInMinority(member)) {
        checkSends(member, member.getHistory().getDeliveries().getLastSequence(member.getId()));
        checkSwapRequests(member, id -> hasOutcome(member, id));
      } else if (member.terminatedWith(Termination.Cause.LEFT)) {
        checkSends(member, Long.MAX_VALUE);
      } else if (member.terminatedWith(Termination.Cause.FAILED)
          && timeline.findAdmission(member).isPresent()) {
        var failure = member.getTermination().orElseThrow();
        findings.addViolation(
            member,
            "failed at",
            timeline.formatTime(failure.timeNanos()) + ":",
            failure.termination().detail());
      } else if (member.getStopNanos() == TimeSpan.NEVER
          && timeline.findRemoval(member).isPresent()
          && !hasFinished(member)
          && !TimeSpan.anyContains(member.getImpairments(), timeline.getFaultLog().endNanos())) {
        reportMissingEnd(member);
      }
    }
  }

  private void checkSends(Incarnation member, long maxSequence) {
    SendLog sends = member.getHistory().getSends();
    LongSummaryStatistics pendingTimes = new LongSummaryStatistics();
    sends.forEachSend(
        send -> {
          if (send.result() > maxSequence) {
            return;
          }
          findings.addChecked(1);
          if (send.result() == SendLog.NO_RESULT || send.result() > sends.getAcceptedSequence()) {
            pendingTimes.accept(send.timeNanos());
          }
        });
    if (pendingTimes.getCount() > 0) {
      findings.addViolation(
          member,
          "has",
          pendingTimes.getCount(),
          "sends without a result after sequence",
          sends.getAcceptedSequence() + "; the first was made at",
          timeline.formatTime(pendingTimes.getMin()));
    }
  }

  private static boolean hasOutcome(Incarnation member, String swapId) {
    return member.getSwapReports().stream()
        .anyMatch(e -> e.swap().id().equals(swapId) && SwapCheck.isOutcome(e.swap().state()));
  }

  private void checkSwapRequests(Incarnation member, Predicate<String> needsResult) {
    List<String> returnedIds =
        member.getHistory().getEvents(HistoryEvent.SwapReturned.class).stream()
            .map(e -> e.swap().id())
            .collect(Collectors.toCollection(ArrayList::new));
    for (var request : member.getHistory().getEvents(HistoryEvent.SwapRequested.class)) {
      findings.addChecked(1);
      if (!returnedIds.remove(request.swapId()) && needsResult.test(request.swapId())) {
        findings.addViolation(
            member,
            "requested swap",
            request.swapId(),
            "at",
            timeline.formatTime(request.timeNanos()),
            "and got no result");
      }
    }
  }

  private void checkEnd(Incarnation survivor) {
    TimeSpan lastSeconds =
        new TimeSpan(timeline.getFaultLog().endNanos() - LEAVE_DEADLINE_NANOS, TimeSpan.NEVER);
    if (!hasFinished(survivor)) {
      reportMissingEnd(survivor);
    } else if (survivor.getLeaveNanos() < lastSeconds.startNanos()
        && !lastSeconds.overlapsAny(timeline.getOutages(survivor))) {
      findings.addViolation(
          survivor,
          "asked to leave at",
          timeline.formatTime(survivor.getLeaveNanos()),
          "and is still in the view");
    }
  }

  private static boolean hasFinished(Incarnation member) {
    return member.getHistory().findFirst(HistoryEvent.Finished.class).isPresent();
  }

  private void reportMissingEnd(Incarnation member) {
    findings.addViolation(
        "the history of",
        member,
        "ends at index",
        member.getLastIndex(),
        "without a kill, a termination or a final record");
  }
}
