package org.baton.subscriber;

/** The thread that runs one end of subscriptions, and their connections. Thread-safe. */
public interface Scheduler {
  /** Returns a monotonic time with an arbitrary origin. */
  long nanoTime();

  /** Drops {@code task} if the thread has ended. */
  void schedule(long delayNanos, Runnable task);
}
