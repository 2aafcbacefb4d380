package org.baton.core.member.attachment;

import java.util.concurrent.atomic.AtomicLong;
import org.baton.core.timing.TimingConfig;

/**
 * Lets the node thread notice a stuck protocol thread. The member then counts as paused: it must
 * not remain the delegate, or in the view, only because its node thread runs.
 */
public final class StallDetector {
  private static final long TIMEOUT_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  /** A longer time between two polls was a pause of the whole process. */
  private static final long MAX_POLL_INTERVAL_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private final AtomicLong remainingNanos = new AtomicLong(TIMEOUT_NANOS);
  private long lastPollNanos;

  /** The protocol thread has run, and will run again within {@code sleepNanos}. */
  public void recordTurn(long sleepNanos) {
    remainingNanos.setRelease(sleepNanos + TIMEOUT_NANOS);
  }

  public boolean pollIsStalled(long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - lastPollNanos, 0, MAX_POLL_INTERVAL_NANOS);
    lastPollNanos = nowNanos;
    return remainingNanos.addAndGet(-elapsedNanos) < 0;
  }
}
