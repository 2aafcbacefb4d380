package org.baton.checker.history;

import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Records a latency histogram per interval of scheduled send time, and the delivery count and the
 * longest gap per interval of delivery time. High latencies are also recorded per sender, because
 * only the fault log tells which senders' messages a limit excludes.
 *
 * <p>The final flush comes from another thread. Only flushes and structural changes take the lock,
 * so in a run that has not drained, a concurrent delivery can lose its sample, but nothing more.
 */
final class LatencyRecorder {
  private static final int OPEN_INTERVAL_COUNT = 16;
  private static final long MAX_LATENCY_NANOS = 1L << 39;

  /** A sender's highest latency in the interval of its latest message. */
  static final class SenderPeak {
    private final long senderId;
    private long interval;
    private long latencyNanos;

    private SenderPeak(long senderId) {
      this.senderId = senderId;
    }
  }

  private static final class OpenInterval {
    final Histogram histogram = LatencyLog.createHistogram();
    long interval;
    long maxNanos;
  }

  private final RecordStream intervals;
  private final RecordStream histograms;
  private final RecordStream outliers;
  private final @Nullable OpenInterval[] openIntervals = new OpenInterval[OPEN_INTERVAL_COUNT];
  private final List<SenderPeak> peaks = new ArrayList<>();
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private long deliveryInterval = Long.MIN_VALUE;
  private long deliveryCount;
  private long lastDeliveryNanos;
  private long maxGapNanos;

  LatencyRecorder(HistorySink sink) {
    intervals = new RecordStream(sink, RecordStream.Type.INTERVALS);
    histograms = new RecordStream(sink, RecordStream.Type.HISTOGRAMS);
    outliers = new RecordStream(sink, RecordStream.Type.OUTLIERS);
  }

  synchronized SenderPeak addSender(long senderId) {
    peaks.add(new SenderPeak(senderId));
    return peaks.getLast();
  }

  void recordDelivery(SenderPeak peak, long scheduledNanos, long nowNanos) {
    long currentInterval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (currentInterval != deliveryInterval) {
      if (deliveryInterval == Long.MIN_VALUE) {
        lastDeliveryNanos = nowNanos;
      }
      flushBefore(currentInterval - 2);
      deliveryInterval = currentInterval;
    }
    deliveryCount++;
    maxGapNanos = Math.max(maxGapNanos, nowNanos - lastDeliveryNanos);
    lastDeliveryNanos = nowNanos;

    long latencyNanos = Math.clamp(nowNanos - scheduledNanos, 0, MAX_LATENCY_NANOS);
    long interval = Math.floorDiv(scheduledNanos, INTERVAL_NANOS);
    OpenInterval open = openInterval(interval);
    if (latencyNanos <= open.histogram.getHighestTrackableValue()) {
      open.histogram.recordValue(latencyNanos);
    } else {
      recordWithResize(open.histogram, latencyNanos);
    }
    open.maxNanos = Math.max(open.maxNanos, latencyNanos);
    if (latencyNanos > LatencyLog.OUTLIER_NANOS) {
      if (peak.interval != interval) {
        flushPeak(peak);
        peak.interval = interval;
      }
      peak.latencyNanos = Math.max(peak.latencyNanos, latencyNanos);
    }
  }

  /** Writes the current delivery interval, and the scheduled intervals below {@code limit}. */
  synchronized void flushBefore(long limit) {
    if (deliveryCount > 0) {
      intervals.append(deliveryInterval, deliveryCount, maxGapNanos);
      deliveryCount = 0;
      maxGapNanos = 0;
    }
    for (OpenInterval open : openIntervals) {
      if (open != null && open.interval < limit) {
        flushHistogram(open);
      }
    }
    for (int i = 0; i < peaks.size(); i++) {
      if (peaks.get(i).interval < limit) {
        flushPeak(peaks.get(i));
      }
    }
  }

  private synchronized void recordWithResize(Histogram histogram, long latencyNanos) {
    histogram.recordValue(latencyNanos);
  }

  private OpenInterval openInterval(long interval) {
    int slot = (int) (interval & (OPEN_INTERVAL_COUNT - 1));
    OpenInterval open = openIntervals[slot];
    if (open == null) {
      open = new OpenInterval();
      openIntervals[slot] = open;
    }
    if (open.interval != interval) {
      flushHistogram(open);
      open.interval = interval;
    }
    return open;
  }

  private synchronized void flushHistogram(OpenInterval open) {
    if (open.histogram.getTotalCount() == 0) {
      return;
    }
    if (scratch.capacity() < open.histogram.getNeededByteBufferCapacity()) {
      scratch = ByteBuffer.allocate(open.histogram.getNeededByteBufferCapacity());
    }
    int encodedLength = open.histogram.encodeIntoByteBuffer(scratch.clear());
    int offset = histograms.reserve(16 + encodedLength);
    histograms
        .getSegment()
        .putLong(offset, open.interval)
        .putLong(offset + 8, open.maxNanos)
        .put(offset + 16, scratch, 0, encodedLength);
    histograms.commit(16 + encodedLength);
    open.histogram.reset();
    open.maxNanos = 0;
  }

  private synchronized void flushPeak(SenderPeak peak) {
    if (peak.latencyNanos > 0) {
      outliers.append(peak.interval, peak.senderId, peak.latencyNanos);
      peak.latencyNanos = 0;
    }
  }
}
