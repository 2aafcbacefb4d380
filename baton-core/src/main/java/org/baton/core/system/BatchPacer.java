package org.baton.core.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces batches by a fraction of the time that they take to be ordered. An idle group sends at
 * once. In a loaded group latency rises, so batches grow and the cost per message falls.
 */
public final class BatchPacer {
  private static final int LATENCY_FRACTION = 4;

  /** A node that executes seconds late measures its lag, which must not delay its sends. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private static final long GROWTH_ALLOWANCE_NANOS = MILLISECONDS.toNanos(2);

  private long latencyNanos;
  private long lastBatchNanos = Long.MIN_VALUE / 2;

  public void recordBatch(long nowNanos) {
    lastBatchNanos = nowNanos;
  }

  /** A sample counts for at most three times the estimate, so one stall barely slows the pace. */
  public void recordLatency(long sampleNanos) {
    latencyNanos +=
        (Math.min(sampleNanos, 3 * latencyNanos + GROWTH_ALLOWANCE_NANOS) - latencyNanos) / 4;
  }

  /** Returns the smoothed time from sending a batch to executing it. */
  public long getLatencyNanos() {
    return latencyNanos;
  }

  /** Returns the time until the next batch is due, or 0. */
  public long getDelayNanos(long nowNanos) {
    long intervalNanos = Math.min(latencyNanos / LATENCY_FRACTION, MAX_INTERVAL_NANOS);
    return Math.max(lastBatchNanos + intervalNanos - nowNanos, 0);
  }
}
