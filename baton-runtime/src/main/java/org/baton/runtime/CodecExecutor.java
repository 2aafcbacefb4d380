package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads that compress and decompress for the protocol thread. A hypervisor can delay their
 * wake-up by milliseconds, so an idle protocol thread takes back a task that has not started. See
 * journal/decisions/codec-workers.md.
 */
final class CodecExecutor implements Executor {
  /** Handing off smaller tasks costs CPU time, and shortens no latency. */
  private static final int MIN_OFFLOADED_BYTES = 32 << 10;

  /** Several times an undelayed wake-up. */
  private static final long START_TIMEOUT_NANOS = MICROSECONDS.toNanos(250);

  /**
   * The host of a hot sender needs over two. The count of CPUs is no guide, because
   * bin/member-options lowers it on a shared host.
   */
  static final int THREAD_COUNT = 4;

  private final class QueuedTask implements Runnable {
    final Runnable task;
    final long deadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;

    QueuedTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      runningCount.incrementAndGet();
      try {
        task.run();
      } finally {
        runningCount.decrementAndGet();
      }
    }
  }

  private final AtomicInteger runningCount = new AtomicInteger();
  private final ThreadPoolExecutor pool;
  private final boolean hasSingleCpu;

  CodecExecutor(ThreadFactory threads, int cpuCount) {
    hasSingleCpu = cpuCount == 1;
    pool =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            SECONDS,
            new LinkedBlockingQueue<>(),
            threads,
            (task, _) -> task.run());
  }

  /** See {@link org.baton.core.platform.Platform#getCodecExecutor}. */
  Executor selectExecutor(int byteCount) {
    return byteCount < MIN_OFFLOADED_BYTES || hasSingleCpu ? Runnable::run : this;
  }

  @Override
  public void execute(Runnable task) {
    pool.execute(new QueuedTask(task));
  }

  /** Returns the time until the oldest task is overdue, or Long.MAX_VALUE. */
  long getDelayNanos(long nowNanos) {
    return pool.getQueue().peek() instanceof QueuedTask oldest
        ? Math.max(oldest.deadlineNanos - nowNanos, 0)
        : Long.MAX_VALUE;
  }

  /**
   * Runs the oldest task if it is overdue, unless all threads are at work.
   *
   * @return the time until the next call is due, or Long.MAX_VALUE
   */
  long runOverdueTask(long nowNanos) {
    long delayNanos = getDelayNanos(nowNanos);
    if (delayNanos > 0) {
      return delayNanos;
    }
    if (runningCount.get() >= THREAD_COUNT) {
      return Long.MAX_VALUE;
    }
    Runnable task = pool.getQueue().poll();
    if (task != null) {
      task.run();
    }
    return 0;
  }

  /** The queued tasks still run, and later ones run on the calling thread. */
  void shutDown() {
    pool.shutdown();
  }
}
