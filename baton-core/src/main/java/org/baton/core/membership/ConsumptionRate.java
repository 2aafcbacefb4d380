package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Estimates from its reports how many messages a member's application can consume in a second. */
final class ConsumptionRate {
  private static final long MIN_SPAN_NANOS = MILLISECONDS.toNanos(250);

  /** A longer time between two reports was a pause, which says nothing about the rate. */
  private static final long MAX_SPAN_NANOS = MILLISECONDS.toNanos(900);

  private static final long EXPIRY_NANOS = SECONDS.toNanos(10);

  private boolean wasBacklogged;
  private long spanStartNanos;
  private long spanStartIndex;
  private double messagesPerNano;
  private long expiryNanos = Long.MIN_VALUE;

  /** Only a {@code backlogged} application shows its capacity. An idle one shows a lower bound. */
  void recordReport(long consumedIndex, boolean backlogged, long reportNanos) {
    long spanNanos = reportNanos - spanStartNanos;
    if (spanNanos < MIN_SPAN_NANOS) {
      return;
    }
    double sample = (double) (consumedIndex - spanStartIndex) / spanNanos;
    if (wasBacklogged && backlogged && spanNanos <= MAX_SPAN_NANOS && sample > 0) {
      messagesPerNano = isKnown(reportNanos) ? (messagesPerNano + sample) / 2 : sample;
      expiryNanos = reportNanos + EXPIRY_NANOS;
    } else {
      messagesPerNano = Math.max(messagesPerNano, sample);
    }
    wasBacklogged = backlogged;
    spanStartNanos = reportNanos;
    spanStartIndex = consumedIndex;
  }

  /** Tells whether the application has lately run at its capacity. */
  boolean isKnown(long nowNanos) {
    return nowNanos < expiryNanos;
  }

  long getMessageCount(long durationNanos) {
    return (long) (messagesPerNano * durationNanos);
  }
}
