package org.baton.runtime.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order. While it has none, it waits on the futex of its member's node, so that the
 * delegate wakes the thread that runs the callbacks. Thread-safe.
 */
public final class DeliveryThread implements Executor {
  /** What the idle thread waits for. */
  interface Source {
    /** Does the pending work, and returns the count of the wake-ups that preceded it. */
    int poll();

    /** Returns once the count differs from {@code wakeCount}, or spuriously. */
    void await(int wakeCount);

    void wake();
  }

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ThreadFactory factory;
  private final Source parking = new Parking();
  private volatile Source source = parking;
  private volatile @Nullable Source awaitedSource;
  private volatile @Nullable Thread thread;
  private volatile boolean released;

  public DeliveryThread(ThreadFactory factory) {
    this.factory = factory;
  }

  @Override
  public void execute(Runnable task) {
    if (isCurrentThread()) {
      tasks.add(task);
      return;
    }
    synchronized (this) {
      startThread();
      tasks.add(task);
    }
    wakeThread();
  }

  public boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Ends the thread whenever it is idle. Until then, one thread runs all tasks. */
  public void release() {
    released = true;
    wakeThread();
  }

  void setSource(Source newSource) {
    synchronized (this) {
      startThread();
      source = newSource;
    }
    wakeThread();
  }

  void removeSource(@Nullable Source oldSource) {
    synchronized (this) {
      source = source.equals(oldSource) ? parking : source;
    }
    wakeThread();
  }

  private void startThread() {
    if (thread == null) {
      Thread created = factory.newThread(this::runTasks);
      created.start();
      thread = created;
    }
  }

  private void wakeThread() {
    Source awaited = awaitedSource;
    if (awaited != null) {
      awaited.wake();
    }
  }

  private void runTasks() {
    synchronized (this) {
      thread = Thread.currentThread();
    }
    boolean isRunning = true;
    while (isRunning) {
      isRunning = runUntilWoken();
    }
  }

  /**
   * Returns false if the thread has ended. The loop of {@link #runTasks} stays interpreted for
   * minutes, which took a twentieth of a wake-up when it had this body.
   */
  private boolean runUntilWoken() {
    boolean hasWaited = false;
    while (!hasWaited) {
      if (released && tryEndThread()) {
        return false;
      }
      // The interrupt of one callback must not affect the next.
      Thread.interrupted();
      try {
        Runnable task = tasks.poll();
        if (task == null) {
          hasWaited = pollAndWait();
        } else {
          task.run();
        }
      } catch (Throwable failure) {
        reportFailure(failure);
      }
    }
    return true;
  }

  private static void reportFailure(Throwable failure) {
    try {
      Thread current = Thread.currentThread();
      current.getUncaughtExceptionHandler().uncaughtException(current, failure);
    } catch (OutOfMemoryError _) {
      // The later tasks must still run, because one of them reports the termination.
    }
  }

  /** Returns false if the poll has found a task. */
  private boolean pollAndWait() {
    Source current = source;
    int wakeCount = current.poll();
    if (!tasks.isEmpty()) {
      return false;
    }
    // It is set before the last look, so a concurrent change is seen or ends the wait.
    awaitedSource = current;
    if (tasks.isEmpty() && current.equals(source) && !released) {
      current.await(wakeCount);
    }
    awaitedSource = null;
    return true;
  }

  private synchronized boolean tryEndThread() {
    thread = tasks.isEmpty() ? null : thread;
    return thread == null;
  }

  private final class Parking implements Source {
    @Override
    public int poll() {
      return 0;
    }

    @Override
    public void await(int wakeCount) {
      LockSupport.park(this);
    }

    @Override
    public void wake() {
      LockSupport.unpark(thread);
    }
  }
}
