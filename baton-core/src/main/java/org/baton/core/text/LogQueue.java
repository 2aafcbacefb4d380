package org.baton.core.text;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/**
 * Passes log lines to their backend on its own thread, so that no caller waits for a full pipe or a
 * slow disk. It counts the lines that repeat too often or do not fit. Thread-safe.
 */
final class LogQueue {
  static final int CAPACITY = 4096;
  static final int MAX_REPEATS_PER_WINDOW = 20;
  private static final long REPEAT_WINDOW_SECONDS = 10;

  /** The backend's timestamp is the time of the write, so a line states any longer delay. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);

  record Line(Logger backend, Level level, String text, @Nullable Throwable error) {
    void write(String suffix) {
      switch (level) {
        case TRACE -> backend.trace(text + suffix, error);
        case DEBUG -> backend.debug(text + suffix, error);
        case INFO -> backend.info(text + suffix, error);
        case WARN -> backend.warn(text + suffix, error);
        case ERROR -> backend.error(text + suffix, error);
      }
    }
  }

  private record Origin(String loggerName, String pattern, String threadName) {}

  private record Repeats(long count, Line lastLine) {}

  private final ScheduledExecutorService writer;
  private final Map<Origin, Repeats> repeatsByOrigin = new HashMap<>();
  private int queuedCount;
  private long droppedCount;

  /** {@code writer} must have one thread. */
  LogQueue(ScheduledExecutorService writer) {
    this.writer = writer;
  }

  /** Starts a queue that runs until the JVM exits, and is flushed then. */
  static LogQueue start() {
    var threads = Thread.ofPlatform().name("baton-log").inheritInheritableThreadLocals(false);
    var queue =
        new LogQueue(Executors.newSingleThreadScheduledExecutor(threads.daemon().factory()));
    try {
      Runtime.getRuntime().addShutdownHook(threads.unstarted(queue::flush));
    } catch (IllegalStateException _) {
      // The JVM is already exiting.
    }
    return queue;
  }

  void addLine(Line line) {
    enqueue(line, Thread.currentThread().getName());
  }

  /** Only counts {@code line} if this thread has used {@code pattern} too often in this window. */
  synchronized void addOrCountLine(Line line, String pattern) {
    var origin = new Origin(line.backend().getName(), pattern, Thread.currentThread().getName());
    Repeats previous = repeatsByOrigin.get(origin);
    long count = previous == null ? 1 : previous.count() + 1;
    repeatsByOrigin.put(
        origin, new Repeats(count, new Line(line.backend(), line.level(), line.text(), null)));
    if (count == 1) {
      var _ = writer.schedule(() -> endWindow(origin), REPEAT_WINDOW_SECONDS, SECONDS);
    }
    if (count <= MAX_REPEATS_PER_WINDOW) {
      addLine(line);
    }
  }

  /** Waits up to 1 s until all lines and counts are written. */
  void flush() {
    synchronized (this) {
      List.copyOf(repeatsByOrigin.keySet()).forEach(this::endWindow);
    }
    var written = new CountDownLatch(1);
    writer.execute(written::countDown);
    try {
      var _ = written.await(MAX_DELAY_NANOS, NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void endWindow(Origin origin) {
    Repeats repeats = repeatsByOrigin.remove(origin);
    if (repeats != null && repeats.count() > MAX_REPEATS_PER_WINDOW) {
      Line last = repeats.lastLine();
      long omittedCount = repeats.count() - MAX_REPEATS_PER_WINDOW;
      String text = omittedCount + " similar lines were omitted; the last: " + last.text();
      enqueue(new Line(last.backend(), last.level(), text, null), origin.threadName());
    }
  }

  private synchronized void enqueue(Line line, String threadName) {
    if (queuedCount == CAPACITY) {
      droppedCount++;
      return;
    }
    queuedCount++;
    long queuedNanos = System.nanoTime();
    writer.execute(() -> writeLine(line, threadName, System.nanoTime() - queuedNanos));
  }

  private void writeLine(Line line, String threadName, long delayNanos) {
    // Backends print the thread's name, which identifies the member.
    Thread.currentThread().setName(threadName + "/log");
    try {
      line.write(
          delayNanos > MAX_DELAY_NANOS
              ? " (logged " + NANOSECONDS.toMillis(delayNanos) + " ms earlier)"
              : "");
    } finally {
      long lostCount = dequeue();
      if (lostCount > 0) {
        line.backend().warn("{} log lines were dropped, because the log was too slow", lostCount);
      }
      Thread.currentThread().setName("baton-log");
    }
  }

  /** Returns the number of dropped lines to report, which is 0 until the queue is empty. */
  private synchronized long dequeue() {
    long lostCount = --queuedCount == 0 ? droppedCount : 0;
    droppedCount -= lostCount;
    return lostCount;
  }
}
