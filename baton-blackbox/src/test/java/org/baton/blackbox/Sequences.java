package org.baton.blackbox;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Restarted;
import org.baton.blackbox.Event.Restored;

/**
 * Reconstructs the message sequence of each generation, and checks the deliveries and snapshots
 * against it. A generation inherits the previous one's sequence up to its recovered index.
 */
final class Sequences {
  private final NavigableMap<Long, NavigableMap<Long, Delivered>> generations = new TreeMap<>();
  private final Violations violations;

  Sequences(List<History> histories, Violations violations) {
    this.violations = violations;
    generations.put(1L, new TreeMap<>());
    Map<Long, List<History>> byGeneration =
        histories.stream()
            .collect(
                Collectors.groupingBy(History::getGeneration, TreeMap::new, Collectors.toList()));
    byGeneration.forEach(
        (generation, members) -> {
          if (generation > 0) {
            addGeneration(generation, members);
          }
        });
    for (History history : byGeneration.getOrDefault(0L, List.of())) {
      List<Delivered> deliveries = history.select(Delivered.class);
      violations.require(
          generations.values().stream()
              .anyMatch(
                  s -> deliveries.stream().allMatch(d -> s.getOrDefault(d.index(), d).equals(d))),
          Check.SAME_ORDER,
          history,
          "the deliveries match no generation");
    }
    checkSnapshots(histories);
  }

  /** Returns the deliveries by index, for each generation. */
  NavigableMap<Long, NavigableMap<Long, Delivered>> getGenerations() {
    return generations;
  }

  private void addGeneration(long generation, List<History> members) {
    Optional<Restarted> restart = members.getFirst().findFirst(Restarted.class);
    restart.ifPresent(
        event ->
            generations.put(
                generation,
                new TreeMap<>(
                    generations
                        .lastEntry()
                        .getValue()
                        .headMap(event.restart().recoveredIndex(), true))));
    Map<Long, Delivered> sequence = generations.get(generation);
    for (History history : members) {
      List<Restarted> restarts = history.select(Restarted.class);
      violations.require(
          restarts.equals(restart.stream().toList()),
          Check.SAME_RESTART,
          history,
          restarts,
          "differs from",
          restart);
      for (Delivered delivery : history.select(Delivered.class)) {
        Delivered expected = sequence.computeIfAbsent(delivery.index(), _ -> delivery);
        violations.require(
            expected.equals(delivery),
            Check.SAME_ORDER,
            history,
            delivery,
            "differs from",
            expected);
      }
    }
  }

  private void checkSnapshots(List<History> histories) {
    Map<Long, Set<Restored>> states = new HashMap<>();
    generations.forEach(
        (generation, sequence) -> {
          Set<Restored> prefixes = new HashSet<>(Set.of(new Restored(0, 0)));
          long hash = 0;
          for (Delivered delivery : sequence.values()) {
            hash = ReplicatedState.extendHash(hash, delivery);
            prefixes.add(new Restored(delivery.index(), hash));
          }
          states.put(generation, prefixes);
        });
    for (History history : histories) {
      long generation = history.getGeneration();
      for (Restored restored : history.select(Restored.class)) {
        boolean exact =
            generation == 0
                ? states.values().stream().anyMatch(prefixes -> prefixes.contains(restored))
                : states.get(generation).contains(restored);
        violations.require(
            exact, Check.SNAPSHOT_EXACT, history, restored, "is no prefix of the sequence");
      }
    }
  }
}
