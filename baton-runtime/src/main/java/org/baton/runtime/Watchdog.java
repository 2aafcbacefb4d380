package org.baton.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.HandlerTimeBudget;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.loader.AbandonedThreads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Starts the protocol thread, and replaces it when one supervised handler has run for {@link
 * HandlerTimeBudget#MAX_HANDLER_NANOS}. It also replaces it after the release of a jar, whose
 * thread-local values would pin its classes. If a protocol thread ends with an exception, the
 * watchdog terminates the member.
 *
 * <p>The watchdog counts its own ticks and never reads a clock. A stopped process or a long garbage
 * collection suspends both threads, and counts as one tick.
 */
final class Watchdog implements Runnable {
  static final Duration TICK = Duration.ofMillis(100);
  static final long MAX_HANDLER_TICKS = HandlerTimeBudget.MAX_HANDLER_NANOS / TICK.toNanos();

  private static final double MIN_TICK_WEIGHT = 0.2;
  private static final Logger LOG = PlainTextLogger.getLogger(Watchdog.class);

  /**
   * Ends a protocol thread between two tasks. It has no class of its own, which a full heap could
   * not load.
   */
  @SuppressWarnings("StaticAssignmentOfThrowable") // Only its identity is used.
  private static final Error REPLACEMENT_SIGNAL =
      new Error("the protocol thread is being replaced");

  /** Runs the loop on one thread, and keeps its exception without allocating. */
  private final class LoopTask implements Runnable {
    volatile @Nullable Throwable failure;

    @Override
    public void run() {
      try {
        protocolLoop.run();
      } catch (Throwable thrown) {
        failure = thrown;
      }
    }
  }

  private final HandlerGuard guard;
  private final Thread.Builder protocolThreads;
  private final Runnable protocolLoop;
  private final Consumer<Throwable> terminator;
  private final AtomicLong abandonedThreadCount = new AtomicLong();
  private Runnable tickListener = () -> {};

  /**
   * Creates a watchdog that has yet to run.
   *
   * @param protocolLoop runs on each new protocol thread
   * @param terminator gets the exception that ended a protocol thread, and is called again until it
   *     returns
   */
  Watchdog(
      HandlerGuard guard,
      Thread.Builder.OfPlatform protocolThreads,
      Runnable protocolLoop,
      Consumer<Throwable> terminator) {
    this.guard = guard;
    // An abandoned thread may never end, and must not keep the JVM alive.
    this.protocolThreads = protocolThreads.daemon();
    this.protocolLoop = protocolLoop;
    this.terminator = terminator;
  }

  /** Call it before {@link #run}. {@code condition} is evaluated once for each tick. */
  void replaceThreadWhen(BooleanSupplier condition, Executor protocolExecutor) {
    tickListener =
        () -> {
          if (condition.getAsBoolean()) {
            protocolExecutor.execute(
                () -> {
                  throw REPLACEMENT_SIGNAL;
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
    Throwable failure;
    try {
      failure = runProtocolThreads();
    } catch (Throwable startFailure) {
      failure = startFailure;
    }
    while (failure != null) {
      try {
        terminator.accept(failure);
        return;
      } catch (Throwable _) {
        // The terminator logs its own failures. While the heap is full, no class can be resolved,
        // so
        // this waits for one tick with a method that has run before.
        joinThread(Thread.currentThread(), TICK);
      }
    }
  }

  /** Returns the exception that ended the last thread, or null. */
  private @Nullable Throwable runProtocolThreads() {
    while (true) {
      LoopTask task = new LoopTask();
      Thread thread = protocolThreads.start(task);
      HandlerGuard.Execution abandoned = watchThread(thread);
      if (abandoned != null) {
        abandonedThreadCount.incrementAndGet();
        Throwable location = new Throwable("the stack of " + thread.getName());
        location.setStackTrace(thread.getStackTrace());
        AbandonedThreads.abandonThread(thread);
        LOG.error(
            "a handler of {} did not return in time; abandoning its thread",
            abandoned.getModuleName(),
            location);
      } else if (!REPLACEMENT_SIGNAL.equals(task.failure)) {
        return task.failure;
      }
    }
  }

  /**
   * Returns the execution in which it has abandoned {@code thread}, or null if the thread has
   * ended.
   */
  private HandlerGuard.@Nullable Execution watchThread(Thread thread) {
    HandlerGuard.Execution previous = null;
    long previousCpuNanos = 0;
    double handlerTicks = 0;
    while (!joinThread(thread, TICK)) {
      try {
        tickListener.run();
        HandlerGuard.Execution current = guard.getCurrentExecution();
        if (current != null) {
          long cpuNanos = getCpuNanos(thread);
          handlerTicks =
              current == previous
                  ? handlerTicks + weighTick(thread, cpuNanos - previousCpuNanos)
                  : 0;
          if (handlerTicks >= MAX_HANDLER_TICKS && current.tryAbandon()) {
            return current;
          }
          previousCpuNanos = cpuNanos;
        }
        previous = current;
      } catch (OutOfMemoryError _) {
        // The protocol thread may outlast a full heap, and then still needs its watchdog.
      }
    }
    return null;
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
