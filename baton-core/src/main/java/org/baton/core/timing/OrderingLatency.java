package org.baton.core.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The smoothed time from sending a batch to executing it. */
public final class OrderingLatency {
  private static final long GROWTH_ALLOWANCE_NANOS = MILLISECONDS.toNanos(2);

  private long nanos;

  /** A sample counts for at most three times the estimate, so one stall barely changes it. */
  public void recordSample(long sampleNanos) {
    nanos += (Math.min(sampleNanos, 3 * nanos + GROWTH_ALLOWANCE_NANOS) - nanos) / 4;
  }

  public long getNanos() {
    return nanos;
  }
}
