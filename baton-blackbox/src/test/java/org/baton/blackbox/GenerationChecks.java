package org.baton.blackbox;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.SwapRequested;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.ViewChanged;

/** Compares the views and swaps of the members of one generation. */
final class GenerationChecks {
  private final List<History> members;
  private final Violations violations;

  /** Every view and swap event of the generation, with the index that it follows. */
  private final Map<Event, Long> indexes = new HashMap<>();

  private final Map<Event, Event> successors = new HashMap<>();
  private final Map<Long, View> views = new HashMap<>();
  private final Map<String, SwapRecord> outcomes = new HashMap<>();

  GenerationChecks(List<History> members, Violations violations) {
    this.members = members;
    this.violations = violations;
  }

  void runChecks() {
    members.forEach(this::mergeEvents);
    members.forEach(this::checkNoneSkipped);
    members.forEach(this::checkSwaps);
    checkModules();
  }

  private void mergeEvents(History history) {
    Event previous = null;
    for (Event event : history.listLiveCallbacks()) {
      if (event instanceof ViewChanged(View view)) {
        indexes.put(event, view.index());
        View expected = views.computeIfAbsent(view.id(), _ -> view);
        violations.require(
            view.equals(expected), Check.SAME_EVENTS, history, view, "differs from", expected);
      } else if (event instanceof SwapChanged(SwapRecord swap)) {
        indexes.put(event, swap.index());
      } else {
        continue;
      }
      if (previous != null) {
        Event expected = successors.computeIfAbsent(previous, _ -> event);
        violations.require(
            event.equals(expected), Check.SAME_EVENTS, history, event, "instead of", expected);
      }
      previous = event;
    }
  }

  private void checkNoneSkipped(History history) {
    List<Event.Callback> callbacks = history.listLiveCallbacks();
    var range =
        callbacks.stream()
            .flatMapToLong(
                e -> e instanceof Delivered d ? LongStream.of(d.index()) : LongStream.empty())
            .summaryStatistics();
    Set<Event> seen =
        callbacks.stream().filter(e -> !(e instanceof Delivered)).collect(Collectors.toSet());
    indexes.forEach(
        (event, index) ->
            violations.require(
                index < range.getMin() || index >= range.getMax() || seen.contains(event),
                Check.SAME_EVENTS,
                history,
                event,
                "is missing"));
  }

  private void checkSwaps(History history) {
    String preparingId = null;
    for (Event event : history.listLiveCallbacks()) {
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

  /** Every survivor must run the modules that the swap events last installed. */
  private void checkModules() {
    Map<ModuleKind, ModuleSpec> expected = new EnumMap<>(ModuleKind.class);
    orderEvents().stream()
        .flatMap(e -> e instanceof SwapChanged(SwapRecord swap) ? Stream.of(swap) : Stream.empty())
        .filter(
            s ->
                s.state() == SwapRecord.State.COMPLETED
                    || s.state() == SwapRecord.State.ROLLED_BACK)
        .forEach(swap -> swap.modules().forEach(module -> expected.put(module.kind(), module)));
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

  /** Sorts by index. Of the events at one index, those with more successors come first. */
  private List<Event> orderEvents() {
    Comparator<Event> byIndex = Comparator.comparing(indexes::get);
    return indexes.keySet().stream()
        .sorted(byIndex.thenComparingLong(event -> -countSuccessors(event)))
        .toList();
  }

  private long countSuccessors(Event event) {
    return Stream.iterate(event, Objects::nonNull, successors::get).limit(indexes.size()).count();
  }
}
