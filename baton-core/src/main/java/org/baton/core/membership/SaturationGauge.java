package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Measures the highest rate that the group reaches while it cannot send all that is offered. */
final class SaturationGauge {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private long windowStartNanos;
  private long windowStartIndex;
  private boolean wasSaturated;
  private boolean saturated;
  private double peakMessagesPerNano;

  void update(long consumedIndex, boolean sendsAreQueued, long nowNanos) {
    saturated |= sendsAreQueued;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double sample = (double) (consumedIndex - windowStartIndex) / (nowNanos - windowStartNanos);
      peakMessagesPerNano = wasSaturated && saturated ? Math.max(peakMessagesPerNano, sample) : 0;
      wasSaturated = saturated;
      saturated = false;
      windowStartNanos = nowNanos;
      windowStartIndex = consumedIndex;
    }
  }

  boolean isSaturated() {
    return peakMessagesPerNano > 0;
  }

  long getMessageCount(long durationNanos) {
    return (long) (peakMessagesPerNano * durationNanos);
  }
}
