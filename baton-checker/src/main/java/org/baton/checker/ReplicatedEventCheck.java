package org.baton.checker;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.baton.checker.history.HistoryEvent;

/**
 * Checks that events which are part of the group's sequence, such as views, reach every member with
 * equal content, in one order, once, and between the same two messages.
 */
final class ReplicatedEventCheck {
  /** An event this close to the end of the run may not have reached every survivor. */
  static final long PROPAGATION_NANOS = 2 * TimeSpan.SECOND;

  /**
   * One member's observation of an event.
   *
   * @param name identifies the event on all members
   * @param index the index that the event states
   * @param deliveredIndex the member's own last index when it observed the event
   */
  record Observation(
      Incarnation member,
      String name,
      Object content,
      long index,
      long deliveredIndex,
      long timeNanos) {}

  private final Timeline timeline;
  private final Findings findings;
  private final Map<String, Observation> references = new LinkedHashMap<>();
  private final Map<String, Observation> successors = new HashMap<>();
  private final Map<Incarnation, Set<String>> observedNames = new HashMap<>();

  private ReplicatedEventCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  static void checkViews(Timeline timeline, Findings findings) {
    check(
        timeline,
        findings,
        member ->
            member.getViews().stream()
                .map(
                    e ->
                        new Observation(
                            member,
                            "view " + e.viewId(),
                            e.memberIds(),
                            e.viewIndex(),
                            e.deliveredIndex(),
                            e.timeNanos()))
                .toList());
    for (Incarnation member : timeline.getMembers()) {
      long previousId = Long.MIN_VALUE;
      for (HistoryEvent.ViewInstalled view : member.getViews()) {
        if (view.viewId() < previousId) {
          findings.addViolation(member, "installed view", view.viewId(), "after view", previousId);
        }
        previousId = view.viewId();
      }
    }
  }

  static void check(
      Timeline timeline, Findings findings, Function<Incarnation, List<Observation>> observations) {
    Map<Long, List<Incarnation>> membersByGeneration =
        timeline.getMembers().stream()
            .filter(member -> !member.mayOnlyHaveReplayed())
            .collect(Collectors.groupingBy(Incarnation::getGeneration));
    for (List<Incarnation> members : membersByGeneration.values()) {
      ReplicatedEventCheck check = new ReplicatedEventCheck(timeline, findings);
      members.forEach(member -> check.compare(member, observations.apply(member)));
      members.forEach(check::requireCompleteness);
    }
  }

  private void compare(Incarnation member, List<Observation> observations) {
    findings.addChecked(observations.size());
    Set<String> names = new LinkedHashSet<>();
    observedNames.put(member, names);
    long restoredIndex = member.getHistory().getDeliveries().getRestoredIndex();
    Observation previous = null;
    for (Observation own : observations) {
      Observation reference = references.computeIfAbsent(own.name(), _ -> own);
      if (!names.add(own.name())) {
        findings.addViolation(member, "observed", own.name(), "twice");
      } else if (own.index() != reference.index() || !own.content().equals(reference.content())) {
        findings.addViolation(
            own.name(),
            "is",
            own.content(),
            "at index",
            own.index(),
            "on",
            member,
            "but",
            reference.content(),
            "at index",
            reference.index(),
            "on",
            reference.member());
      } else if (own.deliveredIndex() != Math.max(own.index(), restoredIndex)) {
        findings.addViolation(
            member,
            "observed",
            own.name(),
            "of index",
            own.index(),
            "after delivering index",
            own.deliveredIndex(),
            "at",
            timeline.formatTime(own.timeNanos()));
      }
      // A joiner may be told of the state at its snapshot, which is not a step of the sequence.
      if (previous != null && previous.index() >= restoredIndex) {
        Observation successor = successors.computeIfAbsent(previous.name(), _ -> own);
        if (!successor.name().equals(own.name())) {
          findings.addViolation(
              previous.name(),
              "is followed by",
              own.name(),
              "on",
              member,
              "but by",
              successor.name(),
              "on",
              successor.member());
        }
      }
      previous = own;
    }
  }

  private void requireCompleteness(Incarnation member) {
    Set<String> names = observedNames.getOrDefault(member, Set.of());
    long restoredIndex = member.getHistory().getDeliveries().getRestoredIndex();
    Set<String> following =
        names.stream()
            .map(successors::get)
            .filter(Objects::nonNull)
            .map(Observation::name)
            .collect(Collectors.toSet());
    boolean survives = timeline.getSurvivors().contains(member);
    for (Observation event : references.values()) {
      boolean isAfterStart =
          event.index() > restoredIndex
              || (event.index() == restoredIndex && following.contains(event.name()));
      boolean isBeforeEnd =
          event.index() < member.getLastIndex()
              || (survives
                  && event.timeNanos() < timeline.getFaultLog().endNanos() - PROPAGATION_NANOS);
      if (isAfterStart && isBeforeEnd && !names.contains(event.name())) {
        findings.addViolation(
            member,
            "ended at index",
            member.getLastIndex(),
            "without",
            event.name(),
            "which",
            event.member(),
            "observed at index",
            event.index(),
            "at",
            timeline.formatTime(event.timeNanos()));
      }
    }
  }
}
