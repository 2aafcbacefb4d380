package org.baton.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** A half-open span of time. An unfinished span ends at {@link #NEVER}. */
public record TimeSpan(long startNanos, long endNanos) {
  /** Later than every time of a run, yet safe to add durations to. */
  public static final long NEVER = Long.MAX_VALUE / 2;

  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  public boolean contains(long timeNanos) {
    return startNanos <= timeNanos && timeNanos < endNanos;
  }

  public boolean overlaps(TimeSpan other) {
    return startNanos < other.endNanos && other.startNanos < endNanos;
  }

  public boolean overlapsAny(Collection<TimeSpan> others) {
    return others.stream().anyMatch(this::overlaps);
  }

  public long getDurationNanos() {
    return endNanos - startNanos;
  }

  public TimeSpan extend(long beforeNanos, long afterNanos) {
    return new TimeSpan(startNanos - beforeNanos, endNanos + afterNanos);
  }

  public static boolean anyContains(List<TimeSpan> spans, long timeNanos) {
    for (int i = 0; i < spans.size(); i++) {
      if (spans.get(i).contains(timeNanos)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the union of {@code spans} in time order, with gaps up to {@code maxGapNanos} closed.
   */
  public static List<TimeSpan> merge(Collection<TimeSpan> spans, long maxGapNanos) {
    List<TimeSpan> merged = new ArrayList<>();
    for (TimeSpan span :
        spans.stream().sorted(Comparator.comparingLong(TimeSpan::startNanos)).toList()) {
      if (merged.isEmpty() || span.startNanos > merged.getLast().endNanos + maxGapNanos) {
        merged.add(span);
      } else {
        TimeSpan last = merged.removeLast();
        merged.add(new TimeSpan(last.startNanos, Math.max(last.endNanos, span.endNanos)));
      }
    }
    return merged;
  }
}
