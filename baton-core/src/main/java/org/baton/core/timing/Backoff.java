package org.baton.core.timing;

/** The delays between the attempts of one operation. Each is twice the last, up to a maximum. */
public final class Backoff {
  private final long maxDelayNanos;
  private int attemptCount;

  public Backoff(long maxDelayNanos) {
    this.maxDelayNanos = maxDelayNanos;
  }

  /**
   * Returns the delay after the attempt with {@code attemptIndex}, counted from 0. It is never
   * below {@code initialDelayNanos}, which should follow the measured round trip.
   */
  public static long computeDelayNanos(
      long initialDelayNanos, long maxDelayNanos, int attemptIndex) {
    double delayNanos = Math.scalb((double) initialDelayNanos, attemptIndex);
    return Math.max(Math.min((long) delayNanos, maxDelayNanos), initialDelayNanos);
  }

  /** Counts an attempt, and returns the delay until the next one. */
  public long recordAttempt(long initialDelayNanos) {
    return computeDelayNanos(initialDelayNanos, maxDelayNanos, attemptCount++);
  }

  public int getAttemptCount() {
    return attemptCount;
  }

  /** The operation has made progress, so the next delay is the initial one. */
  public void reset() {
    attemptCount = 0;
  }
}
