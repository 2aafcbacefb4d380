package org.baton.core.system;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces batches by a fraction of the time that they take to be ordered. An idle group sends at
 * once. In a loaded group latency rises, so batches grow and the cost per message falls.
 */
public final class BatchPacer {
  private static final int LATENCY_FRACTION = 4;
  private static final int SMOOTHING = 8;
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS_PER_MEMBER = MICROSECONDS.toNanos(80);

  private long maxIntervalNanos = MAX_INTERVAL_NANOS;
  private long latencyNanos;
  private long lastBatchNanos = Long.MIN_VALUE / 2;

  public void setMemberCount(int memberCount) {
    maxIntervalNanos = MAX_INTERVAL_NANOS + memberCount * MAX_INTERVAL_NANOS_PER_MEMBER;
  }

  public void recordBatch(long nowNanos) {
    lastBatchNanos = nowNanos;
  }

  public void recordLatency(long sampleNanos) {
    latencyNanos += (sampleNanos - latencyNanos) / SMOOTHING;
  }

  /** Returns the smoothed time from sending a batch to executing it. */
  public long getLatencyNanos() {
    return latencyNanos;
  }

  /** Returns the time until the next batch is due, or 0. */
  public long getDelayNanos(long nowNanos) {
    long intervalNanos = Math.min(latencyNanos / LATENCY_FRACTION, maxIntervalNanos);
    return Math.max(lastBatchNanos + intervalNanos - nowNanos, 0);
  }
}
