package org.baton.core.latency;

/** Accumulates a {@link LatencyHistogram}. Thread-safe. */
public final class HistogramRecorder {
  private final long[] counts = new long[LatencyHistogram.BUCKET_COUNT];
  private double sumNanos;

  public synchronized void recordLatency(long latencyNanos, long count) {
    counts[LatencyHistogram.findBucket(latencyNanos)] += count;
    sumNanos += (double) latencyNanos * (double) count;
  }

  public synchronized LatencyHistogram getHistogram() {
    return new LatencyHistogram(counts.clone(), sumNanos / 1e9);
  }
}
