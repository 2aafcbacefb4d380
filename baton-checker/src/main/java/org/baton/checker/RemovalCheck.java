package org.baton.checker;

import static org.baton.checker.TimeSpan.MILLISECOND;
import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.checker.history.DeliveryTimes;
import org.baton.checker.history.HistoryEvent;

/** Checks that every survivor removes a crashed member in time, and that no short pause evicts. */
final class RemovalCheck {
  private static final long DEADLINE_NANOS = 5 * SECOND;
  private static final long CATCH_UP_NANOS = SECOND;

  /** After a long outage, only a new timeout tells a crashed member from one that reconnects. */
  private static final long DETECTION_NANOS = 4 * SECOND;

  /** One second, plus the time that signalling a process can take on a loaded machine. */
  private static final long MAX_HARMLESS_PAUSE_NANOS = 1100 * MILLISECOND;

  /** Pauses that are closer than this give a member no time to be heard, and count as one. */
  private static final long MIN_PAUSE_GAP_NANOS = 50 * MILLISECOND;

  private final Timeline timeline;
  private final Findings findings;

  RemovalCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    for (Incarnation member : timeline.getMembers()) {
      if (member.getStopNanos() != NEVER) {
        timeline.findAdmission(member).ifPresent(admission -> checkRemoval(member, admission));
      }
      checkPauses(member);
    }
  }

  private void checkRemoval(Incarnation crashed, GroupView admission) {
    long crashNanos = Math.max(crashed.getStopNanos(), admission.timeNanos());
    long removalId = timeline.findRemoval(crashed).map(GroupView::id).orElse(Long.MAX_VALUE);
    for (Incarnation observer : timeline.getMembers()) {
      if (timeline
          .findAdmission(observer)
          .filter(view -> view.timeNanos() <= crashNanos)
          .isEmpty()) {
        continue;
      }
      long installedNanos =
          observer.getViews().stream()
              .filter(view -> view.viewId() >= removalId)
              .mapToLong(HistoryEvent::timeNanos)
              .min()
              .orElse(NEVER);
      long strictDeadlineNanos = computeDeadline(observer, crashNanos);
      long deadlineNanos =
          installedNanos > strictDeadlineNanos
              ? extendByBacklog(observer, crashed, strictDeadlineNanos)
              : strictDeadlineNanos;
      boolean remains =
          deadlineNanos < Math.min(observer.getStopNanos(), timeline.getFaultLog().endNanos())
              && timeline
                  .findRemoval(observer)
                  .filter(view -> view.timeNanos() <= deadlineNanos)
                  .isEmpty();
      if (installedNanos <= deadlineNanos || remains) {
        findings.addChecked(1);
      }
      if (installedNanos > deadlineNanos && remains) {
        findings.addViolation(
            crashed,
            "stopped at",
            timeline.formatTime(crashed.getStopNanos()),
            "and the deadline for its removal was",
            timeline.formatTime(deadlineNanos) + ";",
            observer,
            "installed a view without it:",
            timeline.formatTime(installedNanos));
      }
    }
  }

  /** The 5 s count only the time in which {@code observer} has a majority. */
  private long computeDeadline(Incarnation observer, long crashNanos) {
    List<TimeSpan> outages = new ArrayList<>(timeline.getOutages(observer));
    observer.getPauses().stream().filter(this::isLongOutage).forEach(outages::add);
    long deadlineNanos = crashNanos + DEADLINE_NANOS;
    for (TimeSpan outage : TimeSpan.merge(outages, MIN_PAUSE_GAP_NANOS)) {
      if (outage.overlaps(new TimeSpan(crashNanos, deadlineNanos))) {
        long remainingNanos = deadlineNanos - Math.max(outage.startNanos(), crashNanos);
        boolean isLong = outage.getDurationNanos() > MAX_HARMLESS_PAUSE_NANOS;
        deadlineNanos =
            outage.endNanos() + Math.max(remainingNanos, isLong ? DETECTION_NANOS : CATCH_UP_NANOS);
      }
    }
    return extendBySuspensions(observer, deadlineNanos);
  }

  /**
   * A member that is paused at the deadline, or in a slowed callback, can get no other callback.
   */
  private static long extendBySuspensions(Incarnation observer, long deadlineNanos) {
    List<TimeSpan> spans = new ArrayList<>(observer.getPauses());
    spans.addAll(observer.getSlowSpans());
    return TimeSpan.merge(spans, CATCH_UP_NANOS).stream()
        .map(span -> span.extend(0, CATCH_UP_NANOS))
        .filter(span -> span.contains(deadlineNanos))
        .mapToLong(TimeSpan::endNanos)
        .findFirst()
        .orElse(deadlineNanos);
  }

  /**
   * A view cannot overtake messages. An observer with a slow application, CPU or link must get it
   * right after the last of them, also while it catches up after that fault.
   */
  private long extendByBacklog(Incarnation observer, Incarnation crashed, long deadlineNanos) {
    GroupView removal = timeline.findRemoval(crashed).orElse(null);
    if (removal == null
        || !observer.isThrottled(
            new TimeSpan(
                findLagStart(observer, removal.installer(), crashed.getStopNanos()),
                deadlineNanos))) {
      return deadlineNanos;
    }
    long index =
        removal.installer().getViews().stream()
            .filter(view -> view.viewId() == removal.id())
            .findFirst()
            .orElseThrow()
            .deliveredIndex();
    long endNanos = timeline.getFaultLog().endNanos();
    return Math.clamp(
        observer.findDeliveryTime(index, endNanos) + CATCH_UP_NANOS,
        deadlineNanos,
        deadlineNanos + observer.measureDeliveryLag(removal.installer(), index, endNanos));
  }

  /** Returns since when {@code observer} has been behind {@code reference} at {@code endNanos}. */
  private long findLagStart(Incarnation observer, Incarnation reference, long endNanos) {
    DeliveryTimes own = observer.readDeliveryTimes();
    DeliveryTimes other = reference.readDeliveryTimes();
    long admissionNanos = timeline.findAdmission(observer).orElseThrow().timeNanos();
    long nanos = endNanos;
    while (own.findLastIndex(nanos) < other.findLastIndex(nanos - CATCH_UP_NANOS)
        && nanos > admissionNanos) {
      nanos -= CATCH_UP_NANOS;
    }
    return nanos;
  }

  /** Tells whether {@code pause} exceeds the tolerated length, and its end restores a majority. */
  private boolean isLongOutage(TimeSpan pause) {
    return pause.getDurationNanos() > MAX_HARMLESS_PAUSE_NANOS
        && timeline.getMembers().stream()
            .flatMap(member -> timeline.getOutages(member).stream())
            .anyMatch(outage -> outage.endNanos() == pause.endNanos());
  }

  private void checkPauses(Incarnation member) {
    List<TimeSpan> shortPauses = listPauses(member, false);
    findings.addChecked(shortPauses.size());
    findUnexplainedEviction(member)
        .filter(view -> shortPauses.stream().anyMatch(pause -> mayHaveCaused(pause, view)))
        .ifPresent(
            view ->
                findings.addViolation(
                    member,
                    "was evicted by view",
                    view.id(),
                    "at",
                    timeline.formatTime(view.timeNanos()),
                    "after a pause of at most 1 s"));
  }

  /** Returns the view that evicted {@code member}, unless it had a fault beyond a short pause. */
  Optional<GroupView> findUnexplainedEviction(Incarnation member) {
    return timeline
        .findEviction(member)
        .filter(
            view ->
                listEvictionCauses(member).stream().noneMatch(cause -> mayHaveCaused(cause, view)));
  }

  private List<TimeSpan> listEvictionCauses(Incarnation member) {
    List<TimeSpan> causes = new ArrayList<>(listPauses(member, true));
    timeline.getPartitionSpans().stream()
        .filter(partition -> partition.overlapsAny(timeline.getOutages(member)))
        .forEach(causes::add);
    causes.addAll(member.getDegradedSpans());
    causes.addAll(member.getSlowCpuSpans());
    // A slow application can exceed a limit on its backlog, but silences nobody.
    if (member
        .getTermination()
        .filter(it -> it.termination().detail().contains("silent"))
        .isEmpty()) {
      causes.addAll(member.getSlowSpans());
    }
    return causes;
  }

  private boolean mayHaveCaused(TimeSpan fault, GroupView view) {
    return fault.startNanos() < view.timeNanos()
        && (view.timeNanos() <= fault.endNanos()
            || view.timeNanos() <= computeDeadline(view.installer(), fault.endNanos()));
  }

  private static List<TimeSpan> listPauses(Incarnation member, boolean isLong) {
    return TimeSpan.merge(member.getPauses(), MIN_PAUSE_GAP_NANOS).stream()
        .filter(pause -> (pause.getDurationNanos() > MAX_HARMLESS_PAUSE_NANOS) == isLong)
        .toList();
  }
}
