package org.baton.checker;

import static org.baton.checker.TimeSpan.MILLISECOND;
import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.baton.checker.history.HistoryEvent;

/** Checks that every survivor removes a crashed member in time, and that no short pause evicts. */
final class RemovalCheck {
  private static final long DEADLINE_NANOS = 5 * SECOND;
  private static final long CATCH_UP_NANOS = SECOND;

  /** One second, plus the time that signalling a process can take on a loaded machine. */
  private static final long MAX_HARMLESS_PAUSE_NANOS = 1100 * MILLISECOND;

  /** Pauses that are closer than this give a member no time to be heard, and count as one. */
  private static final long MIN_PAUSE_GAP_NANOS = 200 * MILLISECOND;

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
          strictDeadlineNanos
              + (installedNanos > strictDeadlineNanos ? measureThrottledLag(observer, crashed) : 0);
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

  /**
   * The 5 s restart after an outage or a slow callback. A member paused at the deadline catches up.
   */
  private long computeDeadline(Incarnation observer, long crashNanos) {
    List<TimeSpan> interruptions = new ArrayList<>(timeline.getOutages(observer));
    interruptions.addAll(observer.getSlowSpans());
    observer.getPauses().stream().filter(this::isLongOutage).forEach(interruptions::add);
    long deadlineNanos = crashNanos + DEADLINE_NANOS;
    for (TimeSpan span : TimeSpan.merge(interruptions, 0)) {
      if (span.overlaps(new TimeSpan(crashNanos, deadlineNanos))) {
        deadlineNanos = span.endNanos() + DEADLINE_NANOS;
      }
    }
    for (TimeSpan pause : observer.getPauses()) {
      if (pause.extend(0, CATCH_UP_NANOS).contains(deadlineNanos)) {
        deadlineNanos = pause.endNanos() + CATCH_UP_NANOS;
      }
    }
    return deadlineNanos;
  }

  /**
   * A view cannot overtake messages. Returns by how much limited CPU time or bandwidth delayed the
   * last message before the removal of {@code crashed} on {@code observer}.
   */
  private long measureThrottledLag(Incarnation observer, Incarnation crashed) {
    GroupView removal = timeline.findRemoval(crashed).orElse(null);
    if (removal == null
        || !observer.isThrottled(new TimeSpan(crashed.getStopNanos(), removal.timeNanos()))) {
      return 0;
    }
    long index =
        removal.installer().getViews().stream()
            .filter(view -> view.viewId() == removal.id())
            .findFirst()
            .orElseThrow()
            .deliveredIndex();
    return observer.measureDeliveryLag(
        removal.installer(), index, timeline.getFaultLog().endNanos());
  }

  /** Tells whether {@code pause} exceeds the tolerated length, and its end restores a majority. */
  private boolean isLongOutage(TimeSpan pause) {
    return pause.getDurationNanos() > MAX_HARMLESS_PAUSE_NANOS
        && timeline.getMembers().stream()
            .flatMap(member -> timeline.getOutages(member).stream())
            .anyMatch(outage -> outage.endNanos() == pause.endNanos());
  }

  private void checkPauses(Incarnation member) {
    List<TimeSpan> otherCauses = new ArrayList<>(timeline.getPartitionSpans());
    otherCauses.addAll(member.getSlowSpans());
    otherCauses.addAll(member.getDegradedSpans());
    otherCauses.addAll(member.getSlowCpuSpans());
    List<TimeSpan> shortPauses = new ArrayList<>();
    for (TimeSpan pause : TimeSpan.merge(member.getPauses(), MIN_PAUSE_GAP_NANOS)) {
      (pause.getDurationNanos() <= MAX_HARMLESS_PAUSE_NANOS ? shortPauses : otherCauses).add(pause);
    }
    findings.addChecked(shortPauses.size());
    timeline
        .findEviction(member)
        .ifPresent(
            view -> {
              TimeSpan recent = new TimeSpan(view.timeNanos() - DEADLINE_NANOS, view.timeNanos());
              if (recent.overlapsAny(shortPauses)
                  && !recent.extend(DEADLINE_NANOS, 0).overlapsAny(otherCauses)) {
                findings.addViolation(
                    member,
                    "was evicted by view",
                    view.id(),
                    "at",
                    timeline.formatTime(view.timeNanos()),
                    "after a pause of at most 1 s");
              }
            });
  }
}
