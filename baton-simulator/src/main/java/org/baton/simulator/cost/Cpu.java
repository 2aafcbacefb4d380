package org.baton.simulator.cost;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The cores of a host. If more threads are busy than there are cores, all slow down equally. */
final class Cpu {
  /** A thread, which does one piece of work after the other. */
  final class Worker {
    private long busyUntilNanos;

    /** Returns when work that takes {@code workNanos} on a free core of speed 1 is done. */
    long chargeWork(long workNanos, long earliestStartNanos) {
      long startNanos = Math.max(earliestStartNanos, busyUntilNanos);
      int busyCount = 1;
      for (int index = 0; index < workers.size(); index++) {
        busyCount += workers.get(index).busyUntilNanos > startNanos ? 1 : 0;
      }
      double slowdown = Math.max(1, (double) busyCount / coreCount) / speed;
      busyUntilNanos = addRunTime(startNanos, Math.round((double) workNanos * slowdown));
      return busyUntilNanos;
    }
  }

  private final int coreCount;
  private final double speed;
  private final List<Worker> workers = new ArrayList<>();
  private long periodNanos = 1;
  private long runNanosPerPeriod = 1;

  Cpu(int coreCount, double speed) {
    this.coreCount = coreCount;
    this.speed = speed;
  }

  Worker createWorker() {
    workers.add(new Worker());
    return workers.getLast();
  }

  void setDutyCycle(double fraction, Duration period) {
    periodNanos = period.toNanos();
    runNanosPerPeriod = Math.round(fraction * (double) periodNanos);
  }

  /** Returns when the host has run for {@code runNanos} since {@code startNanos}. */
  long addRunTime(long startNanos, long runNanos) {
    long phaseNanos = startNanos % periodNanos;
    long totalNanos = Math.min(phaseNanos, runNanosPerPeriod) + runNanos;
    return startNanos
        - phaseNanos
        + totalNanos / runNanosPerPeriod * periodNanos
        + totalNanos % runNanosPerPeriod;
  }
}
