package org.baton.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.HandlerTimeBudget;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Starts the protocol thread, and replaces it when one supervised handler has run for {@link
 * HandlerTimeBudget#MAX_HANDLER_NANOS}. It also replaces it after the release of a jar, whose
 * thread-local values would pin its classes.
 *
 * <p>The watchdog counts its own ticks and never reads a clock. A stopped process or a long garbage
 * collection suspends both threads, and counts as one tick.
 */
final class Watchdog implements Runnable {
  static final Duration TICK = Duration.ofMillis(100);
  static final long MAX_HANDLER_TICKS = HandlerTimeBudget.MAX_HANDLER_NANOS / TICK.toNanos();

  private static final double MIN_TICK_WEIGHT = 0.2;
  private static final Logger LOG = PlainTextLogger.getLogger(Watchdog.class);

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
    HandlerGuard.Execution previous = null;
    long previousCpuNanos = 0;
    double handlerTicks = 0;
    while (!joinThread(thread, TICK)) {
      tickListener.run();
      HandlerGuard.Execution current = guard.getCurrentExecution();
      if (current != null) {
        long cpuNanos = getCpuNanos(thread);
        handlerTicks =
            current == previous ? handlerTicks + weighTick(thread, cpuNanos - previousCpuNanos) : 0;
        if (handlerTicks >= MAX_HANDLER_TICKS && abandonExecution(current, thread)) {
          return true;
        }
        previousCpuNanos = cpuNanos;
      }
      previous = current;
    }
    return false;
  }

  /** Returns false if the handler has returned first. */
  private boolean abandonExecution(HandlerGuard.Execution execution, Thread thread) {
    while (!execution.tryAbandon()) {
      if (joinThread(thread, RETRY_INTERVAL) || guard.getCurrentExecution() != execution) {
        return false;
      }
    }
    Throwable location = new Throwable("the stack of " + thread.getName());
    location.setStackTrace(thread.getStackTrace());
    LOG.error(
        "a handler of {} did not return in time; abandoning its thread",
        execution.getModuleName(),
        location);
    return true;
  }

  /**
   * Weighs a tick that one handler spanned. Blocking counts in full, and so do native code, such as
   * a socket read, and half of a core. Otherwise the thread was waiting for a core.
   */
  private static double weighTick(Thread thread, long cpuNanos) {
    ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId());
    return info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative())
        ? 1
        : Math.clamp(2.0 * cpuNanos / TICK.toNanos(), MIN_TICK_WEIGHT, 1);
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
