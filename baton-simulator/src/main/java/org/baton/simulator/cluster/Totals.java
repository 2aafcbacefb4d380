package org.baton.simulator.cluster;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts of what runs have exercised, by category and name. */
public final class Totals {
  private final Map<String, Map<String, Long>> categories = new TreeMap<>();

  public void add(String category, String name, long amount) {
    categories
        .computeIfAbsent(category, _ -> new TreeMap<>())
        .merge(name.toLowerCase(Locale.ROOT), amount, Long::sum);
  }

  public void addAll(Totals other) {
    other.categories.forEach(
        (category, counts) -> counts.forEach((name, amount) -> add(category, name, amount)));
  }

  public long get(String category, String name) {
    return categories.getOrDefault(category, Map.of()).getOrDefault(name, 0L);
  }

  /** Returns one line per category. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    categories.forEach(
        (category, counts) ->
            text.append(
                counts.entrySet().stream()
                    .map(count -> count.getKey() + " " + count.getValue())
                    .collect(Collectors.joining(", ", category + ": ", "\n"))));
    return text.toString();
  }
}
