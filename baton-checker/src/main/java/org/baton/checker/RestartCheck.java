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
import org.baton.api.SwapRecord;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.SwapReported;

/** Checks that a restart from disk had a majority, one recovered index, and the last modules. */
final class RestartCheck {
  private final Timeline timeline;
  private final Generations generations;
  private final Findings order;
  private final Findings majority;
  private final Findings swaps;

  RestartCheck(Timeline timeline, Function<Invariant, Findings> findings) {
    this.timeline = timeline;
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
        .forEach(this::checkMajority);
    timeline.getSurvivors().stream().findFirst().ifPresent(this::checkModules);
  }

  private void checkReports(Incarnation member) {
    List<Restarted> reports = member.getHistory().getEvents(Restarted.class);
    if (reports.size() > 1) {
      order.addViolation(member, "was told of", reports.size(), "restarts");
    }
    for (Restarted report : reports) {
      long expected =
          generations.getRestarts().getOrDefault(report.generation(), report).recoveredIndex();
      long restoredIndex = member.getHistory().getDeliveries().getRestoredIndex();
      if (report.recoveredIndex() != expected
          || report.deliveredIndex() != Math.max(expected, restoredIndex)) {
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

  /** A voter can have taken part if it had been started again, or had never been killed. */
  private void checkMajority(Restarted restart) {
    timeline
        .findLastView(restart.generation() - 1)
        .ifPresent(
            view -> {
              majority.addChecked(1);
              long firstStartNanos =
                  timeline.getMembers().stream()
                      .filter(member -> member.getGeneration() == restart.generation())
                      .mapToLong(member -> member.getHistory().getStartNanos())
                      .min()
                      .orElseThrow();
              Set<Long> present =
                  view.memberIds().stream()
                      .filter(
                          id ->
                              timeline
                                  .findMember(id)
                                  .filter(
                                      voter ->
                                          voter.getKillNanos() <= firstStartNanos
                                              && timeline
                                                  .findMemberAt(
                                                      voter.getMemberIndex(), restart.timeNanos())
                                                  .equals(Optional.of(voter)))
                                  .isEmpty())
                      .collect(Collectors.toSet());
              if (!view.isMajority(present)) {
                majority.addViolation(
                    "generation",
                    restart.generation(),
                    "started at",
                    timeline.formatTime(restart.timeNanos()),
                    "with only",
                    present.size(),
                    "of the",
                    view.memberIds().size(),
                    "members of view",
                    view.id());
              }
            });
  }

  /** A swap is certainly recovered if a message after it is. A later one may or may not be. */
  private void checkModules(Incarnation survivor) {
    Map<ModuleKind, Set<ModuleSpec>> allowed = new EnumMap<>(ModuleKind.class);
    List<Map.Entry<Long, SwapReported>> installations =
        timeline.getMembers().stream()
            .flatMap(
                member ->
                    member.getSwapReports().stream()
                        .map(report -> Map.entry(member.getGeneration(), report)))
            .filter(e -> SwapCheck.installsModules(e.getValue().swap()))
            .sorted(Comparator.comparingLong(e -> e.getValue().timeNanos()))
            .toList();
    Set<SwapRecord> seen = new HashSet<>();
    for (var installation : installations) {
      SwapRecord swap = installation.getValue().swap();
      for (ModuleSpec module : seen.add(swap) ? swap.modules() : List.<ModuleSpec>of()) {
        if (generations.isRetained(installation.getKey(), swap.index() + 1)) {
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
