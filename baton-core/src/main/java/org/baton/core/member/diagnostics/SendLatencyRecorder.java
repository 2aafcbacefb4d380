package org.baton.core.member.diagnostics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Measures this member's messages from send to acceptance, without touching single messages. The
 * protocol thread notes the last sequence number each time it wakes up, and the messages since the
 * previous wake-up share that time.
 */
public final class SendLatencyRecorder {
  private static final long[] UPPER_BOUNDS_NANOS =
      LatencyHistogram.UPPER_BOUNDS_MILLIS.stream().mapToLong(MILLISECONDS::toNanos).toArray();

  private record Batch(long lastSequence, long queuedNanos) {}

  private final LongSupplier clock;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final AtomicLongArray counts = new AtomicLongArray(LatencyHistogram.BUCKET_COUNT);
  private final AtomicLong sumMicros = new AtomicLong();
  private long queuedSequence;
  private long countedSequence;

  public SendLatencyRecorder(LongSupplier clock) {
    this.clock = clock;
  }

  /** The application has sent the messages up to {@code sequence}. */
  public void recordQueued(long sequence) {
    if (sequence > queuedSequence) {
      queuedSequence = sequence;
      batches.add(new Batch(sequence, clock.getAsLong()));
    }
  }

  public void recordAccepted(long sequence) {
    recordQueued(sequence);
    while (countedSequence < sequence) {
      Batch batch =
          batches.element().lastSequence() <= sequence ? batches.remove() : batches.element();
      long messageCount = Math.min(batch.lastSequence(), sequence) - countedSequence;
      long latencyNanos = clock.getAsLong() - batch.queuedNanos();
      int position = Arrays.binarySearch(UPPER_BOUNDS_NANOS, latencyNanos);
      counts.addAndGet(position < 0 ? -position - 1 : position, messageCount);
      sumMicros.addAndGet(messageCount * NANOSECONDS.toMicros(latencyNanos));
      countedSequence += messageCount;
    }
  }

  /** Thread-safe. */
  public LatencyHistogram getHistogram() {
    long[] copy = new long[counts.length()];
    Arrays.setAll(copy, counts::get);
    return new LatencyHistogram(copy, sumMicros.doubleValue() / 1e6);
  }
}
