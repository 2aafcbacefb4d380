package org.baton.core.timing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Derives the protocol's timeouts from two guarantees and one measurement. The values in the
 * comments are those of {@link #DEFAULT}.
 *
 * @param toleratedPauseNanos a pause of this length never evicts
 * @param removalDeadlineNanos a crashed member leaves the view within this time, and a member
 *     without a majority refuses sends within it
 * @param roundTripNanos the time in which a majority answers a message, queues included
 */
public record TimingConfig(
    long toleratedPauseNanos, long removalDeadlineNanos, long roundTripNanos) {
  /** The documented guarantees, before any round trip is measured. */
  public static final TimingConfig DEFAULT =
      new TimingConfig(SECONDS.toNanos(1), SECONDS.toNanos(5), 0);

  public TimingConfig(long toleratedPauseNanos, long removalDeadlineNanos, long roundTripNanos) {
    this.toleratedPauseNanos = toleratedPauseNanos;
    this.removalDeadlineNanos = removalDeadlineNanos;
    this.roundTripNanos = roundTripNanos;
    checkRelation(getHeartbeatIntervalNanos() > 0, "the heartbeat interval must be positive");
    checkRelation(roundTripNanos >= 0, "roundTripNanos must not be negative");
    checkRelation(
        getMajorityLeaseNanos() > 2 * getMaxHealthySilenceNanos(),
        "the majority lease must outlast a pause of its grantor and one of its holder");
  }

  public TimingConfig withRoundTrip(long newRoundTripNanos) {
    return new TimingConfig(toleratedPauseNanos, removalDeadlineNanos, newRoundTripNanos);
  }

  /** Returns the period of heartbeats, checkpoints and repeated commands: 100 ms. */
  public long getHeartbeatIntervalNanos() {
    return toleratedPauseNanos / 10;
  }

  /** Returns the period in which a coordinator checks its timeouts: 20 ms. */
  public long getTickIntervalNanos() {
    return getHeartbeatIntervalNanos() / 5;
  }

  /** Returns the time until the next tick, which all periodic tasks share to save wake-ups. */
  public long getNanosUntilTick(long nowNanos) {
    return getTickIntervalNanos() - nowNanos % getTickIntervalNanos();
  }

  /** Returns how long an event may wait to be handled together with later ones: 2 ms. */
  public long getBatchDelayNanos() {
    return getTickIntervalNanos() / 10;
  }

  /** Returns the time after which a response is overdue: 40 ms plus four round trips, up to 1 s. */
  public long getResponseTimeoutNanos() {
    return Math.min(2 * getTickIntervalNanos() + 4 * roundTripNanos, toleratedPauseNanos);
  }

  /** Returns the time after which a periodic event has been missed twice: 240 ms or more. */
  public long getStallTimeoutNanos() {
    return 2 * getHeartbeatIntervalNanos() + getResponseTimeoutNanos();
  }

  /**
   * Returns the time after which a periodic response is overdue. The round trip without queues,
   * {@code minRoundTripNanos}, does not vary, so it counts once: for a retransmission.
   */
  public long getGapTimeoutNanos(long minRoundTripNanos) {
    long queueNanos = Math.max(roundTripNanos - minRoundTripNanos, 0);
    return Math.min(
        getResponseTimeoutNanos(),
        minRoundTripNanos + withRoundTrip(queueNanos).getStallTimeoutNanos());
  }

  /** Returns the time for a new connection, or for a busy process to be scheduled: 500 ms. */
  public long getGracePeriodNanos() {
    return toleratedPauseNanos / 2;
  }

  /** Returns the stall after which even a responsive leader's round ends: 720 ms or more. */
  public long getRecoveryTimeoutNanos() {
    return 3 * getStallTimeoutNanos();
  }

  /** Returns the longest silence that a tolerated pause explains: 1.5 s. */
  public long getMaxHealthySilenceNanos() {
    return toleratedPauseNanos + getGracePeriodNanos();
  }

  /** Returns how long a symptom must last before it counts as a fault: 2 s. */
  public long getPersistentFaultNanos() {
    return getMaxHealthySilenceNanos() + getGracePeriodNanos();
  }

  /** Returns how long the last report of a member that is not in the view counts: 2.5 s. */
  public long getReportExpiryNanos() {
    return removalDeadlineNanos / 2;
  }

  /** Returns how long a member takes sends after a majority was last reachable: 3.5 s. */
  public long getMajorityLeaseNanos() {
    return removalDeadlineNanos - getMaxHealthySilenceNanos();
  }

  /** Returns how long a node must be healthy before it gets its roles back: 3 s. */
  public long getProbationNanos() {
    return 2 * getMaxHealthySilenceNanos();
  }

  /** Returns how long a running member may make no progress at all: 10 s. */
  public long getProgressTimeoutNanos() {
    return 2 * removalDeadlineNanos;
  }

  private void checkRelation(boolean holds, String requirement) {
    if (!holds) {
      throw new IllegalArgumentException(requirement + ": " + this);
    }
  }
}
