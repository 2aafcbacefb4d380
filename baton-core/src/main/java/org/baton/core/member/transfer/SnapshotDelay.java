package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The part of an application's lag that {@code takeSnapshot} explains, and for which the group
 * neither waits nor evicts. It grows during that callback or {@linkplain #setExternalWork external
 * work}, and then shrinks, until the application has caught up. Thread-safe.
 */
public final class SnapshotDelay {
  /** A callback that takes longer is assumed to hang. */
  public static final long MAX_NANOS = SECONDS.toNanos(60);

  /** The application has this many times the callback's duration to catch up. */
  private static final int CATCH_UP_FACTOR = 4;

  private final LongSupplier clock;
  private BooleanSupplier externalWork = () -> false;
  private boolean hasExternalWork;
  private boolean takingSnapshot;
  private long changeNanos;
  private long delayAtChangeNanos;

  public SnapshotDelay(LongSupplier clock) {
    this.clock = clock;
    changeNanos = clock.getAsLong();
  }

  /** {@code isRunning} tells whether snapshots occupy an application outside of its callbacks. */
  public synchronized void setExternalWork(BooleanSupplier isRunning) {
    externalWork = isRunning;
  }

  public synchronized boolean hasExternalWork() {
    return externalWork.getAsBoolean();
  }

  public synchronized void setTakingSnapshot(boolean value) {
    if (value != takingSnapshot) {
      beginInterval();
      takingSnapshot = value;
    }
  }

  /** Called when the application has caught up. */
  public synchronized void reset() {
    delayAtChangeNanos = 0;
  }

  /** Tells whether the running callback has taken {@link #MAX_NANOS}. */
  public synchronized boolean isOverdue() {
    return takingSnapshot && clock.getAsLong() - changeNanos >= MAX_NANOS;
  }

  public synchronized long getNanos() {
    if (!takingSnapshot && hasExternalWork() != hasExternalWork) {
      beginInterval();
      hasExternalWork = !hasExternalWork;
    }
    return computeNanos();
  }

  private void beginInterval() {
    delayAtChangeNanos = computeNanos();
    changeNanos = clock.getAsLong();
  }

  private long computeNanos() {
    long elapsedNanos = clock.getAsLong() - changeNanos;
    if (takingSnapshot) {
      return delayAtChangeNanos + Math.min(elapsedNanos, MAX_NANOS);
    }
    long growthNanos = hasExternalWork ? elapsedNanos : -elapsedNanos / CATCH_UP_FACTOR;
    return Math.max(delayAtChangeNanos + growthNanos, 0);
  }
}
