package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** The timing of one history's deliveries, in intervals of {@link #INTERVAL_NANOS}. */
public final class LatencyLog {
  public static final long INTERVAL_NANOS = 100_000_000;

  /** Latencies above this value are also recorded with their sender. */
  public static final long OUTLIER_NANOS = 20_000_000;

  static final long UNIT_NANOS = 8192;

  /** Receives latencies of the messages scheduled in an interval. An interval can recur. */
  public interface HistogramVisitor {
    void visit(long intervalStartNanos, long maxNanos, Supplier<Histogram> histogram);
  }

  /** Receives the deliveries made in an interval, and the longest gap that ended in it. */
  public interface IntervalVisitor {
    void visit(long intervalStartNanos, long deliveryCount, long maxGapNanos);
  }

  /** Receives the highest latency of the messages that a sender scheduled in an interval. */
  public interface OutlierVisitor {
    void visit(long intervalStartNanos, long senderId, long latencyNanos);
  }

  private final List<ByteBuffer> segments;
  private final List<Long> senderIds;

  LatencyLog(List<ByteBuffer> segments, List<Long> senderIds) {
    this.senderIds = senderIds;
    this.segments = segments;
  }

  /** Returns an empty histogram of nanoseconds with the recorded precision: 1%, or 8 µs. */
  public static Histogram createHistogram() {
    Histogram histogram = new Histogram(UNIT_NANOS, 1L << 24, 2);
    histogram.setAutoResize(true);
    return histogram;
  }

  public void forEachHistogram(HistogramVisitor visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.HISTOGRAMS,
        (segment, offset, length) ->
            visitor.visit(
                segment.getLong(offset) * INTERVAL_NANOS,
                segment.getLong(offset + 8),
                () -> Histogram.decodeFromByteBuffer(segment.slice(offset + 16, length - 16), 0)));
  }

  public void forEachOutlier(OutlierVisitor visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.OUTLIERS,
        (segment, offset, length) -> {
          long startNanos = segment.getLong(offset) * INTERVAL_NANOS;
          for (int index = 0; index < (length - Long.BYTES) / Integer.BYTES; index++) {
            long latencyNanos = 1000L * segment.getInt(offset + Long.BYTES + index * Integer.BYTES);
            if (latencyNanos > OUTLIER_NANOS) {
              visitor.visit(startNanos, senderIds.get(index), latencyNanos);
            }
          }
        });
  }

  public void forEachInterval(IntervalVisitor visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.INTERVALS,
        (segment, offset, _) ->
            visitor.visit(
                segment.getLong(offset) * INTERVAL_NANOS,
                segment.getLong(offset + 8),
                segment.getLong(offset + 16)));
  }
}
