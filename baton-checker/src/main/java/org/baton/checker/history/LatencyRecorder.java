package org.baton.checker.history;

import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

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

  /** Intervals share an entry of the table only at latencies above 100 s. */
  private static final int INTERVAL_TABLE_SIZE = 1024;

  private static final int MIN_IDLE_INTERVALS = 2;
  private static final int RECENT_SAMPLE_STRIDE = 16;

  private static final class OpenInterval {
    final LatencyCounts counts = new LatencyCounts();
    int[] maxMicrosBySender = {};
    long interval;
    long totalCount;
    long maxNanos;
    long lastDeliveryInterval;
  }

  private final LongSupplier clock;
  private final RecordStream intervals;
  private final RecordStream histograms;
  private final RecordStream outliers;
  private final @Nullable OpenInterval[] intervalTable = new OpenInterval[INTERVAL_TABLE_SIZE];
  private final Queue<OpenInterval> openIntervals = new ArrayDeque<>();
  private final Deque<OpenInterval> freeIntervals = new ArrayDeque<>();
  private final int[] countsByStep = new int[(int) (INTERVAL_NANOS / DeliveryTimes.STEP_NANOS) + 1];
  private final Histogram histogram = LatencyLog.createHistogram();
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
  }

  /** Returns the new sender's index, which is that of its record in the stream of senders. */
  synchronized int addSender() {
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

  /** Writes everything but the current batch. */
  synchronized void flush() {
    flushIdleIntervals(Long.MAX_VALUE);
  }

  /**
   * Writes the delivery interval that has ended, and each scheduled interval that has been idle for
   * longer than its last latency. So the age of an interval doubles between two of its records,
   * however many senders lag.
   */
  private void flushIdleIntervals(long currentInterval) {
    if (deliveryCount > 0) {
      writeDeliveryInterval();
      deliveryCount = 0;
      maxGapNanos = 0;
    }
    for (int remaining = openIntervals.size(); remaining > 0; remaining--) {
      OpenInterval open = openIntervals.remove();
      long idleLimit = Math.max(MIN_IDLE_INTERVALS, open.lastDeliveryInterval - open.interval);
      if (currentInterval > open.lastDeliveryInterval + idleLimit) {
        flushInterval(open);
        intervalTable[getTableIndex(open.interval)] = null;
        freeIntervals.push(open);
      } else {
        openIntervals.add(open);
      }
    }
  }

  /** Writes three longs, and then the entries that {@link DeliveryTimes} reads. */
  private void writeDeliveryInterval() {
    int offset =
        intervals.reserve(DeliveryTimes.ENTRIES_OFFSET + countsByStep.length * Integer.BYTES);
    ByteBuffer segment = intervals.getSegment();
    segment
        .putLong(offset, deliveryInterval)
        .putLong(offset + 8, deliveryCount)
        .putLong(offset + 16, maxGapNanos);
    int length = DeliveryTimes.ENTRIES_OFFSET;
    for (int step = 0; step < countsByStep.length; step++) {
      if (countsByStep[step] > 0) {
        segment.putInt(offset + length, step << DeliveryTimes.COUNT_BITS | countsByStep[step]);
        length += Integer.BYTES;
        countsByStep[step] = 0;
      }
    }
    intervals.commit(length);
  }

  private void countDeliveries(long nowNanos) {
    long currentInterval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (currentInterval != deliveryInterval) {
      if (deliveryInterval == Long.MIN_VALUE) {
        lastDeliveryNanos = nowNanos;
      }
      flushIdleIntervals(currentInterval);
      deliveryInterval = currentInterval;
    }
    deliveryCount += batchSize;
    long elapsedNanos = nowNanos - currentInterval * INTERVAL_NANOS;
    countsByStep[(int) Math.ceilDiv(elapsedNanos, DeliveryTimes.STEP_NANOS)] += batchSize;
    maxGapNanos = Math.max(maxGapNanos, nowNanos - lastDeliveryNanos);
    lastDeliveryNanos = nowNanos;
  }

  /**
   * Records the batch from {@code index} while its interval is the same. Returns the next index.
   */
  private int recordLatencies(int firstIndex, long nowNanos) {
    long firstNanos = Math.min(batchScheduledNanos[firstIndex], nowNanos);
    OpenInterval open = openInterval(Math.floorDiv(firstNanos, INTERVAL_NANOS));
    long startNanos = open.interval * INTERVAL_NANOS;
    int[] maxMicros = open.maxMicrosBySender;
    LatencyCounts counts = open.counts;
    long maxNanos = open.maxNanos;
    int index = firstIndex;
    do {
      long latencyNanos = computeLatency(batchScheduledNanos[index], nowNanos);
      int sender = batchSenderIndexes[index];
      counts.addLatency(latencyNanos);
      maxNanos = Math.max(maxNanos, latencyNanos);
      if (latencyNanos > 1000L * maxMicros[sender]) {
        maxMicros[sender] = (int) Math.ceilDiv(latencyNanos, 1000);
      }
    } while (++index < batchSize
        && Long.compareUnsigned(batchScheduledNanos[index] - startNanos, INTERVAL_NANOS) < 0);
    open.maxNanos = maxNanos;
    open.totalCount += index - firstIndex;
    return index;
  }

  private static long computeLatency(long scheduledNanos, long nowNanos) {
    return Math.clamp(nowNanos - Math.min(scheduledNanos, nowNanos), 0, LatencyCounts.MAX_NANOS);
  }

  private OpenInterval openInterval(long interval) {
    OpenInterval open = intervalTable[getTableIndex(interval)];
    if (open == null) {
      open = freeIntervals.isEmpty() ? new OpenInterval() : freeIntervals.pop();
      intervalTable[getTableIndex(interval)] = open;
      openIntervals.add(open);
    } else if (open.interval != interval) {
      flushInterval(open);
    }
    if (open.maxMicrosBySender.length < senderCount) {
      open.maxMicrosBySender = Arrays.copyOf(open.maxMicrosBySender, senderCount);
    }
    open.interval = interval;
    open.lastDeliveryInterval = deliveryInterval;
    return open;
  }

  private static int getTableIndex(long interval) {
    return (int) (interval & (INTERVAL_TABLE_SIZE - 1));
  }

  private void flushInterval(OpenInterval open) {
    if (open.totalCount == 0) {
      return;
    }
    open.counts.moveTo(histogram, open.totalCount, open.maxNanos);
    if (scratch.capacity() < histogram.getNeededByteBufferCapacity()) {
      scratch = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    }
    writeHistogram(histograms, open.interval, open.maxNanos, histogram, scratch);
    if (open.maxNanos > LatencyLog.OUTLIER_NANOS) {
      writeSenderMaxima(outliers, open.interval, open.maxMicrosBySender);
    }
    histogram.reset();
    open.totalCount = 0;
    open.maxNanos = 0;
    Arrays.fill(open.maxMicrosBySender, 0);
  }

  static void writeHistogram(
      RecordStream stream, long interval, long maxNanos, Histogram histogram, ByteBuffer scratch) {
    int encodedLength = histogram.encodeIntoByteBuffer(scratch.clear());
    int offset = stream.reserve(16 + encodedLength);
    stream
        .getSegment()
        .putLong(offset, interval)
        .putLong(offset + 8, maxNanos)
        .put(offset + 16, scratch, 0, encodedLength);
    stream.commit(16 + encodedLength);
  }

  static void writeSenderMaxima(RecordStream stream, long interval, int[] maxMicrosBySender) {
    int arrayBytes = maxMicrosBySender.length * Integer.BYTES;
    int offset = stream.reserve(Long.BYTES + arrayBytes);
    ByteBuffer segment = stream.getSegment().putLong(offset, interval);
    segment
        .slice(offset + Long.BYTES, arrayBytes)
        .order(segment.order())
        .asIntBuffer()
        .put(maxMicrosBySender);
    stream.commit(Long.BYTES + arrayBytes);
  }
}
