package org.baton.core.member.attachment;

import org.baton.core.timing.TimingConfig;

/**
 * Lets the node thread notice a stuck protocol thread. The member then counts as paused: it must
 * not remain the delegate, or in the view, only because its node thread runs. The timeout is in
 * {@link RunningTime}, so a thread that is only starved is not stuck.
 */
public final class StallDetector {
  private static final long SUSPICION_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  private static final long TIMEOUT_NANOS =
      TimingConfig.DEFAULT.toleratedPauseNanos() - SUSPICION_NANOS;

  private final RunningTime runningTime = new RunningTime();
  private volatile long dueNanos;

  // Confined to the node thread.
  private long suspectedDueNanos;
  private long suspectedNanos = -1;

  public StallDetector(long nowNanos) {
    dueNanos = nowNanos;
  }

  /** The protocol thread has run, and will have run again at {@code newDueNanos}. */
  public void recordTurn(long newDueNanos) {
    dueNanos = newDueNanos;
  }

  /** Returns the longest time until the next call. */
  public long poll(long nowNanos) {
    long currentDueNanos = dueNanos;
    if (nowNanos - currentDueNanos < SUSPICION_NANOS) {
      suspectedNanos = -1;
      return Long.MAX_VALUE;
    }
    if (suspectedNanos < 0 || suspectedDueNanos != currentDueNanos) {
      suspectedDueNanos = currentDueNanos;
      runningTime.restart(nowNanos);
    }
    suspectedNanos = runningTime.takeSample(nowNanos, RunningTime.SAMPLE_INTERVAL_NANOS);
    return isStalled() ? Long.MAX_VALUE : RunningTime.SAMPLE_INTERVAL_NANOS;
  }

  /** Tells whether the stall has outlasted the member's removal, and is unlikely to end. */
  public boolean isPermanent(long nowNanos) {
    return isStalled()
        && nowNanos - suspectedDueNanos >= TimingConfig.DEFAULT.removalDeadlineNanos();
  }

  /** Returns the result of the last {@link #poll}. */
  public boolean isStalled() {
    return suspectedNanos >= TIMEOUT_NANOS;
  }
}
