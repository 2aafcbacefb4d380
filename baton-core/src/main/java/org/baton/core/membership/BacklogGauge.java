package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells whether the application keeps falling behind the executed slots. On a machine that is short
 * of CPU, the delivery thread is the first to show it.
 */
final class BacklogGauge {
  private static final long MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(25);
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** More than a garbage collection or a snapshot causes. */
  private static final int MAX_LATE_SLOTS_PER_WINDOW = 10;

  /** Long, because the demotion itself ends the backlog. */
  private static final long MIN_DEMOTION_NANOS = SECONDS.toNanos(120);

  private long demotionEndNanos = Long.MIN_VALUE;
  private long probeSlot;
  private long probeNanos;
  private long windowStartNanos;
  private int lateSlotCount;
  private int lateWindowCount;

  boolean isOverloaded(long nowNanos) {
    return isLate() || nowNanos < demotionEndNanos;
  }

  /** Keeps this member demoted for a while, if its backlog was the cause. */
  void recordDemotion(long nowNanos) {
    if (isLate()) {
      demotionEndNanos = nowNanos + MIN_DEMOTION_NANOS;
    }
  }

  /** Follows one slot at a time until the application has consumed it. */
  void update(long executedSlot, long consumedSlot, long nowNanos) {
    if (consumedSlot >= probeSlot) {
      probeSlot = executedSlot;
      probeNanos = nowNanos;
    } else if (nowNanos - probeNanos > MAX_BACKLOG_NANOS) {
      lateSlotCount++;
    }
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      lateWindowCount = lateSlotCount > MAX_LATE_SLOTS_PER_WINDOW ? lateWindowCount + 1 : 0;
      lateSlotCount = 0;
      windowStartNanos = nowNanos;
    }
  }

  /** One late window may be the catch-up after a pause. */
  private boolean isLate() {
    return lateWindowCount >= 2;
  }
}
