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
  private long runningNanos;

  void restart(long nowNanos) {
    sampleNanos = nowNanos;
    runningNanos = 0;
  }

  /** Returns the time since the restart. The caller has slept for at most {@code intervalNanos}. */
  long takeSample(long nowNanos, long intervalNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    sampleNanos = nowNanos;
    long punctualNanos = Math.min(elapsedNanos, 2 * intervalNanos);
    runningNanos +=
        Math.max(punctualNanos, Math.min(elapsedNanos / MAX_STRETCH_FACTOR, MAX_STEP_NANOS));
    return runningNanos;
  }
}
