package org.baton.core.member.delivery;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.core.state.GroupState;
import org.baton.core.state.SwapHistory;
import org.jspecify.annotations.Nullable;

/** The modules, swap outcomes, departures and settings that no crash can undo. Thread-safe. */
final class FinalState {
  private SwapHistory executedHistory = SwapHistory.EMPTY;
  private @Nullable SwapHistory durableHistory;
  private List<ModuleSpec> admissionModules = List.of();
  private boolean hasLaterState;
  private volatile @Nullable GroupState durableState;
  private volatile List<ModuleSpec> modules = List.of();
  private volatile List<SwapRecord> swaps = List.of();
  private volatile List<Departure> departures = List.of();

  synchronized void setExecutedState(GroupState state) {
    if (admissionModules.isEmpty()) {
      admissionModules = state.deployment().getModules();
    }
    if (!state.deployment().history().equals(executedHistory)) {
      executedHistory = state.deployment().history();
      updateSwaps();
    }
  }

  /**
   * Follows the replay after a checkpoint until a later state is durable, which in a restart it is
   * not before the first view. Up to the replay's first state, the modules are the inherited ones.
   */
  synchronized void setReplayedState(Optional<GroupState> state) {
    if (!hasLaterState) {
      state.ifPresent(this::applyState);
      modules = modules.isEmpty() ? admissionModules : modules;
    }
  }

  synchronized void setDurableState(GroupState state) {
    hasLaterState = true;
    applyState(state);
  }

  private void applyState(GroupState state) {
    durableState = state;
    modules = state.deployment().getModules();

    departures = state.membership().departures();
    durableHistory = state.deployment().history();
    updateSwaps();
  }

  List<ModuleSpec> getModules() {
    return modules;
  }

  /** A swap that has started is listed as preparing until its outcome is durable. */
  List<SwapRecord> getSwaps() {
    return swaps;
  }

  List<Departure> getDepartures() {
    return departures;
  }

  Optional<GroupState> findDurableState() {
    return Optional.ofNullable(durableState);
  }

  private void updateSwaps() {
    if (durableHistory == null) {
      return;
    }
    List<SwapRecord> durableSwaps = durableHistory.listRecords();
    Set<String> durableIds = durableSwaps.stream().map(SwapRecord::id).collect(Collectors.toSet());
    Stream<SwapRecord> startedSwaps =
        executedHistory.listRecords().stream()
            .filter(swap -> !durableIds.contains(swap.id()) && isStartedRequest(swap))
            .map(FinalState::removeOutcome);
    swaps = Stream.concat(durableSwaps.stream(), startedSwaps).toList();
  }

  private static boolean isStartedRequest(SwapRecord swap) {
    return swap.state() != SwapRecord.State.REJECTED
        && swap.state() != SwapRecord.State.ROLLED_BACK;
  }

  private static SwapRecord removeOutcome(SwapRecord swap) {
    return new SwapRecord(
        swap.id(), swap.requester(), swap.modules(), SwapRecord.State.PREPARING, swap.index(), "");
  }
}
