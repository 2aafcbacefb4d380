package org.baton.blackbox;

import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.Restarted;
import org.baton.blackbox.Event.StatusChanged;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.SwapRequested;
import org.baton.blackbox.Event.SwapReturned;

/** Checks the swaps' callbacks and results, and the survivors' modules. */
final class SwapChecks {
  private final List<History> members;
  private final Sequence sequence;
  private final Violations violations;
  private final Map<String, SwapRecord> outcomes = new HashMap<>();

  SwapChecks(List<History> members, Sequence sequence, Violations violations) {
    this.members = members;
    this.sequence = sequence;
    this.violations = violations;
  }

  void runChecks() {
    members.forEach(this::checkSwaps);
    checkModules();
  }

  private void checkSwaps(History history) {
    String preparingId = null;
    for (Event event : history.select(Event.Callback.class)) {
      if (event instanceof SwapChanged(SwapRecord swap)) {
        if (swap.state() == SwapRecord.State.PREPARING) {
          violations.require(
              preparingId == null, Check.SWAPS_SERIALIZED, history, swap, "overlaps", preparingId);
          preparingId = swap.id();
        } else {
          preparingId = swap.id().equals(preparingId) ? null : preparingId;
          checkOutcome(history, swap);
          violations.require(
              swap.state() != SwapRecord.State.ROLLED_BACK, Check.NO_FALSE_ROLLBACK, history, swap);
        }
      }
    }
    Set<String> mustNotComplete =
        history.select(SwapRequested.class).stream()
            .filter(request -> !request.mayComplete())
            .map(SwapRequested::id)
            .collect(Collectors.toSet());
    for (SwapReturned result : history.select(SwapReturned.class)) {
      SwapRecord swap = result.swap();
      checkOutcome(history, swap);
      violations.require(
          swap.state() != SwapRecord.State.COMPLETED || !mustNotComplete.contains(swap.id()),
          Check.SWAP_OUTCOME,
          history,
          swap,
          "was a dry run, or invalid");
    }
  }

  private void checkOutcome(History history, SwapRecord swap) {
    SwapRecord expected = outcomes.computeIfAbsent(swap.id(), _ -> swap);
    violations.require(
        swap.equals(expected), Check.SWAP_OUTCOME, history, swap, "differs from", expected);
  }

  /** Every generation and survivor must run the modules that the swap events last installed. */
  private void checkModules() {
    Map<ModuleKind, ModuleSpec> expected = new EnumMap<>(ModuleKind.class);
    for (Event.Callback callback : sequence.getCallbacks()) {
      if (callback instanceof SwapChanged(SwapRecord swap)
          && (swap.state() == SwapRecord.State.COMPLETED
              || swap.state() == SwapRecord.State.ROLLED_BACK)) {
        swap.modules().forEach(module -> expected.put(module.kind(), module));
      } else if (callback instanceof Restarted event) {
        checkFirstModules(event.restart().generation(), expected.values());
      }
    }
    for (History history : members) {
      for (Finished finished : history.select(Finished.class)) {
        finished.modules().forEach(module -> expected.putIfAbsent(module.kind(), module));
        violations.require(
            Set.copyOf(finished.modules()).equals(Set.copyOf(expected.values())),
            Check.SAME_MODULES,
            history,
            finished,
            "instead of",
            expected.values());
      }
    }
  }

  /** A client records its status before it requests a swap, so one status precedes all swaps. */
  private void checkFirstModules(long generation, Collection<ModuleSpec> expected) {
    Set<List<ModuleSpec>> observed =
        members.stream()
            .flatMap(history -> history.select(StatusChanged.class).stream())
            .filter(status -> status.generation() == generation)
            .map(StatusChanged::modules)
            .collect(Collectors.toSet());
    violations.require(
        observed.isEmpty() || observed.stream().anyMatch(modules -> modules.containsAll(expected)),
        Check.SAME_MODULES,
        new History("generation " + generation, List.of()),
        observed,
        "instead of",
        expected);
  }
}
