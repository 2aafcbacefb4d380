package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells whether one stage of a member keeps falling behind the slots that it is given. */
final class BacklogGauge {

  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** More than a garbage collection or a snapshot causes. */
  private static final int MAX_LATE_SLOTS_PER_WINDOW = 10;

  /** Long, because the demotion itself ends the backlog. */
  private static final long MIN_DEMOTION_NANOS = SECONDS.toNanos(120);

  /** A late member executes its own demotion late too. */
  private static final long DEMOTION_DELAY_NANOS = SECONDS.toNanos(4);

  private final long maxBacklogNanos;
  private long demotionEndNanos = Long.MIN_VALUE;
  private long lastLateNanos = Long.MIN_VALUE / 2;
  private long probeSlot;
  private long probeNanos;
  private long windowStartNanos;
  private int lateSlotCount;
  private int lateWindowCount;

  BacklogGauge(long maxBacklogMillis) {
    this.maxBacklogNanos = MILLISECONDS.toNanos(maxBacklogMillis);
  }

  boolean isOverloaded(long nowNanos) {
    return isLate() || nowNanos < demotionEndNanos;
  }

  /** Keeps this member demoted for a while, if its backlog was the cause. */
  void recordDemotion(long nowNanos) {
    if (nowNanos - lastLateNanos < DEMOTION_DELAY_NANOS) {
      demotionEndNanos = nowNanos + MIN_DEMOTION_NANOS;
    }
  }

  /** Follows one slot at a time until it is complete. */
  void update(long availableSlot, long completedSlot, long nowNanos) {
    if (completedSlot >= probeSlot) {
      probeSlot = availableSlot;
      probeNanos = nowNanos;
    } else if (nowNanos - probeNanos > maxBacklogNanos) {
      lateSlotCount++;
    }
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      lateWindowCount = lateSlotCount > MAX_LATE_SLOTS_PER_WINDOW ? lateWindowCount + 1 : 0;
      lateSlotCount = 0;
      windowStartNanos = nowNanos;
      lastLateNanos = isLate() ? nowNanos : lastLateNanos;
    }
  }

  /** One late window may be the catch-up after a pause. */
  private boolean isLate() {
    return lateWindowCount >= 2;
  }
}
