package org.baton.core.node.execution;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.core.timing.OrderingLatency;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a sender's oldest unordered run is overdue. The timeout runs only while slots are
 * executed, because a stalled log has lost nothing. See journal/decisions/separate-machines.md.
 */
final class ResendTimeout {
  private static final long MIN_NANOS = MILLISECONDS.toNanos(35);
  private static final long MIN_NANOS_PER_MEMBER = MICROSECONDS.toNanos(150);
  private static final int LATENCY_FACTOR = 3;
  private static final int MAX_BACKOFF_SHIFT = 3;
  private static final long MAX_NANOS = SECONDS.toNanos(1);

  /** After this long without a slot, connections may have been reset, and their runs lost. */
  private static final long OUTAGE_NANOS = SECONDS.toNanos(2);

  record OldestRun(long lastSequence, long sentNanos) {}

  private final OrderingLatency latency;
  private long minNanos;
  private long lastExecutionNanos;
  private long waitedNanos;
  private long lastLatencyNanos;
  private long lastSentSequence;
  private long lastOutageSequence;
  private long lastResentSequence;
  private int backoffShift;

  ResendTimeout(OrderingLatency latency) {
    this.latency = latency;
  }

  void setMemberCount(int memberCount) {
    minNanos = MIN_NANOS + memberCount * MIN_NANOS_PER_MEMBER;
  }

  void recordSent(long sequence) {
    lastSentSequence = sequence;
  }

  void recordOrdered(long sequence, long latencyNanos) {
    // As in Karn's algorithm, only a run that was sent once ends the backoff.
    if (sequence > lastResentSequence) {
      lastLatencyNanos = latencyNanos;
      backoffShift = 0;
    }
    restart();
  }

  /** Advances the timeout for an executed slot, and tells whether it has expired. */
  boolean recordSlot(@Nullable OldestRun oldest, long nowNanos) {
    long previousNanos = lastExecutionNanos;
    lastExecutionNanos = nowNanos;
    if (oldest == null) {
      return false;
    }
    if (nowNanos - previousNanos > OUTAGE_NANOS) {
      lastOutageSequence = lastSentSequence;
    }
    waitedNanos +=
        Math.min(nowNanos - Math.max(previousNanos, oldest.sentNanos()), getBaseNanos() / 2);
    long maxNanos =
        oldest.lastSequence() <= lastOutageSequence
            ? MAX_NANOS
            : Math.max(MAX_NANOS, latency.getNanos());
    return waitedNanos > Math.min(getBaseNanos() << backoffShift, maxNanos);
  }

  /** Returns the timeout without its backoff. */
  long getBaseNanos() {
    return Math.max(minNanos, LATENCY_FACTOR * Math.max(latency.getNanos(), lastLatencyNanos));
  }

  void backOff() {
    backoffShift = Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
    lastResentSequence = lastSentSequence;
    lastOutageSequence = 0;
  }

  void restart() {
    waitedNanos = 0;
  }
}
