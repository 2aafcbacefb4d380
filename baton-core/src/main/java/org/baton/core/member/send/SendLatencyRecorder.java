package org.baton.core.member.send;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.baton.core.latency.HistogramRecorder;
import org.baton.core.latency.LatencyHistogram;

/**
 * Measures this member's messages from send to acceptance, without reading the clock for each. The
 * messages of a batch share the time of its first. The lock of the {@link SendQueue} guards it.
 */
public final class SendLatencyRecorder {
  private record Batch(long firstSequence, long sendNanos) {}

  private final LongSupplier clock;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final HistogramRecorder latencies = new HistogramRecorder();
  private volatile boolean isBatchEnded = true;
  private long batchNanos;
  private long countedSequence;

  SendLatencyRecorder(LongSupplier clock) {
    this.clock = clock;
  }

  /** Called whenever the member reads its node's stream. Thread-safe. */
  public void endBatch() {
    isBatchEnded = true;
  }

  void recordSend(long sequence, boolean startsBatch) {
    if (startsBatch || isBatchEnded) {
      isBatchEnded = false;
      batches.add(new Batch(sequence, clock.getAsLong()));
    }
  }

  void recordAccepted(long sequence) {
    long nowNanos = clock.getAsLong();
    while (countedSequence < sequence) {
      Batch next = batches.peek();
      if (next != null && next.firstSequence() <= countedSequence + 1) {
        batchNanos = batches.remove().sendNanos();
        next = batches.peek();
      }
      long lastSequence = next == null ? sequence : Math.min(next.firstSequence() - 1, sequence);
      latencies.recordLatency(nowNanos - batchNanos, lastSequence - countedSequence);
      countedSequence = lastSequence;
    }
  }

  /** Thread-safe. */
  public LatencyHistogram getHistogram() {
    return latencies.getHistogram();
  }
}
