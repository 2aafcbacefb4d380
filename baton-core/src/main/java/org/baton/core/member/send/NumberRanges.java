package org.baton.core.member.send;

import java.util.Map;
import java.util.TreeMap;

/** A set of positive numbers, as ranges. Not thread-safe. */
final class NumberRanges {
  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

  /** Returns {@link Long#MAX_VALUE} if the set is empty. */
  long getFirst() {
    return lastByFirst.isEmpty() ? Long.MAX_VALUE : lastByFirst.firstKey();
  }

  int getRangeCount() {
    return lastByFirst.size();
  }

  boolean contains(long number) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(number);
    return range != null && number <= range.getValue();
  }

  /** The set has no number from {@code first} to {@code last} yet. */
  void addRange(long first, long last) {
    Map.Entry<Long, Long> before = lastByFirst.floorEntry(first);
    lastByFirst.put(
        before != null && before.getValue() == first - 1 ? before.getKey() : first, last);
  }

  void removeUpTo(long number) {
    while (!lastByFirst.isEmpty() && getFirst() <= number) {
      long last = lastByFirst.pollFirstEntry().getValue();
      if (last > number) {
        lastByFirst.put(number + 1, last);
      }
    }
  }

  void removeFirstRange() {
    lastByFirst.pollFirstEntry();
  }

  void removeSecondLastRange() {
    lastByFirst.remove(lastByFirst.lowerKey(lastByFirst.lastKey()));
  }

  void clear() {
    lastByFirst.clear();
  }
}
