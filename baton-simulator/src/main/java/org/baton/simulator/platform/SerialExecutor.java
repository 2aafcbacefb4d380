package org.baton.simulator.platform;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A simulated thread: it runs tasks in order, after seeded delays, unless it is suspended. */
public final class SerialExecutor implements Executor {
  private final EventQueue events;
  private final LongSupplier wakeupDelayNanos;
  private final Executor taskRunner;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long busyUntilNanos;
  private int suspensionCount;
  private boolean scheduled;
  private boolean stopped;

  SerialExecutor(EventQueue events, LongSupplier wakeupDelayNanos, Executor taskRunner) {
    this.events = events;
    this.wakeupDelayNanos = wakeupDelayNanos;
    this.taskRunner = taskRunner;
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      scheduleRun();
    }
  }

  /** Charges time to the running task, which delays the following ones. */
  public void consumeTime(long nanos) {
    busyUntilNanos = Math.max(busyUntilNanos, events.getNanos()) + nanos;
  }

  /** Starts no further task before {@code timeNanos}. */
  void occupyUntil(long timeNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, timeNanos);
  }

  /** Cancels the time that was charged and has not elapsed yet. */
  public void cancelConsumedTime() {
    busyUntilNanos = 0;
    scheduled = false;
    scheduleRun();
  }

  /** Runs no task until a matching {@link #resume}. */
  public void suspend() {
    suspensionCount++;
  }

  public void resume() {
    suspensionCount--;
    scheduleRun();
  }

  boolean isSuspended() {
    return suspensionCount > 0;
  }

  void stop() {
    stopped = true;
    tasks.clear();
  }

  private void scheduleRun() {
    if (!scheduled && !tasks.isEmpty()) {
      scheduled = true;
      events.scheduleAt(
          Math.max(busyUntilNanos, events.getNanos()) + wakeupDelayNanos.getAsLong(),
          this::runTasks);
    }
  }

  private void runTasks() {
    for (int count = tasks.size(); count > 0 && canRunTask(); count--) {
      taskRunner.execute(tasks.remove());
    }
    scheduled = false;
    if (suspensionCount == 0) {
      scheduleRun();
    }
  }

  private boolean canRunTask() {
    return !tasks.isEmpty() && suspensionCount == 0 && busyUntilNanos <= events.getNanos();
  }
}
