package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/**
 * The time for which a delegate's protocol thread may poll instead of sleeping. The deliveries of
 * its node earn that time, so polling adds a bounded cost to each, and nothing to an idle member.
 * Only the protocol thread uses it. See journal/decisions/polling.md.
 */
final class PollingBudget {
  /** About a sixth of the CPU time of a delivery. */
  static final long NANOS_PER_DELIVERY = 200;

  /** Covers the pauses between the events of a slot, with a round trip of 2 ms. */
  static final long MAX_POLL_NANOS = MILLISECONDS.toNanos(2);

  static final long MAX_BALANCE_NANOS = MILLISECONDS.toNanos(20);

  /** A shorter poll would rarely end with an event. */
  private static final long MIN_POLL_NANOS = MAX_POLL_NANOS / 10;

  /** Above this share of the host's CPUs, or of its quota, polling delays other threads. */
  private static final double MAX_HOST_LOAD = 0.8;

  /** The load is measured again each time that the deliveries have earned this much. */
  static final long LOAD_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final Executor background;
  private final DoubleSupplier hostLoad;
  private long balanceNanos;
  private long earnedNanos;
  private volatile boolean hasSpareCpu;

  /** {@code hostLoad} runs on {@code background}, and returns a share from 0 to 1. */
  PollingBudget(Executor background, DoubleSupplier hostLoad) {
    this.background = background;
    this.hostLoad = hostLoad;
  }

  /** Returns the load since the previous call. The library considers the control group. */
  static double measureHostLoad() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
  }

  void recordDeliveries(long deliveryCount) {
    balanceNanos = Math.min(balanceNanos + deliveryCount * NANOS_PER_DELIVERY, MAX_BALANCE_NANOS);
    earnedNanos += deliveryCount * NANOS_PER_DELIVERY;
    if (earnedNanos >= LOAD_INTERVAL_NANOS) {
      earnedNanos = 0;
      background.execute(() -> hasSpareCpu = hostLoad.getAsDouble() < MAX_HOST_LOAD);
    }
  }

  /** Returns how long the thread may poll for its next event. */
  long getPollNanos() {
    return hasSpareCpu && balanceNanos >= MIN_POLL_NANOS
        ? Math.min(balanceNanos, MAX_POLL_NANOS)
        : 0;
  }

  void recordPoll(long nanos) {
    balanceNanos = Math.max(balanceNanos - nanos, 0);
  }
}
