package org.baton.simulator.overload;

import java.util.ArrayDeque;

/** Derives one member's longest delivery gap and its goodput from periodic samples. */
final class ProgressMeter {
  static final int SAMPLE_INTERVAL_MILLIS = 10;
  static final int WINDOW_MILLIS = 2000;
  static final int BACKLOG_AGE_MILLIS = 1000;

  private static final int SAMPLES_PER_WINDOW = WINDOW_MILLIS / SAMPLE_INTERVAL_MILLIS;

  private final ArrayDeque<Long> recentIndexes = new ArrayDeque<>();
  private int gapMillis;
  private int maxGapMillis;
  private int backlogSampleCount;
  private long maxWindowCount;
  private long minBacklogWindowCount = Long.MAX_VALUE;

  /** {@code hasBacklog} tells whether a message has waited over {@link #BACKLOG_AGE_MILLIS}. */
  void recordSample(long deliveredIndex, boolean hasBacklog) {
    boolean isIdle = !recentIndexes.isEmpty() && recentIndexes.getLast() == deliveredIndex;
    gapMillis = isIdle ? gapMillis + SAMPLE_INTERVAL_MILLIS : 0;
    maxGapMillis = Math.max(maxGapMillis, gapMillis);
    backlogSampleCount = hasBacklog ? backlogSampleCount + 1 : 0;
    recentIndexes.add(deliveredIndex);
    if (recentIndexes.size() > SAMPLES_PER_WINDOW) {
      long count = deliveredIndex - recentIndexes.remove();
      maxWindowCount = Math.max(maxWindowCount, count);
      if (backlogSampleCount > SAMPLES_PER_WINDOW) {
        minBacklogWindowCount = Math.min(minBacklogWindowCount, count);
      }
    }
  }

  int getMaxGapMillis() {
    return maxGapMillis;
  }

  /**
   * Divides the lowest rate in a window with a backlog throughout by the highest in any, or is 1.
   */
  double getGoodputFraction() {
    return Math.min(1, (double) minBacklogWindowCount / Math.max(1, maxWindowCount));
  }
}
