package org.baton.scenario.run;

import java.util.concurrent.locks.LockSupport;
import org.baton.scenario.linux.CurrentThread;

/**
 * Lets a process run only at the start of each period, until it is closed. All periods of a machine
 * are aligned, so the members of a slow host stop together, as they do under a hypervisor.
 */
final class CpuThrottle implements AutoCloseable {
  private static final long PERIOD_NANOS = 20_000_000;

  private final Thread thread;

  CpuThrottle(MemberProcess process, double cpuFraction) {
    long runNanos = Math.round(cpuFraction * PERIOD_NANOS);
    thread =
        Thread.ofPlatform()
            .name("throttle-" + process.getIndex())
            .daemon()
            .start(() -> throttleProcess(process, runNanos));
  }

  private static void throttleProcess(MemberProcess process, long runNanos) {
    CurrentThread.requestLowLatency();
    while (!Thread.currentThread().isInterrupted()) {
      long nextPeriodNanos = (Math.floorDiv(System.nanoTime(), PERIOD_NANOS) + 1) * PERIOD_NANOS;
      LockSupport.parkNanos(runNanos);
      process.stopExecution();
      LockSupport.parkNanos(nextPeriodNanos - System.nanoTime());
      process.continueExecution();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
