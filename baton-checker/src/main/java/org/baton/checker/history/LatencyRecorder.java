package org.baton.checker.history;

import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/**
 * Records a latency histogram per interval of scheduled send time, and the delivery count and the
 * longest gap per interval of delivery time. An interval with a high latency also gets each
 * sender's maximum, because only the fault log tells which senders' messages a limit excludes.
 *
 * <p>The clock is read once per batch, after its last delivery, so no latency is understated.
 */
final class LatencyRecorder {
  /** Bounds the overstatement to the duration of this many callbacks. */
  private static final int MAX_BATCH_SIZE = 64;

  private static final int OPEN_INTERVAL_COUNT = 16;
  private static final int RECENT_SAMPLE_STRIDE = 16;
  private static final long MAX_LATENCY_NANOS = 1L << 39;

  private static final class OpenInterval {
    final Histogram histogram = LatencyLog.createHistogram();
    int[] maxMicrosBySender = {};
    long interval;
    long maxNanos;
  }

  private final LongSupplier clock;
  private final RecordStream intervals;
  private final RecordStream histograms;
  private final RecordStream outliers;
  private final OpenInterval[] openIntervals = new OpenInterval[OPEN_INTERVAL_COUNT];
  private Histogram recentLatencies = LatencyLog.createHistogram();
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private int senderCount;
  private int nextSampleIndex;
  private long deliveryInterval = Long.MIN_VALUE;
  private long deliveryCount;
  private long lastDeliveryNanos;
  private long maxGapNanos;

  // Confined to the delivery thread.
  private final long[] batchScheduledNanos = new long[MAX_BATCH_SIZE];
  private final int[] batchSenderIndexes = new int[MAX_BATCH_SIZE];
  private int batchSize;

  LatencyRecorder(HistorySink sink, LongSupplier clock) {
    this.clock = clock;
    intervals = new RecordStream(sink, RecordStream.Type.INTERVALS);
    histograms = new RecordStream(sink, RecordStream.Type.HISTOGRAMS);
    outliers = new RecordStream(sink, RecordStream.Type.OUTLIERS);
    Arrays.setAll(openIntervals, _ -> new OpenInterval());
  }

  /** Returns the new sender's index, which is that of its record in the stream of senders. */
  synchronized int addSender() {
    for (OpenInterval open : openIntervals) {
      if (open.maxMicrosBySender.length == senderCount) {
        open.maxMicrosBySender = Arrays.copyOf(open.maxMicrosBySender, 2 * senderCount + 1);
      }
    }
    return senderCount++;
  }

  /** A {@code scheduledNanos} in the future counts as the time of the delivery. */
  void addDelivery(int senderIndex, long scheduledNanos, boolean isEndOfBatch) {
    batchSenderIndexes[batchSize] = senderIndex;
    batchScheduledNanos[batchSize] = scheduledNanos;
    if (++batchSize == MAX_BATCH_SIZE || isEndOfBatch) {
      recordBatch();
    }
  }

  /** Records the deliveries that were added since the last call. Delivery thread only. */
  synchronized void recordBatch() {
    if (batchSize == 0) {
      return;
    }
    long nowNanos = clock.getAsLong();
    countDeliveries(nowNanos);
    for (int index = 0; index < batchSize; ) {
      index = recordLatencies(index, nowNanos);
    }
    for (; nextSampleIndex < batchSize; nextSampleIndex += RECENT_SAMPLE_STRIDE) {
      recentLatencies.recordValue(computeLatency(batchScheduledNanos[nextSampleIndex], nowNanos));
    }
    nextSampleIndex -= batchSize;
    batchSize = 0;
  }

  /** Returns a sample of the latencies since the last call. */
  synchronized Histogram takeRecentLatencies() {
    Histogram result = recentLatencies;
    recentLatencies = LatencyLog.createHistogram();
    return result;
  }

  /** Writes the current delivery interval, and the scheduled intervals below {@code limit}. */
  synchronized void flushBefore(long limit) {
    if (deliveryCount > 0) {
      intervals.append(deliveryInterval, deliveryCount, maxGapNanos);
      deliveryCount = 0;
      maxGapNanos = 0;
    }
    for (OpenInterval open : openIntervals) {
      if (open.interval < limit) {
        flushInterval(open);
      }
    }
  }

  private void countDeliveries(long nowNanos) {
    long currentInterval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (currentInterval != deliveryInterval) {
      if (deliveryInterval == Long.MIN_VALUE) {
        lastDeliveryNanos = nowNanos;
      }
      flushBefore(currentInterval - 2);
      deliveryInterval = currentInterval;
    }
    deliveryCount += batchSize;
    maxGapNanos = Math.max(maxGapNanos, nowNanos - lastDeliveryNanos);
    lastDeliveryNanos = nowNanos;
  }

  /**
   * Records the batch from {@code index} while its interval is the same. Returns the next index.
   */
  private int recordLatencies(int index, long nowNanos) {
    OpenInterval open =
        openInterval(Math.floorDiv(Math.min(batchScheduledNanos[index], nowNanos), INTERVAL_NANOS));
    long startNanos = open.interval * INTERVAL_NANOS;
    int[] maxMicros = open.maxMicrosBySender;
    do {
      long latencyNanos = computeLatency(batchScheduledNanos[index], nowNanos);
      int sender = batchSenderIndexes[index];
      open.histogram.recordValue(latencyNanos);
      open.maxNanos = Math.max(open.maxNanos, latencyNanos);
      maxMicros[sender] = Math.max(maxMicros[sender], (int) ((latencyNanos + 999) / 1000));
    } while (++index < batchSize
        && batchScheduledNanos[index] >= startNanos
        && batchScheduledNanos[index] < startNanos + INTERVAL_NANOS);
    return index;
  }

  private static long computeLatency(long scheduledNanos, long nowNanos) {
    return Math.clamp(nowNanos - Math.min(scheduledNanos, nowNanos), 0, MAX_LATENCY_NANOS);
  }

  private OpenInterval openInterval(long interval) {
    OpenInterval open = openIntervals[(int) (interval & (OPEN_INTERVAL_COUNT - 1))];
    if (open.interval != interval) {
      flushInterval(open);
      open.interval = interval;
    }
    return open;
  }

  private void flushInterval(OpenInterval open) {
    if (open.histogram.getTotalCount() == 0) {
      return;
    }
    writeHistogram(open);
    if (open.maxNanos > LatencyLog.OUTLIER_NANOS) {
      writeSenderMaxima(open);
    }
    open.histogram.reset();
    open.maxNanos = 0;
    Arrays.fill(open.maxMicrosBySender, 0);
  }

  private void writeHistogram(OpenInterval open) {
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
  }

  private void writeSenderMaxima(OpenInterval open) {
    int arrayBytes = senderCount * Integer.BYTES;
    int offset = outliers.reserve(Long.BYTES + arrayBytes);
    ByteBuffer segment = outliers.getSegment().putLong(offset, open.interval);
    segment
        .slice(offset + Long.BYTES, arrayBytes)
        .order(segment.order())
        .asIntBuffer()
        .put(open.maxMicrosBySender, 0, senderCount);
    outliers.commit(Long.BYTES + arrayBytes);
  }
}
