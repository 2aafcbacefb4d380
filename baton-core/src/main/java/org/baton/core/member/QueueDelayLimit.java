package org.baton.core.member;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Limits the time that messages wait in the send queue. With a limit on bytes alone, an overloaded
 * group queues minutes of traffic. See journal/backlog-control.md.
 *
 * <p>Once a message has waited too long, the queue may hold only as many as were accepted in the
 * last window. That lasts until a window passes without a refusal.
 */
final class QueueDelayLimit {
  /** Above the time after which a lost majority is reported as such. */
  static final long MAX_DELAY_NANOS = SECONDS.toNanos(4);

  static final long WINDOW_NANOS = SECONDS.toNanos(2);

  /** The clock is read for one in this many messages. The queue may always hold as many. */
  static final int SAMPLE_STRIDE = 64;

  private static final long MIN_SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private record Sample(long sequence, long queuedNanos) {}

  private final LongSupplier clock;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private boolean active;
  private boolean refusedInWindow;
  private long acceptedSequence;
  private long lastAcceptedNanos;
  private long windowStartNanos;
  private long windowStartSequence;
  private long previousWindowCount;

  QueueDelayLimit(LongSupplier clock) {
    this.clock = clock;
    this.windowStartNanos = clock.getAsLong();
  }

  /** Returns false if the message that would get {@code sequence} must be refused. */
  boolean tryAdmit(long sequence) {
    if (active && sequence == acceptedSequence + 1) {
      // Only an acceptance starts a new window, and an empty queue has none.
      active = clock.getAsLong() - lastAcceptedNanos < WINDOW_NANOS;
    }
    if (!active) {
      return true;
    }
    long recentCount = Math.max(previousWindowCount, acceptedSequence - windowStartSequence);
    boolean fits = sequence - acceptedSequence <= recentCount + SAMPLE_STRIDE;
    refusedInWindow |= !fits;
    return fits;
  }

  void recordQueued(long sequence) {
    if (sequence % SAMPLE_STRIDE == 0) {
      long nowNanos = clock.getAsLong();
      if (samples.isEmpty()
          || nowNanos - samples.getLast().queuedNanos() >= MIN_SAMPLE_INTERVAL_NANOS) {
        samples.add(new Sample(sequence, nowNanos));
      }
      active |= nowNanos - samples.getFirst().queuedNanos() > MAX_DELAY_NANOS;
    }
  }

  void recordAccepted(long sequence) {
    acceptedSequence = sequence;
    while (!samples.isEmpty() && samples.getFirst().sequence() <= sequence) {
      samples.removeFirst();
    }
    long nowNanos = clock.getAsLong();
    lastAcceptedNanos = nowNanos;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      previousWindowCount = sequence - windowStartSequence;
      windowStartSequence = sequence;
      windowStartNanos = nowNanos;
      active &= refusedInWindow;
      refusedInWindow = false;
    }
  }
}
