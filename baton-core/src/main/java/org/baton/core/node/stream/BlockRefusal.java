package org.baton.core.node.stream;

import org.baton.core.timing.TimingConfig;

/**
 * Measures how long repeated attempts to add blocks to the node's log have failed, which decides
 * the remedy. No remedy needs a vote, a durable point or a stopped member. See model/space.pml.
 */
final class BlockRefusal {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private boolean isOngoing;
  private boolean isReported;
  private long attemptNanos;

  /** Omits the time in which the host did not run, because its members freed nothing then. */
  private long durationNanos;

  void recordFailure(long nowNanos) {
    durationNanos +=
        isOngoing ? Math.min(nowNanos - attemptNanos, TIMING.getHeartbeatIntervalNanos()) : 0;
    attemptNanos = nowNanos;
    isOngoing = true;
  }

  void reset() {
    isOngoing = false;
    isReported = false;
    durationNanos = 0;
  }

  /** The log has overrun its members, so only the node's own executed slots are left to give up. */
  boolean isReleaseDue() {
    return durationNanos >= TIMING.getStallTimeoutNanos();
  }

  /** The running members have given up their pins, so stopped ones have the missing space. */
  boolean isExtensionDue() {
    return durationNanos >= TIMING.getGracePeriodNanos();
  }

  /** Returns true once for a refusal that lasts for a second. */
  boolean pollReport() {
    boolean isDue = !isReported && durationNanos >= TIMING.toleratedPauseNanos();
    isReported |= isDue;
    return isDue;
  }
}
