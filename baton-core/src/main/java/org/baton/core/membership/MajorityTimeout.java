package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides whether a majority has run recently enough for this member to take new sends. All times
 * are the platform's, so that the bound on refusing sends holds for a starved member too.
 *
 * <p>Decisions that follow a long gap may have waited in a socket, and their voters may have
 * stopped since. They count only once a later one follows.
 */
final class MajorityTimeout {
  /** A slot needs a majority, and the leader proposes one every 100 ms. */
  static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(3500);

  private static final long MAX_TRUSTED_GAP_NANOS = MILLISECONDS.toNanos(1200);
  private static final long MIN_CONFIRMATION_NANOS = MILLISECONDS.toNanos(80);

  private long confirmedNanos;
  private long unconfirmedNanos;

  MajorityTimeout(long startNanos) {
    confirmedNanos = startNanos;
    unconfirmedNanos = startNanos;
  }

  /** A decision suggests that a majority was running at {@code timeNanos}. */
  void recordMajority(long timeNanos) {
    boolean isPending =
        unconfirmedNanos != confirmedNanos && timeNanos - unconfirmedNanos < TIMEOUT_NANOS;
    if (timeNanos - confirmedNanos <= MAX_TRUSTED_GAP_NANOS
        || (isPending && timeNanos - unconfirmedNanos >= MIN_CONFIRMATION_NANOS)) {
      confirmedNanos = timeNanos;
      unconfirmedNanos = timeNanos;
    } else if (!isPending) {
      unconfirmedNanos = timeNanos;
    }
  }

  /** Returns a value of at most 0 once the timeout has expired. */
  long getRemainingNanos(long nowNanos) {
    return confirmedNanos + TIMEOUT_NANOS - nowNanos;
  }
}
