package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the protocol thread's wake-ups while the machine has more runnable threads than cores.
 *
 * <p>A wake-up then starts with cold caches, and costs far more than the frames that it handles. If
 * every member wakes for every frame, the machine saturates, and the coordinators, which have the
 * most work, starve. The measure of contention is how late the thread's timed waits end. On a
 * machine with idle cores that is microseconds, and nothing is delayed.
 */
final class WakeUpModerator {
  /**
   * Lets a dozen members share each core. It is off by default, because a hypervisor's steal time
   * also makes waits late, and then raises latency tenfold on a machine with idle cores. Turn it on
   * when members outnumber cores. See journal/dense-machines.md.
   */
  private static final boolean ENABLED = Boolean.getBoolean("baton.moderateWakeUps");

  private static final long UNCONTENDED_LATENESS_NANOS = MICROSECONDS.toNanos(300);
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_PERIOD_NANOS = MILLISECONDS.toNanos(40);
  private static final int PERIOD_FACTOR = 20;
  private static final int SMOOTHING = 32;

  private long latenessNanos;
  private long lastWakeUpNanos = System.nanoTime();

  /** Records the end of a wait that was planned to end at {@code deadlineNanos}. */
  void recordWakeUp(long deadlineNanos) {
    lastWakeUpNanos = System.nanoTime();
    long sampleNanos = Math.min(lastWakeUpNanos - deadlineNanos, MAX_SAMPLE_NANOS);
    if (sampleNanos >= 0) {
      latenessNanos += (sampleNanos - latenessNanos) / SMOOTHING;
    }
  }

  /** Returns the time until the next wake-up is due, or a value of at most 0. */
  long getDelayNanos() {
    if (!ENABLED) {
      return 0;
    }
    long periodNanos = PERIOD_FACTOR * (latenessNanos - UNCONTENDED_LATENESS_NANOS);
    return lastWakeUpNanos + Math.min(periodNanos, MAX_PERIOD_NANOS) - System.nanoTime();
  }

  /** Sleeps without being woken by frames or tasks. */
  void sleep(long delayNanos) {
    long deadlineNanos = System.nanoTime() + delayNanos;
    LockSupport.parkNanos(delayNanos);
    recordWakeUp(deadlineNanos);
  }
}
