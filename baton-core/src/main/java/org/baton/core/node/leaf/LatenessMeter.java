package org.baton.core.node.leaf;

import org.baton.core.timing.TimingConfig;

/** A leaky bucket of the time for which a node was late. It ignores a single short pause. */
public final class LatenessMeter {
  /** A node that is late for less than one part in this many never fills the bucket. */
  private static final int LEAK_DIVISOR = 5;

  private static final long THRESHOLD_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private long levelNanos;
  private long updateNanos;

  /** The node was late for the last {@code durationNanos}. Overlapping periods count once. */
  public void recordLateness(long durationNanos, long nowNanos) {
    long addedNanos = Math.min(durationNanos, nowNanos - updateNanos);
    levelNanos = Math.min(getLevelNanos(nowNanos) + addedNanos, 2 * THRESHOLD_NANOS);
    updateNanos = nowNanos;
  }

  public boolean isSlow(long nowNanos) {
    return getLevelNanos(nowNanos) > THRESHOLD_NANOS;
  }

  private long getLevelNanos(long nowNanos) {
    return Math.max(levelNanos - (nowNanos - updateNanos) / LEAK_DIVISOR, 0);
  }
}
