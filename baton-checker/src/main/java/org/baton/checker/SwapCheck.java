package org.baton.checker;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRecord.State;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.SwapReported;

/** Checks that swaps have one outcome on all members, never overlap, and bind what they state. */
final class SwapCheck {
  private static final long MAX_PREPARATION_NANOS = 20 * TimeSpan.SECOND;

  /** A forced restart can lose the outcome of a swap, and abort it. */
  private record SwapKey(long generation, String id) {}

  private final Timeline timeline;
  private final Findings findings;
  private final Map<SwapKey, SwapRecord> outcomes = new HashMap<>();
  private final Map<String, Integer> requestCounts = new HashMap<>();

  SwapCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    ReplicatedEventCheck.check(
        timeline,
        findings,
        member ->
            member.getSwapReports().stream()
                .map(
                    e ->
                        new ReplicatedEventCheck.Observation(
                            member,
                            getName(e.swap()),
                            e.swap(),
                            e.swap().index(),
                            e.deliveredIndex(),
                            e.timeNanos()))
                .toList());
    for (Incarnation member : timeline.getMembers()) {
      checkSerialization(member);
      member
          .getHistory()
          .getEvents(HistoryEvent.SwapRequested.class)
          .forEach(e -> requestCounts.merge(e.swapId(), 1, Integer::sum));
    }
    timeline.getMembers().forEach(this::checkResults);
    checkListedOutcomes();
    checkBoundModules();
  }

  /** An outcome in a member's status is final, so a surviving group must have reported it. */
  private void checkListedOutcomes() {
    if (timeline.getSurvivors().isEmpty()) {
      return;
    }
    Set<SwapRecord> reported =
        timeline.getMembers().stream()
            .flatMap(member -> member.getHistory().getEvents(SwapReported.class).stream())
            .map(SwapReported::swap)
            .collect(Collectors.toSet());
    for (Incarnation member : timeline.getMembers()) {
      boolean mayBeLost =
          timeline.getGenerations().findNextForcedGeneration(member.getGeneration())
              < Long.MAX_VALUE;
      for (var listed : member.getHistory().getEvents(HistoryEvent.SwapListed.class)) {
        findings.addChecked(1);
        if (!mayBeLost && !reported.contains(listed.swap())) {
          findings.addViolation(
              "the status of", member, "listed", listed.swap(), "which no member received");
        }
      }
    }
  }

  static boolean installsModules(SwapRecord swap) {
    return swap.state() == State.COMPLETED || swap.state() == State.ROLLED_BACK;
  }

  static boolean isOutcome(State state) {
    return state == State.COMPLETED || state == State.VALIDATED || state == State.ABORTED;
  }

  /** All outcomes of one swap share a name, so that conflicting ones are compared. */
  private static String getName(SwapRecord swap) {
    return switch (swap.state()) {
      case PREPARING -> "the start of swap " + swap.id();
      case COMPLETED, VALIDATED, ABORTED -> "the outcome of swap " + swap.id();
      case REJECTED, ROLLED_BACK ->
          swap.state()
              + " of swap "
              + swap.id()
              + " at index "
              + swap.index()
              + " ("
              + swap.requester()
              + ": "
              + swap.reason()
              + ")";
    };
  }

  private void checkSerialization(Incarnation member) {
    SwapReported open = null;
    for (SwapReported report : member.getSwapReports()) {
      SwapRecord swap = report.swap();
      boolean isOpenSwap = open != null && open.swap().id().equals(swap.id());
      if (open != null
          && !isOpenSwap
          && (swap.state() == State.PREPARING || swap.state() == State.COMPLETED)) {
        findings.addViolation(
            member,
            "observed",
            getName(swap),
            "at",
            timeline.formatTime(report.timeNanos()),
            "while swap",
            open.swap().id(),
            "had no outcome");
      }
      if (swap.state() == State.PREPARING) {
        open = report;
      } else if (isOpenSwap && swap.state() != State.REJECTED) {
        open = null;
      }
      if (isOutcome(swap.state())) {
        outcomes.putIfAbsent(new SwapKey(member.getGeneration(), swap.id()), swap);
      }
    }
    if (open != null && timeline.getSurvivors().contains(member)) {
      TimeSpan deadline =
          new TimeSpan(timeline.getFaultLog().endNanos() - MAX_PREPARATION_NANOS, TimeSpan.NEVER);
      if (open.timeNanos() < deadline.startNanos()
          && !deadline.overlapsAny(timeline.getOutages(member))) {
        findings.addViolation(
            "swap",
            open.swap().id(),
            "started at",
            timeline.formatTime(open.timeNanos()),
            "and has no outcome on surviving",
            member);
      }
    }
  }

  private void checkResults(Incarnation requester) {
    for (var result : requester.getHistory().getEvents(HistoryEvent.SwapReturned.class)) {
      findings.addChecked(1);
      SwapRecord returned = result.swap();
      SwapRecord outcome = outcomes.get(new SwapKey(requester.getGeneration(), returned.id()));
      boolean isRepeat = requestCounts.getOrDefault(returned.id(), 0) > 1;
      boolean isCorrect =
          switch (returned.state()) {
            case PREPARING -> false;
            case REJECTED -> outcome == null || isRepeat;
            case ROLLED_BACK -> true;
            case COMPLETED, VALIDATED, ABORTED ->
                outcome == null
                    ? timeline.getSurvivors().stream()
                        .noneMatch(
                            survivor -> survivor.getGeneration() == requester.getGeneration())
                    : outcome.equals(returned);
          };
      if (!isCorrect) {
        findings.addViolation(
            "the request of",
            requester,
            "returned",
            returned,
            "but the group's outcome is",
            outcome == null ? "absent" : outcome);
      }
    }
  }

  private void checkBoundModules() {
    Map<Set<ModuleSpec>, Incarnation> variants = new LinkedHashMap<>();
    for (Incarnation survivor : timeline.getSurvivors()) {
      survivor
          .getHistory()
          .findFirst(HistoryEvent.Finished.class)
          .ifPresent(
              finished -> {
                if (survivor.getSwapReports().stream()
                    .allMatch(e -> e.timeNanos() < timeline.getFaultLog().endNanos())) {
                  variants.putIfAbsent(Set.copyOf(finished.modules()), survivor);
                  requireInstalledModules(survivor, finished.modules());
                }
              });
    }
    if (variants.size() > 1) {
      findings.addViolation("survivors ended with different modules:", variants);
    }
  }

  private void requireInstalledModules(Incarnation survivor, List<ModuleSpec> bound) {
    Map<ModuleKind, ModuleSpec> expected = new EnumMap<>(ModuleKind.class);
    survivor.getSwapReports().stream()
        .map(SwapReported::swap)
        .filter(SwapCheck::installsModules)
        .forEach(swap -> swap.modules().forEach(module -> expected.put(module.kind(), module)));
    if (!bound.containsAll(expected.values())) {
      findings.addViolation(
          survivor, "ended with modules", bound, "but its swaps installed", expected.values());
    }
  }
}
