package org.baton.checker;

import static org.baton.checker.TimeSpan.MILLISECOND;
import static org.baton.checker.TimeSpan.SECOND;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.baton.api.Refusal;
import org.baton.api.SwapRecord;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.SendLog;

/**
 * Checks that a member without a majority accepts nothing, commits nothing and soon refuses sends,
 * and that it resumes. What was decided before the majority was lost may still be reported.
 */
final class MajorityCheck {
  private static final long REFUSAL_DEADLINE_NANOS = 5 * SECOND;
  private static final long RESUME_DEADLINE_NANOS = 5 * SECOND;
  private static final long CLOCK_ERROR_NANOS = 20 * MILLISECOND;
  private static final long PAUSE_LOG_DELAY_NANOS = 200 * MILLISECOND;

  /** How long a decision may take to reach the first application. */
  private static final long MAX_BACKLOG_NANOS = 1500 * MILLISECOND;

  private final Timeline timeline;
  private final Map<Long, Long> removalNanos;
  private final Findings findings;

  MajorityCheck(Timeline timeline, Map<Long, Long> removalNanos, Findings findings) {
    this.removalNanos = removalNanos;
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    for (Incarnation member : timeline.getMembers()) {
      timeline.findCertainOutages(member).forEach(outage -> checkSends(member, outage));
      checkResumption(member);
    }
    GroupView previous = null;
    for (GroupView view : timeline.getViews().values()) {
      if (previous != null && previous.getGeneration() == view.getGeneration()) {
        checkView(previous, view);
      }
      previous = view;
    }
    checkSwaps();
  }

  private void checkSends(Incarnation member, TimeSpan outage) {
    TimeSpan certain = outage.extend(-CLOCK_ERROR_NANOS, -CLOCK_ERROR_NANOS);
    // A paused member detects nothing, and a send that it began earlier takes effect afterwards.
    List<TimeSpan> pauses =
        member.getPauses().stream().map(p -> p.extend(PAUSE_LOG_DELAY_NANOS, 0)).toList();
    List<TimeSpan> detections =
        pauses.stream().map(p -> p.extend(0, REFUSAL_DEADLINE_NANOS)).toList();
    LongSummaryStatistics sequences = new LongSummaryStatistics();
    LongSummaryStatistics lateTimes = new LongSummaryStatistics();
    SendLog sends = member.getHistory().getSends();
    findings.addChecked(1);
    sends.forEachSend(
        send -> {
          if (!certain.contains(send.timeNanos())) {
            return;
          }
          findings.addChecked(1);
          if (send.result() > 0) {
            sequences.accept(send.result());
            if (send.timeNanos() > outage.startNanos() + REFUSAL_DEADLINE_NANOS
                && !TimeSpan.anyContains(detections, send.timeNanos())) {
              lateTimes.accept(send.timeNanos());
            }
          }
        });
    String period =
        "without a majority from "
            + timeline.formatTime(outage.startNanos())
            + " until "
            + timeline.formatTime(outage.endNanos());
    long acceptedNanos = sends.findAcceptanceTime(sequences.getMin());
    if (acceptedNanos < certain.endNanos()) {
      findings.addViolation(
          member,
          "sent sequence",
          sequences.getMin(),
          "and had it accepted at",
          timeline.formatTime(acceptedNanos),
          period);
    }
    if (lateTimes.getCount() > 0) {
      findings.addViolation(
          member, "did not refuse a send at", timeline.formatTime(lateTimes.getMax()), period);
    }
  }

