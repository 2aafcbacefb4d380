package org.baton.simulator.cluster;

import java.util.Optional;
import java.util.function.Predicate;
import org.baton.api.SwapRecord;
import org.baton.checker.GroupView;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.checker.history.HistoryEvent.Restored;
import org.baton.checker.history.HistoryEvent.RolesChanged;
import org.baton.checker.history.HistoryEvent.SnapshotTaken;
import org.baton.checker.history.HistoryEvent.SwapReported;

/**
 * Counts the situations in which bugs have been found. It reads only the histories, so a count
 * keeps its meaning when the protocol changes.
 */
record Coverage(Timeline timeline, Totals totals) {
  void countSituations() {
    countMembers("late_views", this::installsViewsLate);
    countMembers("failovers_before_removal", this::isRemovedAfterFailovers);
    countMembers("outage_before_removal", this::isRemovedAfterOutage);
    countMembers("departure_during_join", this::joinsDuringDeparture);
    countMembers("stop_during_snapshot", Coverage::stopsDuringSnapshot);
    countMembers("stop_before_admission", Coverage::stopsBeforeAdmission);
    countMembers(
        "admission_after_crash",
        it ->
            timeline
                .findAdmission(it)
                .filter(view -> view.timeNanos() > it.getKillNanos())
                .isPresent());
    countMembers("restart_after_jar", this::precedesRestartWithJar);
  }

  private void countMembers(String name, Predicate<Incarnation> condition) {
    totals.add("situations", name, timeline.getMembers().stream().filter(condition).count());
  }

  private boolean installsViewsLate(Incarnation member) {
    return member.getViews().stream()
        .anyMatch(
            own ->
                timeline
                    .findViewAt(own.timeNanos() - TimeSpan.SECOND)
                    .filter(view -> view.id() >= own.viewId())
                    .isPresent());
  }

  private boolean isRemovedAfterFailovers(Incarnation member) {
    return findRemovalAfterCrash(member).stream()
            .flatMap(
                view ->
                    view.installer().getHistory().getEvents(RolesChanged.class).stream()
                        .filter(
                            roles ->
                                new TimeSpan(member.getKillNanos(), view.timeNanos())
                                    .contains(roles.timeNanos())))
            .map(roles -> roles.coordinatorIds().getFirst())
            .distinct()
            .count()
        > 1;
  }

  private boolean isRemovedAfterOutage(Incarnation member) {
    return findRemovalAfterCrash(member)
        .filter(
            view ->
                new TimeSpan(member.getKillNanos(), view.timeNanos())
                    .overlapsAny(timeline.getOutages(view.installer())))
        .isPresent();
  }

  private Optional<GroupView> findRemovalAfterCrash(Incarnation member) {
    return timeline
        .findRemoval(member)
        .filter(
            view ->
                view.timeNanos() > member.getKillNanos()
                    && view.installer().getGeneration() == member.getGeneration());
  }

  private boolean joinsDuringDeparture(Incarnation joiner) {
    return timeline
        .findAdmission(joiner)
        .map(view -> new TimeSpan(joiner.getHistory().getStartNanos() + 1, view.timeNanos()))
        .filter(
            join ->
                timeline.getMembers().stream()
                    .anyMatch(
                        other -> !other.equals(joiner) && join.contains(other.getStopNanos())))
        .isPresent();
  }

  private static boolean stopsDuringSnapshot(Incarnation member) {
    return member.getHistory().getEvents(SnapshotTaken.class).stream()
        .anyMatch(
            snapshot -> member.getStopNanos() - snapshot.timeNanos() < 50 * TimeSpan.MILLISECOND);
  }

  private static boolean stopsBeforeAdmission(Incarnation member) {
    return member.getStopNanos() != TimeSpan.NEVER
        && member.getHistory().findFirst(Restored.class).isPresent()
        && member.getViews().stream().noneMatch(view -> view.memberIds().contains(member.getId()));
  }

  private boolean precedesRestartWithJar(Incarnation member) {
    return timeline
            .findRemoval(member)
            .filter(view -> view.installer().getGeneration() > member.getGeneration())
            .isPresent()
        && member.getHistory().getEvents(SwapReported.class).stream()
            .filter(report -> report.swap().state() == SwapRecord.State.COMPLETED)
            .flatMap(report -> report.swap().modules().stream())
            .anyMatch(module -> !module.artifactHash().isEmpty());
  }
}
