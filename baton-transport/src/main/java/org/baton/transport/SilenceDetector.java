package org.baton.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;

/**
 * Notices that the other end of a connection has stopped reading its frames. TCP cannot, because a
 * proxy acknowledges bytes that it never forwards.
 *
 * <p>An end that reads data acknowledges it, unless it has written within the acknowledgement
 * interval. So data that is written after a longer time without input must get an answer.
 */
final class SilenceDetector {
  /** Above the 1 s pause that is tolerated, and far enough below the 2.3 s of an eviction. */
  static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(1100);

  static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = TIMEOUT_NANOS / 5;

  /** The margin covers clocks that run at different rates. */
  static final long MAX_INPUT_GAP_NANOS = ACKNOWLEDGEMENT_INTERVAL_NANOS * 9 / 8;

  private final EventExecutor loop;
  private final Runnable onSilence;
  private long lastReadNanos = System.nanoTime();
  private long lastWriteNanos = lastReadNanos - ACKNOWLEDGEMENT_INTERVAL_NANOS;
  private long deadlineNanos;
  private boolean awaitsAnswer;
  private boolean isCheckScheduled;
  private boolean isSilent;

  SilenceDetector(EventExecutor loop, Runnable onSilence) {
    this.loop = loop;
    this.onSilence = onSilence;
  }

  boolean isSilent() {
    return isSilent;
  }

  long getLastReadNanos() {
    return lastReadNanos;
  }

  void recordRead() {
    lastReadNanos = System.nanoTime();
    awaitsAnswer = false;
    isSilent = false;
  }

  void recordDataWritten() {
    lastWriteNanos = System.nanoTime();
    if (!awaitsAnswer && lastWriteNanos - lastReadNanos > MAX_INPUT_GAP_NANOS) {
      awaitsAnswer = true;
      deadlineNanos = lastWriteNanos + TIMEOUT_NANOS;
      scheduleCheck(TIMEOUT_NANOS);
    }
  }

  /** Tells whether the last read needs an acknowledgement, which the caller then writes. */
  boolean pollAcknowledgement() {
    boolean isDue = lastReadNanos - lastWriteNanos >= ACKNOWLEDGEMENT_INTERVAL_NANOS;
    if (isDue) {
      lastWriteNanos = lastReadNanos;
    }
    return isDue;
  }

  private void scheduleCheck(long delayNanos) {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(this::checkDeadline, delayNanos, NANOSECONDS);
    }
  }

  private void checkDeadline() {
    isCheckScheduled = false;
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (awaitsAnswer && remainingNanos > 0) {
      scheduleCheck(remainingNanos);
    } else if (awaitsAnswer) {
      isSilent = true;
      onSilence.run();
    }
  }
}
