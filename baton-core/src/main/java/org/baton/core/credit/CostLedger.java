package org.baton.core.credit;

import java.util.ArrayDeque;

/** The cost of ordered messages that the pace has not passed. Windows and credits count cost. */
public final class CostLedger {
  /** Links and disks work per byte, but applications work per message. */
  private static final int COST_PER_MESSAGE = 256;

  /** The messages after {@code startIndex} up to {@code lastIndex}. */
  private static final class Entry {
    final long addedTime;
    long startIndex;
    long lastIndex;
    long cost;

    Entry(long startIndex, long addedTime) {
      this.startIndex = startIndex;
      this.addedTime = addedTime;
    }

    /** The range is empty if the group has dropped all its runs. */
    boolean isReachedBy(long paceIndex) {
      return startIndex < paceIndex || lastIndex <= paceIndex;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long totalCost;

  CostLedger() {}

  public static long computeCost(long messageCount, long byteCount) {
    return messageCount * COST_PER_MESSAGE + byteCount;
  }

  /** Spreads {@code cost} evenly over the indexes from {@code firstIndex} to {@code lastIndex}. */
  void addRange(long firstIndex, long lastIndex, long cost, long time) {
    entries.add(new Entry(firstIndex - 1, time));
    extendLastRange(lastIndex, cost);
  }

  void extendLastRange(long lastIndex, long cost) {
    Entry entry = entries.getLast();
    entry.lastIndex = lastIndex;
    entry.cost += cost;
    totalCost += cost;
  }

  /** Removes the cost up to {@code paceIndex}, and returns it. */
  long releaseUpTo(long paceIndex) {
    long previousCost = totalCost;
    while (!entries.isEmpty() && entries.getFirst().isReachedBy(paceIndex)) {
      Entry entry = entries.getFirst();
      totalCost -= entry.cost;
      if (entry.lastIndex > paceIndex) {
        entry.cost =
            entry.cost * (entry.lastIndex - paceIndex) / (entry.lastIndex - entry.startIndex);
        entry.startIndex = paceIndex;
        totalCost += entry.cost;
      } else {
        entries.removeFirst();
      }
    }
    return previousCost - totalCost;
  }

  long getTotalCost() {
    return totalCost;
  }

  /** Returns the age of the oldest range, in the unit of {@code time}, or 0. */
  long getAge(long time) {
    return entries.isEmpty() ? 0 : time - entries.getFirst().addedTime;
  }
}
