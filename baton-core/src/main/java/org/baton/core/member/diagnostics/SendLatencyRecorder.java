package org.baton.core.member.diagnostics;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.baton.core.latency.HistogramRecorder;
import org.baton.core.latency.LatencyHistogram;

/**
 * Measures this member's messages from send to acceptance, without touching single messages. The
 * protocol thread notes the last sequence number each time it wakes up, and the messages since the
 * previous wake-up share that time.
 */
public final class SendLatencyRecorder {
  private record Batch(long lastSequence, long queuedNanos) {}

  private final LongSupplier clock;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final HistogramRecorder latencies = new HistogramRecorder();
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
      latencies.recordLatency(clock.getAsLong() - batch.queuedNanos(), messageCount);
      countedSequence += messageCount;
    }
  }

  /** Thread-safe. */
  public LatencyHistogram getHistogram() {
    return latencies.getHistogram();
  }
}
