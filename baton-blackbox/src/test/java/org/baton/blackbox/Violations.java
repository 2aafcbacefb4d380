package org.baton.blackbox;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts the violations of each check, and keeps the first few descriptions. */
final class Violations {
  private static final int MAX_DESCRIPTIONS = 4;

  private final Map<Check, Integer> counts = new EnumMap<>(Check.class);
  private final List<String> descriptions = new ArrayList<>();

  /** Adds a violation unless {@code holds}. The description is {@code parts}, concatenated. */
  void require(boolean holds, Check check, History history, Object... parts) {
    if (!holds && counts.merge(check, 1, Integer::sum) <= MAX_DESCRIPTIONS) {
      String detail = Stream.of(parts).map(String::valueOf).collect(Collectors.joining(" "));
      descriptions.add(check + " in " + history.name() + ": " + detail);
    }
  }

  Set<Check> getFailedChecks() {
    return counts.keySet();
  }

  @Override
  public String toString() {
    return counts.isEmpty()
        ? "no violation"
        : "violations: " + counts + "\n" + String.join("\n", descriptions);
  }
}
