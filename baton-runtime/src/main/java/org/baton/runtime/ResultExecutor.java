package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Completes a member's futures in order, on one thread. An action that blocks without a timeout may
 * be waiting for a later future, so after {@link #TIMEOUT_MILLIS} a new thread continues.
 */
final class ResultExecutor implements Executor {
  private static final Logger LOG = PlainTextLogger.getLogger(ResultExecutor.class);
  private static final long TIMEOUT_MILLIS = 1000;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final Executor TIMER =
      CompletableFuture.delayedExecutor(TIMEOUT_MILLIS, MILLISECONDS, Runnable::run);

  private final ThreadFactory threads;

  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Queue<Runnable> tasks = new LinkedList<>();

  private volatile @Nullable Thread worker;
  private final AtomicLong progressCount = new AtomicLong();
  private boolean checkScheduled;
  private boolean keepsIdleThread = true;

  ResultExecutor(ThreadFactory threads) {
    this.threads = threads;
  }

  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (worker == null) {
      startWorker();
    } else if (tasks.size() == 1) {
      notifyAll();
    }
    scheduleCheck();
  }

  /** Restarts the timeout, which applies to the actions of one future. */
  void recordProgress() {
    progressCount.incrementAndGet();
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(worker);
  }

  /** Later tasks still run. */
  synchronized void stopIdleThreads() {
    keepsIdleThread = false;
    notifyAll();
  }

  private void startWorker() {
    Thread thread = threads.newThread(this::runTasks);
    // If the start fails, the next task tries again. The thread first waits for this object's lock.
    thread.start();
    worker = thread;
  }

  private void runTasks() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      while (!tryRun(task)) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  /**
   * A future catches the exceptions of its actions, so only a full heap fails a task. Tasks can be
   * repeated.
   */
  private static boolean tryRun(Runnable task) {
    try {
      task.run();
      return true;
    } catch (OutOfMemoryError _) {
      return false;
    }
  }

  /** Returns null if the calling thread should end. */
  @SuppressWarnings("WaitNotInLoop") // After a spurious wakeup, an idle thread only ends early.
  private synchronized @Nullable Runnable takeTask() {
    if (!isCurrentThread()) {
      return null;
    }
    try {
      if (!Thread.interrupted() && tasks.isEmpty() && keepsIdleThread) {
        wait(TIMEOUT_MILLIS);
      }
    } catch (InterruptedException _) {
      // An interrupt that was meant for one action must not reach the next.
    }
    recordProgress();
    if (tasks.isEmpty()) {
      worker = null;
    }
    return tasks.poll();
  }

  private void scheduleCheck() {
    if (!checkScheduled && !tasks.isEmpty()) {
      checkScheduled = true;
      long previousCount = progressCount.get();
      TIMER.execute(() -> replaceBlockedWorker(previousCount));
    }
  }

  private synchronized void replaceBlockedWorker(long previousCount) {
    checkScheduled = false;
    scheduleCheck();
    Thread thread = worker;
    if (progressCount.get() == previousCount
        && thread != null
        && thread.getState() == Thread.State.WAITING) {
      var location = new IllegalStateException(thread.getName() + " is blocked");
      location.setStackTrace(thread.getStackTrace());
      LOG.warn("a future's action blocks; a new thread completes the later futures", location);
      startWorker();
    }
  }
}
