package org.baton.core.system;

import java.util.Map;
import java.util.TreeMap;

/**
 * Cumulative counts by name, for {@link MemberStatus#counters}. Confined to the protocol thread.
 */
public final class Counters {
  private final Map<String, Counter> counters = new TreeMap<>();

  /** One count. */
  public static final class Counter {
    private long value;

    private Counter() {}

    public void increment() {
      value++;
    }

    public void add(long amount) {
      value += amount;
    }

    public long get() {
      return value;
    }
  }

  public Counter register(String name) {
    return counters.computeIfAbsent(name, _ -> new Counter());
  }

  public Map<String, Long> toMap() {
    Map<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.value));
    return values;
  }
}