  private void checkResumption(Incarnation member) {
    List<TimeSpan> outages = timeline.getOutages(member);
    if (outages.isEmpty() || timeline.findRemoval(member).isPresent()) {
      return;
    }
    List<TimeSpan> exempt =
        Stream.concat(outages.stream(), member.getImpairments().stream())
            .map(span -> span.extend(SECOND, RESUME_DEADLINE_NANOS))
            .toList();
    TimeSpan resumed = new TimeSpan(outages.getFirst().endNanos(), member.getStopNanos());
    LongSummaryStatistics refusalTimes = new LongSummaryStatistics();
    member
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              if (send.result() == Refusal.NO_MAJORITY.code()
                  && resumed.contains(send.timeNanos())
                  && !TimeSpan.anyContains(exempt, send.timeNanos())
                  && !mayLackSecondCopy(send.timeNanos())) {
                refusalTimes.accept(send.timeNanos());
              }
            });
    if (refusalTimes.getCount() > 0) {
      findings.addViolation(
          member,
          "refused a send with NO_MAJORITY at",
          timeline.formatTime(refusalTimes.getMin()),
          "although it had had a majority for",
          RESUME_DEADLINE_NANOS / SECOND,
          "s");
    }
  }

  /**
   * A group that may have several archives refuses sends in a view of one, until it has learned of
   * the next view.
   */
  private boolean mayLackSecondCopy(long timeNanos) {
    return Stream.of(timeNanos, timeNanos - MAX_BACKLOG_NANOS)
        .flatMap(nanos -> timeline.findViewAt(nanos).stream())
        .anyMatch(view -> view.memberIds().size() == 1 && timeline.allowsSeveralArchives());
  }

  private void checkView(GroupView previous, GroupView view) {
    List<Long> removedIds =
        previous.memberIds().stream().filter(id -> !view.memberIds().contains(id)).toList();
    long causeNanos =
        removedIds.stream()
            .flatMap(id -> timeline.findMember(id).stream())
            .mapToLong(member -> findFirstFault(member, previous.timeNanos()))
            .filter(timeNanos -> timeNanos <= view.timeNanos())
            .max()
            .orElse(Long.MIN_VALUE);
    // A view is announced once it is durable, which can be long after its commit.
    long commitNanos =
        removedIds.stream()
            .mapToLong(id -> removalNanos.getOrDefault(id, view.timeNanos()))
            .max()
            .orElse(view.timeNanos());
    if (findOutageBeforeCommit(view.installer(), previous, causeNanos, commitNanos).isPresent()) {
      checkCommit("view " + view.id(), view.installer(), previous, causeNanos, view.timeNanos());
    }
  }

  /**
   * Returns the earliest time at which the group could have had a reason to remove {@code member}.
   */
  private long findFirstFault(Incarnation member, long viewNanos) {
    return Stream.concat(member.getImpairments().stream(), timeline.getPartitionSpans().stream())
        .filter(span -> span.endNanos() > viewNanos - MAX_BACKLOG_NANOS)
        .mapToLong(TimeSpan::startNanos)
        .reduce(Math.min(member.getStopNanos(), member.getLeaveNanos()), Math::min);
  }

  private void checkSwaps() {
    Map<String, Long> requestTimes = new HashMap<>();
    Map<String, Map.Entry<Incarnation, Long>> firstCompletions = new LinkedHashMap<>();
    for (Incarnation member : timeline.getMembers()) {
      for (HistoryEvent event : member.getEvents()) {
        if (event instanceof HistoryEvent.SwapRequested request) {
          requestTimes.merge(request.swapId(), event.timeNanos(), Math::min);
        } else if (event instanceof HistoryEvent.SwapReported report
            && report.swap().state() == SwapRecord.State.COMPLETED) {
          firstCompletions.merge(
              report.swap().id(),
              Map.entry(member, event.timeNanos()),
              (a, b) -> a.getValue() <= b.getValue() ? a : b);
        }
      }
    }
    firstCompletions.forEach(
        (id, first) ->
            timeline
                .findViewAt(first.getValue())
                .ifPresent(
                    view ->
                        checkCommit(
                            "swap " + id,
                            first.getKey(),
                            view,
                            requestTimes.getOrDefault(id, Long.MIN_VALUE),
                            first.getValue())));
  }

  /** Reports a commit that {@code observer} saw first, at {@code timeNanos}, if it was too late. */
  private void checkCommit(
      String name, Incarnation observer, GroupView view, long causeNanos, long timeNanos) {
    findOutageBeforeCommit(observer, view, causeNanos, timeNanos)
        .ifPresent(
            outageNanos ->
                findings.addViolation(
                    observer,
                    "committed",
                    name,
                    "at",
                    timeline.formatTime(timeNanos),
                    "without a majority of view",
                    view.id(),
                    "since",
                    timeline.formatTime(outageNanos)));
  }

  /**
   * Returns since when {@code observer} has had no majority of {@code view}, if a commit that is
   * seen at {@code timeNanos} cannot predate that: either its cause came later, or the outage
   * outlasted any backlog.
   */
  private OptionalLong findOutageBeforeCommit(
      Incarnation observer, GroupView view, long causeNanos, long timeNanos) {
    return timeline.findOutageStart(observer, view, timeNanos).stream()
        .filter(
            outageNanos -> {
              TimeSpan outage = new TimeSpan(outageNanos, timeNanos);
              boolean mayBeDelayed =
                  outage.getDurationNanos() <= MAX_BACKLOG_NANOS
                      || timeline.getMembers().stream()
                          .anyMatch(member -> outage.overlapsAny(member.getImpairments()));
              // On a virtual clock, a commit and the fault that it triggers have the same time.
              return (causeNanos >= outageNanos && outageNanos < timeNanos) || !mayBeDelayed;
            })
        .findAny();
  }
}
