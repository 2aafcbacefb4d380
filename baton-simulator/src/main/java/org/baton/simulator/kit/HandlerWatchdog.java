package org.baton.simulator.kit;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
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
 */
public final class HandlerWatchdog {
  /** The check that a handler fails if it cannot be unwound. */
  public static final String CHECK = "handler_returns";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A module has nothing to wait for, so a parked handler is abandoned much sooner. */
  private static final int MAX_PARKED_POLLS = 10;

  private static final int MAX_RUNNING_POLLS = 500;
  private static final int MAX_UNWIND_POLLS = 100;

  private final Simulation simulation;
  private final Thread thread;
  private HandlerGuard.@Nullable Execution watched;
  private int pollCount;
  private int parkedPollCount;
  private int unwindPollCount;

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
      pollCount = 0;
      parkedPollCount = 0;
      unwindPollCount = 0;
      return false;
    }
    if (unwindPollCount > 0) {
      return ++unwindPollCount > MAX_UNWIND_POLLS;
    }
    Thread.State state = thread.getState();
    boolean isParked = state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
    parkedPollCount = isParked ? parkedPollCount + 1 : 0;
    pollCount++;
    if ((parkedPollCount >= MAX_PARKED_POLLS || pollCount >= MAX_RUNNING_POLLS)
        && current.tryAbandon()) {
      unwindPollCount = 1;
      thread.interrupt();
    }
    return false;
  }

  private String describeHandler() {
    return "a handler of %s did not return; it is at %s"
        .formatted(
            requireNonNull(watched).getModuleName(),
            Arrays.stream(thread.getStackTrace()).limit(3).toList());
  }
}
