package org.baton.core.member.join;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.baton.core.timing.TimingConfig;

/**
 * The timing of members that look for a group. The interval grows with their number, so the rate of
 * requests at a member that all of them ask does not.
 *
 * @param intervalNanos the time after which an answered request is repeated unchanged
 * @param expiryNanos the time for which an answer counts
 */
public record PollTiming(long intervalNanos, long expiryNanos) {
  private static final long MIN_INTERVAL_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  private static final long INTERVAL_NANOS_PER_MEMBER = MILLISECONDS.toNanos(5);

  /** Only one in this many requests is then queued at a saturated destination. */
  private static final int RESPONSE_TIME_FACTOR = 8;

  /**
   * Returns 100 ms and 2.5 s for up to 20 members, and 2 s and 8.2 s for 400. Each failed attempt
   * to restart adds that once more, because a slow member looks like a crashed one.
   */
  public static PollTiming compute(int memberCount, long failedAttemptCount) {
    long factor = 1 + failedAttemptCount;
    long intervalNanos =
        Math.max(MIN_INTERVAL_NANOS, factor * memberCount * INTERVAL_NANOS_PER_MEMBER);
    long expiryNanos =
        factor * TimingConfig.DEFAULT.getReportExpiryNanos()
            + 3 * (intervalNanos - MIN_INTERVAL_NANOS);
    return new PollTiming(intervalNanos, expiryNanos);
  }

  /** Returns the interval for a destination that took {@code responseNanos} to answer. */
  long getRepetitionNanos(long responseNanos) {
    return Math.max(intervalNanos, Math.min(RESPONSE_TIME_FACTOR * responseNanos, expiryNanos / 3));
  }

  /** Returns the time after which the last of {@code unansweredCount} requests counts as lost. */
  long getRetryNanos(int unansweredCount) {
    return Math.min(intervalNanos << Math.min(unansweredCount, 10), expiryNanos / 3);
  }
}
