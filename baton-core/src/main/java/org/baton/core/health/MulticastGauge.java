package org.baton.core.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.core.block.Lanes;

/** Tells whether the multicast module has lately delivered most of this member's blocks. */
final class MulticastGauge {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);
  private static final int MIN_BLOCK_COUNT = 3;
  private static final double MIN_PUSHED_FRACTION = 0.6;

  private long windowStartNanos;
  private long receivedCount;
  private long pushedCount;
  private boolean failing;

  boolean isFailing() {
    return failing;
  }

  /** A window stays open until it has enough blocks to judge by. */
  void update(Lanes.Statistics statistics, long nowNanos) {
    long received = statistics.receivedCount() - receivedCount;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS && received >= MIN_BLOCK_COUNT) {
      boolean mostlyRepaired =
          statistics.pushedCount() - pushedCount < MIN_PUSHED_FRACTION * received;
      reset(statistics, nowNanos);
      failing = mostlyRepaired;
    } else if (nowNanos - windowStartNanos >= 2 * WINDOW_NANOS) {
      failing = false;
    }
  }

  void reset(Lanes.Statistics statistics, long nowNanos) {
    windowStartNanos = nowNanos;
    receivedCount = statistics.receivedCount();
    pushedCount = statistics.pushedCount();
    failing = false;
  }
}
