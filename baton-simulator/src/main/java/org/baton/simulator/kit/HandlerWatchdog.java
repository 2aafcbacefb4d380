package org.baton.simulator.kit;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.baton.core.stack.HandlerGuard;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Totals;
import org.baton.simulator.cluster.Violation;
import org.jspecify.annotations.Nullable;

/**
 * Runs a simulation of code that may never return from a handler. It abandons a stuck handler as a
 * real member's watchdog does. If an interrupt then unwinds the handler, the run continues, with
 * that member stalled for a fixed virtual time; otherwise the run's thread is left behind.
 *
 * <p>Time in which a handler waits for a core is hardly charged to it, so that a busy machine
 * reaches the same verdict as an idle one.
 */
public final class HandlerWatchdog {
  /** The check that a handler fails if it cannot be unwound. */
  public static final String CHECK = "handler_returns";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A module has nothing to wait for, so a sleeping handler is abandoned much sooner. */
  private static final int MAX_SLEEPING_POLLS = 10;

  /** The time until a handler is abandoned, and again until it must have unwound. */
  private static final long MAX_CHARGED_NANOS = Duration.ofSeconds(5).toNanos();

  /** A deadlock of class initializers looks like a wait for a core, and must also end. */
  private static final long MIN_NANOS_PER_POLL = POLL_INTERVAL.toNanos() / 20;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Simulation simulation;
  private final Thread thread;
  private HandlerGuard.@Nullable Execution watched;
  private boolean isAbandoned;
  private long previousCpuNanos;
  private long chargedNanos;
  private int sleepingPollCount;

  private HandlerWatchdog(Simulation simulation, Thread thread) {
    this.simulation = simulation;
    this.thread = thread;
  }

  /** Calls {@link Simulation#run} on a new thread, and waits for it. */
  public static Outcome run(Simulation simulation, Consumer<Cluster> script) {
    FutureTask<Outcome> task = new FutureTask<>(() -> simulation.run(script));
    Thread thread = Thread.ofPlatform().daemon().name("simulation").start(task);
    HandlerWatchdog watchdog = new HandlerWatchdog(simulation, thread);
    try {
      while (!thread.join(POLL_INTERVAL)) {
        if (watchdog.pollIsStuck()) {
          Violation violation = new Violation(CHECK, watchdog.describeHandler());
          return new Outcome(simulation.getSeed(), List.of(violation), new Totals(), 0);
        }
      }
      return task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during seed " + simulation.getSeed(), e);
    } catch (ExecutionException e) {
      throw new IllegalStateException("seed " + simulation.getSeed() + " failed", e);
    }
  }

  private boolean pollIsStuck() {
    HandlerGuard.Execution current = simulation.getCurrentExecution();
    if (current == null || !current.equals(watched)) {
      watched = current;
      isAbandoned = false;
      previousCpuNanos = THREADS.getThreadCpuTime(thread.threadId());
      chargedNanos = 0;
      sleepingPollCount = 0;
      return false;
    }
    chargedNanos += measurePollNanos();
    if (isAbandoned) {
      return chargedNanos >= MAX_CHARGED_NANOS;
    }
    sleepingPollCount = isSleeping() ? sleepingPollCount + 1 : 0;
    if ((sleepingPollCount >= MAX_SLEEPING_POLLS || chargedNanos >= MAX_CHARGED_NANOS)
        && current.tryAbandon()) {
      isAbandoned = true;
      chargedNanos = 0;
      thread.interrupt();
    }
    return false;
  }

  /**
   * Returns the whole interval if the thread is blocked or in native code, or else its CPU time.
   */
  private long measurePollNanos() {
    long cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
    long usedNanos = cpuNanos - previousCpuNanos;
    previousCpuNanos = cpuNanos;
    ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
    return info == null || info.getThreadState() != Thread.State.RUNNABLE || info.isInNative()
        ? POLL_INTERVAL.toNanos()
        : Math.max(usedNanos, MIN_NANOS_PER_POLL);
  }

  /** A wait for a lock is no sleep: the owner, such as a logger's thread, may lack a core. */
  private boolean isSleeping() {
    Object blocker = LockSupport.getBlocker(thread);
    Thread.State state = thread.getState();
    return (state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING)
        && (blocker == null || !Lock.class.isAssignableFrom(blocker.getClass().getNestHost()));
  }

  private String describeHandler() {
    return "a handler of %s did not return; it is at %s"
        .formatted(
            requireNonNull(watched).getModuleName(),
            Arrays.stream(thread.getStackTrace()).limit(3).toList());
  }
}
