package org.baton.scenario.member;

import java.util.concurrent.locks.LockSupport;
import org.baton.scenario.workload.Workload;

/** Makes the delivery thread a slow consumer on command. */
final class DeliveryThrottle {
  private static final long CHECK_INTERVAL_NANOS = 1_000_000;

  private final Workload workload;
  private volatile boolean enabled;
  private volatile double rateFraction;
  private volatile long loadStartNanos;
  private long lastCheckNanos = System.nanoTime();
  private double permits;

  DeliveryThrottle(Workload workload) {
    this.workload = workload;
  }

  /** Allows {@code fraction} of the offered rate. A fraction of 0 blocks the callback. */
  void enable(double fraction, long startNanos) {
    rateFraction = fraction;
    loadStartNanos = startNanos;
    enabled = true;
  }

  void disable() {
    enabled = false;
  }

  /** Blocks until one more delivery is allowed. */
  void acquirePermit() {
    while (enabled && permits < 1) {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      long nowNanos = System.nanoTime();
      // Time in which the callback had nothing to deliver earns no burst.
      long elapsedNanos = Math.min(nowNanos - lastCheckNanos, 10 * CHECK_INTERVAL_NANOS);
      double offeredRate = workload.getSegment(nowNanos - loadStartNanos).messagesPerSecond();
      permits += rateFraction * offeredRate * (double) elapsedNanos / 1e9;
      lastCheckNanos = nowNanos;
    }
    if (enabled) {
      permits--;
    }
  }
}
