package org.baton.core.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The part of an application's lag that {@code takeSnapshot} explains, and for which the group
 * neither waits nor evicts. It grows during that callback, and then shrinks. Thread-safe.
 */
public final class SnapshotDelay {
  /** A callback that takes longer is assumed to hang. */
  public static final long MAX_NANOS = SECONDS.toNanos(60);

  /** The application has this many times the callback's duration to catch up. */
  private static final int CATCH_UP_FACTOR = 4;

  private final LongSupplier clock;
  private boolean takingSnapshot;
  private long changeNanos;
  private long delayAtChangeNanos;

  public SnapshotDelay(LongSupplier clock) {
    this.clock = clock;
    changeNanos = clock.getAsLong();
  }

  public synchronized void setTakingSnapshot(boolean value) {
    if (value != takingSnapshot) {
      delayAtChangeNanos = getNanos();
      changeNanos = clock.getAsLong();
      takingSnapshot = value;
    }
  }

  public synchronized long getNanos() {
    long elapsedNanos = clock.getAsLong() - changeNanos;
    long growthNanos = takingSnapshot ? elapsedNanos : -elapsedNanos / CATCH_UP_FACTOR;
    return Math.clamp(delayAtChangeNanos + growthNanos, 0, MAX_NANOS);
  }
}
