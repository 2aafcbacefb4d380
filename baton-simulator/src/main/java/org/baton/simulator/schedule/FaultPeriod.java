package org.baton.simulator.schedule;

import org.baton.simulator.cluster.Cluster;

/** The time until {@code endNanos}, in which a schedule may inject faults. */
record FaultPeriod(Cluster cluster, long endNanos) {
  /** Drops {@code action} if it is due after the period. */
  void schedule(long delayNanos, Runnable action) {
    if (cluster.getWorld().getNanos() + delayNanos < endNanos) {
      cluster.schedule(delayNanos, action);
    }
  }
}
