package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The concurrent activities of a run, each on a virtual thread. The first failure ends the run. */
final class Tasks {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch failed = new CountDownLatch(1);
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  static void sleepUntil(long timeNanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(timeNanos - System.nanoTime()));
  }

  /** Does nothing after {@link #cancelAll}. */
  void startTask(Task task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException cancelled) {
      // The run has ended.
    }
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (InterruptedException cancelled) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      if (!executor.isShutdown()) {
        failure.compareAndSet(null, e);
        failed.countDown();
      }
    }
  }

  /** Sleeps until {@code timeNanos}, or throws as soon as a task fails. */
  void superviseUntil(long timeNanos) throws IOException, InterruptedException {
    if (failed.await(timeNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      Exception cause = failure.get();
      throw new IOException(
          "an event could not be carried out: "
              + (cause instanceof IOException ? cause.getMessage() : cause),
          cause);
    }
  }

  /** Interrupts every task, and waits for all to end. */
  void cancelAll() {
    executor.shutdownNow();
    executor.close();
  }
}
