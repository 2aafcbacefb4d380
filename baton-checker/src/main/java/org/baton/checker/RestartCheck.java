package org.baton.checker;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.SwapReported;

/** Checks that a restart from disk had a majority and one recovered index, and lost nothing. */
final class RestartCheck {
  private final Timeline timeline;
  private final Generations generations;
  private final Map<Long, FinalViews> finalViews;
  private final Findings order;
  private final Findings majority;
  private final Findings swaps;

  RestartCheck(
      Timeline timeline, Map<Long, FinalViews> finalViews, Function<Invariant, Findings> findings) {
    this.timeline = timeline;
    this.finalViews = finalViews;
    generations = timeline.getGenerations();
    order = findings.apply(Invariant.TOTAL_ORDER);
    majority = findings.apply(Invariant.MAJORITY_REQUIRED);
    swaps = findings.apply(Invariant.SWAP_ATOMICITY);
  }

  void run() {
    if (generations.getRestarts().isEmpty()) {
      return;
    }
    timeline.getMembers().forEach(this::checkReports);
    generations.getRestarts().values().stream()
        .filter(restart -> !restart.forced())
        .forEach(
            restart -> {
              checkMajority(restart);
              requireDeliveredMessages(restart);
            });
    timeline.getSurvivors().stream().findFirst().ifPresent(this::checkModules);
  }

  private void requireDeliveredMessages(Restarted restart) {
    timeline.getMembers().stream()
        .filter(
            member ->
                member.getGeneration() < restart.generation()
                    && generations.findNextForcedGeneration(member.getGeneration())
                        > restart.generation()
                    && member.getLastIndex() > restart.recoveredIndex())
        .max(Comparator.comparingLong(Incarnation::getLastIndex))
        .ifPresent(
            member ->
                order.addViolation(
                    member,
                    "delivered index",
                    member.getLastIndex(),
                    "but the unforced generation",
                    restart.generation(),
                    "starts after index",
                    restart.recoveredIndex()));
  }

  private void checkReports(Incarnation member) {
    long previousGeneration = Generations.FIRST;
    for (Restarted report : member.getHistory().getEvents(Restarted.class)) {
      if (report.generation() <= previousGeneration) {
        order.addViolation(
            member,
            "was told of generation",
            report.generation(),
            "after generation",
            previousGeneration);
      }
      previousGeneration = report.generation();
      long expected =
          generations.getRestarts().getOrDefault(report.generation(), report).recoveredIndex();

      if (report.recoveredIndex() != expected || report.deliveredIndex() != expected) {
        order.addViolation(
            member,
            "was told the recovered index",
            report.recoveredIndex(),
            "after delivering index",
            report.deliveredIndex(),
            "but generation",
            report.generation(),
            "starts after index",
            expected);
      }
    }
  }

  /**
   * The view on disk may be a later one that was never announced. If unknown, it may add voters.
   */
  private void checkMajority(Restarted restart) {
    GroupView view = timeline.findLastView(restart.generation() - 1).orElse(null);
    if (view == null) {
      return;
    }
    majority.addChecked(1);
    long firstStartNanos =
        timeline.getMembers().stream()
            .filter(member -> member.getGeneration() >= restart.generation())
            .mapToLong(member -> member.getHistory().getStartNanos())
            .min()
            .orElseThrow();
    // A voter can have taken part only if its latest incarnation ran after firstStartNanos.
    List<Incarnation> absentMembers =
        timeline.getMembers().stream()
            .filter(
                member ->
                    timeline
                        .findMemberAt(member.getMemberIndex(), restart.timeNanos())
                        .filter(latest -> latest.getStopNanos() <= firstStartNanos)
                        .isPresent())
            .toList();
    Optional<View> knownSuccessor = findCommittedSuccessor(view, absentMembers);
    requireMajority(restart, view, knownSuccessor, absentMembers);
    // A view that only absent members committed constrains the restart, but cannot justify it.
    Optional<View> lastSuccessor = findCommittedSuccessor(view, List.of());
    if (!lastSuccessor.equals(knownSuccessor)) {
      requireMajority(restart, view, lastSuccessor, absentMembers);
    }
  }

