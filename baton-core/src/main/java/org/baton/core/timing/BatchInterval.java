package org.baton.core.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The least time between two slots. The leader derives it from the cost of a slot, and sends it
 * with each. It spaces the batches of every stage, so that each has about one per slot. Only the
 * protocol thread uses it. See journal/decisions/batching.md.
 */
public final class BatchInterval {
  public static final long MAX_NANOS = MILLISECONDS.toNanos(100);

  private long nanos;

  public long getNanos() {
    return nanos;
  }

  public void setNanos(long value) {
    nanos = Math.clamp(value, 0, MAX_NANOS);
  }
}
