package org.baton.core.member.attachment;

import org.baton.core.timing.TimingConfig;

/**
 * Estimates for how long another thread of this host could have run, from how punctually the node
 * thread wakes. A timeout in this time stretches on a host that is starved or paused as a whole.
 */
final class RunningTime {
  /** Shorter than the time for which a starved host runs without a break. */
  static final long SAMPLE_INTERVAL_NANOS = TimingConfig.DEFAULT.getBatchDelayNanos() / 2;

  private static final long MAX_STEP_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();
  private static final int MAX_STRETCH_FACTOR = 10;

  private long sampleNanos;
  private long punctualNanos;

  /** The lower bound of the estimate, so that a timeout expires however late the samples are. */
  private long minRunningNanos;

  void restart(long nowNanos) {
    sampleNanos = nowNanos;
    punctualNanos = 0;
    minRunningNanos = 0;
  }

  /** Returns the time since the restart. The caller has slept for at most {@code intervalNanos}. */
  long takeSample(long nowNanos, long intervalNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    sampleNanos = nowNanos;
    punctualNanos += elapsedNanos <= 2 * intervalNanos ? elapsedNanos : intervalNanos;
    minRunningNanos += Math.min(elapsedNanos / MAX_STRETCH_FACTOR, MAX_STEP_NANOS);
    return Math.max(punctualNanos, minRunningNanos);
  }
}
