package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Predicate;
import org.baton.core.block.SealedRun;
import org.baton.core.timing.Crowding;
import org.jspecify.annotations.Nullable;

/**
 * Copies a follower's runs into its ring, on the node thread. While slots wake that thread often, a
 * send waits for the next one, which saves a wake-up and makes runs longer.
 */
public final class RunForwarder {
  /** So many messages between two wake-ups show traffic that will cause another soon. */
  private static final int MIN_BUSY_MESSAGE_COUNT = 32;

  private static final long MAX_SEND_DELAY_NANOS = MILLISECONDS.toNanos(25);
  private static final long FULL_RING_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private final SendQueue queue;
  private final Predicate<SealedRun> ring;
  private final long maxSendDelayNanos;
  private final long minSendDelayNanos;
  private volatile boolean isPollScheduled;
  private @Nullable SealedRun refusedRun;
  private long term;
  private long executedIndex;
  private long executionNanos;
  private long pollDeadlineNanos;

  /** {@code ring} takes a run, or returns false if it is full. */
  public RunForwarder(
      SendQueue queue, Predicate<SealedRun> ring, Crowding crowding, long nowNanos) {
    maxSendDelayNanos = MAX_SEND_DELAY_NANOS + 8 * crowding.getSlotIntervalNanos();
    minSendDelayNanos = 4 * crowding.getSlotIntervalNanos();
    this.queue = queue;
    this.ring = ring;
    executionNanos = nowNanos;
    pollDeadlineNanos = nowNanos;
  }

  /** Tells whether a send needs no wake-up of the node thread. Thread-safe. */
  public boolean isPollScheduled() {
    return isPollScheduled;
  }

  /** Forwards what the credit allows, and returns the longest time until the next call. */
  public long forwardRuns(long currentTerm, long currentIndex, long nowNanos) {
    if (currentTerm != term) {
      term = currentTerm;
      refusedRun = null;
      queue.repeatUnacceptedRuns();
    }
    if (currentIndex > executedIndex) {
      long delayNanos = 2 * (nowNanos - executionNanos);
      if (currentIndex - executedIndex >= MIN_BUSY_MESSAGE_COUNT
          && delayNanos <= maxSendDelayNanos) {
        pollDeadlineNanos = nowNanos + Math.max(delayNanos, minSendDelayNanos);
      }
      executedIndex = currentIndex;
      executionNanos = nowNanos;
    }
    isPollScheduled = pollDeadlineNanos - nowNanos > 0;
    SealedRun run = refusedRun == null ? queue.pollRun() : refusedRun;
    while (run != null && (run.isReleased() || ring.test(run))) {
      run = queue.pollRun();
    }
    refusedRun = run;
    if (run != null) {
      return FULL_RING_DELAY_NANOS;
    }
    return isPollScheduled ? pollDeadlineNanos - nowNanos : Long.MAX_VALUE;
  }
}
