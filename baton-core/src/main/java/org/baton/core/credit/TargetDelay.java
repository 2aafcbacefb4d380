package org.baton.core.credit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import org.baton.core.timing.Crowding;

/**
 * The time from a send to its release that the window allows. Goodput collapses if this is below
 * the latency of an unloaded group, and queues grow without bound if it includes their own delay.
 */
public final class TargetDelay {
  public static final long MIN_NANOS = MILLISECONDS.toNanos(140);

  /** To a writer, through the overlay, a vote, a sync report, a flow report and a credit. */
  private static final int ROUND_TRIP_COUNT = 10;

  private final long batchIntervalNanos;
  private long declaredLatencyNanos;
  private long syncNanos;
  private long sampledSlot;
  private long sampleStartNanos;
  private boolean isSampleUnloaded;

  public TargetDelay(Duration batchInterval, Crowding crowding) {
    batchIntervalNanos = Math.max(batchInterval.toNanos(), crowding.getSlotIntervalNanos());
  }

  public void setDeclaredLatency(long latencyNanos) {
    declaredLatencyNanos = latencyNanos;
  }

  /** Measures the time to durability for one slot with messages at a time. */
  public void recordExecuted(long slotIndex, boolean isUnloaded, long nowNanos) {
    if (sampledSlot == 0) {
      sampledSlot = slotIndex;
      sampleStartNanos = nowNanos;
      isSampleUnloaded = isUnloaded;
    }
  }

  /** A loaded sample can only lower the estimate, and one hung sync raises it only a little. */
  public void recordDurable(long slotIndex, long nowNanos) {
    if (sampledSlot != 0 && slotIndex >= sampledSlot) {
      sampledSlot = 0;
      long maxIncreaseNanos = isSampleUnloaded ? MIN_NANOS : 0;
      syncNanos += Math.min(nowNanos - sampleStartNanos - syncNanos, maxIncreaseNanos) / 4;
    }
  }

  public long computeNanos(long roundTripNanos) {
    long protocolNanos = ROUND_TRIP_COUNT * (roundTripNanos + batchIntervalNanos);
    return Math.max(MIN_NANOS, protocolNanos + 2 * (syncNanos + declaredLatencyNanos));
  }
}