  /** Requires a majority of {@code successor}, or of {@code view} if there is none. */
  private void requireMajority(
      Restarted restart,
      GroupView view,
      Optional<View> successor,
      List<Incarnation> absentMembers) {
    Set<Long> voterIds = successor.map(RestartCheck::collectIds).orElse(view.memberIds());
    int absentCount = 0;
    // Successive incarnations share a data directory, which answers for one voter.
    Set<Integer> voterIndexes = new HashSet<>();
    Set<Integer> joinerIndexes = new HashSet<>();
    for (Incarnation member : timeline.getMembers()) {
      boolean isAbsent = absentMembers.contains(member);
      if (voterIds.contains(member.getId())) {
        voterIndexes.add(member.getMemberIndex());
        absentCount += isAbsent ? 1 : 0;
      } else if (!isAbsent && successor.isEmpty() && isJoinerAfter(member, view)) {
        joinerIndexes.add(member.getMemberIndex());
      }
    }
    joinerIndexes.removeAll(voterIndexes);
    if (2 * absentCount >= voterIds.size() + joinerIndexes.size()) {
      majority.addViolation(
          "generation",
          restart.generation(),
          "started at",
          timeline.formatTime(restart.timeNanos()),
          "with only",
          voterIds.size() - absentCount,
          "of the",
          voterIds.size(),
          "members of view",
          successor.map(View::id).orElse(view.id()));
    }
  }

  /** Returns the last view validly committed by a member outside {@code absentMembers}. */
  private Optional<View> findCommittedSuccessor(
      GroupView announced, List<Incarnation> absentMembers) {
    return finalViews.entrySet().stream()
        .filter(e -> absentMembers.stream().noneMatch(member -> member.getId() == e.getKey()))
        .map(e -> e.getValue().committed())
        .filter(view -> view.id() > announced.id() && hasBothMajorities(announced, view))
        .max(Comparator.comparingLong(View::id));
  }

  private boolean hasBothMajorities(GroupView announced, View successor) {
    Set<Long> supporterIds = collectSupporterIds(successor);
    long supportingVoterCount =
        collectIds(successor).stream().filter(supporterIds::contains).count();
    return announced.isMajority(supporterIds)
        && 2 * supportingVoterCount > successor.members().size();
  }

  /** Returns the members that have committed {@code view}, or have prepared it on disk. */
  private Set<Long> collectSupporterIds(View view) {
    Set<Long> voterIds = collectIds(view);
    return finalViews.entrySet().stream()
        .filter(
            e ->
                e.getValue().committed().equals(view)
                    || e.getValue().recordedVoterIds().equals(voterIds))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static Set<Long> collectIds(View view) {
    return view.members().stream().map(Peer::id).collect(Collectors.toSet());
  }

  /**
   * Tells whether {@code member} may have been promoted while a member of {@code view} still ran.
   */
  private boolean isJoinerAfter(Incarnation member, GroupView view) {
    long endNanos =
        timeline.getMembers().stream()
            .filter(view::contains)
            .mapToLong(Incarnation::getStopNanos)
            .max()
            .orElseThrow();
    return timeline.findAdmission(member).isEmpty()
        && member.getGeneration() == view.getGeneration()
        && member.getStopNanos() > view.timeNanos()
        && member
            .getHistory()
            .findFirst(HistoryEvent.Restored.class)
            .filter(restored -> restored.timeNanos() < endNanos)
            .filter(restored -> timeline.mayBeUnannouncedVoter(member, restored.timeNanos()))
            .isPresent();
  }

  /** A swap that any member saw must be recovered, unless a forced restart dropped its index. */
  private void checkModules(Incarnation survivor) {
    Map<ModuleKind, Set<ModuleSpec>> allowed = new EnumMap<>(ModuleKind.class);
    List<SwapReported> installations =
        timeline.getMembers().stream()
            .flatMap(member -> member.getHistory().getEvents(SwapReported.class).stream())
            .filter(report -> SwapCheck.installsModules(report.swap()))
            .sorted(Comparator.comparingLong(SwapReported::timeNanos))
            .toList();

    Set<SwapRecord> seen = new HashSet<>();
    for (SwapReported installation : installations) {
      SwapRecord swap = installation.swap();
      for (ModuleSpec module : seen.add(swap) ? swap.modules() : List.<ModuleSpec>of()) {
        if (generations.listRestartsAfter(Generations.FIRST).stream()
            .noneMatch(
                restart ->
                    restart.forced()
                        && restart.timeNanos() >= installation.timeNanos()
                        && restart.recoveredIndex() <= swap.index())) {
          allowed.put(module.kind(), new HashSet<>());
        }
        Optional.ofNullable(allowed.get(module.kind())).ifPresent(modules -> modules.add(module));
      }
    }
    survivor
        .getHistory()
        .findFirst(HistoryEvent.Finished.class)
        .ifPresent(
            finished ->
                allowed.values().stream()
                    .filter(modules -> Collections.disjoint(modules, finished.modules()))
                    .forEach(
                        modules ->
                            swaps.addViolation(
                                survivor,
                                "ended with modules",
                                finished.modules(),
                                "but the group last ran one of",
                                modules)));
  }
}
