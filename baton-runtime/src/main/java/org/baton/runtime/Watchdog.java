package org.baton.runtime;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.core.stack.HandlerGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the protocol thread, and replaces it when a supervised handler does not return. It also
 * replaces it after the release of a jar, whose thread-local values would pin its classes.
 *
 * <p>The watchdog counts its own ticks and never reads a clock. A stopped process or a long garbage
 * collection suspends both threads, and counts as one tick.
 */
final class Watchdog implements Runnable {
  static final Duration TICK = Duration.ofMillis(100);
  static final int TIMEOUT_TICKS = 10;

  private static final int MAX_STARVED_TIMEOUTS = 5;
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  /** A handler cannot be abandoned during a call into the stack, but those calls are short. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(1);

  /** Ends a protocol thread between two tasks. */
  private static final class ReplacementSignal extends Error {
    private static final long serialVersionUID = 1;
  }

  private final HandlerGuard guard;
  private final Thread.Builder protocolThreads;
  private final Runnable protocolLoop;
  private final AtomicLong abandonedThreadCount = new AtomicLong();
  private Runnable tickListener = () -> {};
  private volatile boolean replacementRequested;

  /** {@code protocolLoop} runs on each new protocol thread. */
  Watchdog(HandlerGuard guard, Thread.Builder.OfPlatform protocolThreads, Runnable protocolLoop) {
    this.guard = guard;
    // An abandoned thread may never end, and must not keep the JVM alive.
    this.protocolThreads = protocolThreads.daemon();
    this.protocolLoop = protocolLoop;
  }

  /** Call it before {@link #run}. {@code condition} is evaluated once for each tick. */
  void replaceThreadWhen(BooleanSupplier condition, Executor protocolExecutor) {
    tickListener =
        () -> {
          if (condition.getAsBoolean()) {
            protocolExecutor.execute(
                () -> {
                  throw new ReplacementSignal();
                });
          }
        };
  }

  long getAbandonedThreadCount() {
    return abandonedThreadCount.get();
  }

  /** Returns when a protocol thread that was neither abandoned nor replaced has ended. */
  @Override
  public void run() {
    while (true) {
      replacementRequested = false;
      Thread thread = protocolThreads.start(this::runProtocolLoop);
      if (watchThread(thread)) {
        abandonedThreadCount.incrementAndGet();
        thread.interrupt();
      } else if (!replacementRequested) {
        return;
      }
    }
  }

  private void runProtocolLoop() {
    try {
      protocolLoop.run();
    } catch (ReplacementSignal _) {
      replacementRequested = true;
    } catch (AbandonedThreadError e) {
      LOG.debug("an abandoned thread has ended", e);
    }
  }

  /** Returns true if it has abandoned {@code thread}, and false if the thread has ended. */
  private boolean watchThread(Thread thread) {
    HandlerGuard.Execution observed = null;
    int tickCount = 0;
    int starvedCount = 0;
    long cpuNanos = 0;
    while (!joinThread(thread, tickCount < TIMEOUT_TICKS ? TICK : RETRY_INTERVAL)) {
      tickListener.run();
      HandlerGuard.Execution current = guard.getCurrentExecution();
      tickCount = current != null && current == observed ? tickCount + 1 : 0;
      observed = current;
      if (tickCount == TIMEOUT_TICKS / 2) {
        cpuNanos = getCpuNanos(thread);
      } else if (tickCount == TIMEOUT_TICKS && isStarved(thread, cpuNanos)) {
        starvedCount++;
        tickCount = starvedCount < MAX_STARVED_TIMEOUTS ? 0 : tickCount;
      } else if (current == null) {
        starvedCount = 0;
      }
      if (current != null && tickCount >= TIMEOUT_TICKS && current.tryAbandon()) {
        Throwable location = new Throwable("the stack of " + thread.getName());
        location.setStackTrace(thread.getStackTrace());
        LOG.error("a handler of {} did not return; abandoning its thread", current, location);
        return true;
      }
    }
    return false;
  }

  /**
   * A thread that is runnable but barely runs is waiting for a core, or is blocked in native code.
   */
  private static boolean isStarved(Thread thread, long previousCpuNanos) {
    return thread.getState() == Thread.State.RUNNABLE
        && getCpuNanos(thread) - previousCpuNanos < TICK.toNanos() / 2;
  }

  private static long getCpuNanos(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  private static boolean joinThread(Thread thread, Duration timeout) {
    try {
      return thread.join(timeout);
    } catch (InterruptedException e) {
      LOG.debug("the watchdog ignores an interrupt while its member is running", e);
      return false;
    }
  }
}
