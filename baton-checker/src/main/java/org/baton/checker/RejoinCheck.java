package org.baton.checker;

import static org.baton.checker.TimeSpan.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.ModuleSpec;
import org.baton.api.Termination;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restored;

/** Checks that an evicted member is told so, and that members enter only as new, restored ones. */
final class RejoinCheck {
  /** How long an evicted member may be running and connected without being told. */
  private static final long NOTIFICATION_DEADLINE_NANOS = 10 * SECOND;

  private final Timeline timeline;
  private final Findings findings;

  RejoinCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    Map<Long, Incarnation> owners = new HashMap<>();
    for (Incarnation member : timeline.getMembers()) {
      Incarnation owner = owners.putIfAbsent(member.getId(), member);
      if (owner != null && member.getId() != 0) {
        findings.addViolation(
            member,
            "started at",
            timeline.formatTime(member.getHistory().getStartNanos()),
            "with the id of the earlier",
            owner);
      }
      timeline.findRemoval(member).ifPresent(removal -> checkNoReturn(member, removal));
      timeline.findEviction(member).ifPresent(eviction -> checkNotification(member, eviction));
      checkRestore(member);
    }
  }

  private void checkNoReturn(Incarnation member, GroupView removal) {
    timeline.getViews().tailMap(removal.id()).values().stream()
        .filter(view -> view.contains(member))
        .findFirst()
        .ifPresent(
            view ->
                findings.addViolation(
                    member,
                    "was removed by view",
                    removal.id(),
                    "but is in view",
                    view.id(),
                    "at",
                    timeline.formatTime(view.timeNanos())));
  }

  private void checkNotification(Incarnation member, GroupView eviction) {
    findings.addChecked(1);
    List<TimeSpan> obstacles = new ArrayList<>(member.getImpairments());
    obstacles.addAll(timeline.getPartitionSpans());
    long deadlineNanos = eviction.timeNanos() + NOTIFICATION_DEADLINE_NANOS;
    for (TimeSpan span : TimeSpan.merge(obstacles, 0)) {
      if (span.overlaps(new TimeSpan(eviction.timeNanos(), deadlineNanos))) {
        deadlineNanos = span.endNanos() + NOTIFICATION_DEADLINE_NANOS;
      }
    }
    boolean isLate =
        deadlineNanos < Math.min(member.getStopNanos(), timeline.getFaultLog().endNanos())
            && !timeline.getSurvivors().isEmpty();
    if (isLate || member.terminatedWith(Termination.Cause.FAILED)) {
      findings.addViolation(
          member,
          "was evicted by view",
          eviction.id(),
          "at",
          timeline.formatTime(eviction.timeNanos()),
          "but did not terminate with EVICTED by",
          timeline.formatTime(deadlineNanos));
    }
  }

  private void checkRestore(Incarnation member) {
    History history = member.getHistory();
    List<Restored> restores = history.getEvents(Restored.class);
    Optional<HistoryEvent> firstCallback =
        history.getEvents().stream()
            .filter(
                e ->
                    e instanceof Restored
                        || e instanceof HistoryEvent.ViewInstalled
                        || e instanceof HistoryEvent.SwapReported
                        || e instanceof HistoryEvent.RolesChanged)
            .findFirst();
    // A founder without a snapshot starts, or replays the archive, from index 1.
    boolean isFounder =
        member.mayOnlyHaveReplayed()
            || timeline
                .findAdmission(member)
                .map(view -> timeline.getViews().headMap(view.id()).values())
                .filter(
                    earlier ->
                        earlier.stream()
                            .allMatch(view -> view.getGeneration() < member.getGeneration()))
                .isPresent();
    if (firstCallback.isEmpty() || (isFounder && restores.isEmpty())) {
      return;
    }
    if (history.getStartNanos() > timeline.getFaultLog().startNanos()) {
      findings.addChecked(1);
      checkModules(member);
    }
    if (!(firstCallback.get() instanceof Restored restored)) {
      findings.addViolation(
          member,
          "had a callback at",
          timeline.formatTime(firstCallback.get().timeNanos()),
          "before it restored a snapshot");
    } else if (restores.size() > 1) {
      findings.addViolation(member, "restored", restores.size(), "snapshots");
    } else if (restored.index() != restored.snapshotIndex()) {
      findings.addViolation(
          member,
          "restored a snapshot of index",
          restored.snapshotIndex(),
          "as index",
          restored.index());
    }
  }

  private void checkModules(Incarnation joiner) {
    Set<Incarnation> survivors = timeline.getSurvivors();
    if (survivors.contains(joiner)) {
      Incarnation oldest =
          Collections.min(survivors, Comparator.comparingLong(m -> m.getHistory().getStartNanos()));
      Optional<Set<ModuleSpec>> own = findFinalModules(joiner);
      Optional<Set<ModuleSpec>> expected = findFinalModules(oldest);
      if (own.isPresent() && expected.isPresent() && !own.equals(expected)) {
        findings.addViolation(
            joiner,
            "joined and ended with modules",
            own.get(),
            "but",
            oldest,
            "has",
            expected.get());
      }
    }
  }

  private static Optional<Set<ModuleSpec>> findFinalModules(Incarnation member) {
    return member
        .getHistory()
        .findFirst(HistoryEvent.Finished.class)
        .map(e -> Set.copyOf(e.modules()));
  }
}
