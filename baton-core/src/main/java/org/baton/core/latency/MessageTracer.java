package org.baton.core.latency;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.baton.api.Message;
import org.jspecify.annotations.Nullable;

/**
 * Follows a sample of this member's messages from the send to the callback. A sample counts for the
 * messages since the previous one, so a burst or a stall has its true weight. Any other message
 * costs one comparison at each end. Thread-safe. See journal/decisions/stage-latency.md.
 */
public final class MessageTracer {
  /** The mean time between two samples of one node. */
  private static final long NODE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final int MAX_PENDING_SAMPLES = 512;
  private static final long NONE = Long.MAX_VALUE;

  private static final class Sample {
    final long sequence;
    final long weight;
    final long sendNanos;
    @Nullable RunTrace trace;

    /** Converts the times of {@link #trace} to this member's clock. */
    long shiftNanos;

    Sample(long sequence, long weight, long sendNanos) {
      this.sequence = sequence;
      this.weight = weight;
      this.sendNanos = sendNanos;
    }
  }

  private final long memberId;
  private final LongSupplier clock;
  private final LongSupplier epochMicros;
  private final SplittableRandom random;
  private final Map<Stage, HistogramRecorder> recorders = new EnumMap<>(Stage.class);

  /** Never grows, so a send that runs out of memory cannot corrupt it. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>(MAX_PENDING_SAMPLES);

  private volatile long nextSendSequence;
  private volatile long nextDeliverySequence = NONE;
  private volatile long lastSampledSequence;
  private long lastSampleNanos;
  private long intervalNanos = NODE_INTERVAL_NANOS;

  /** The messages from the last sample to the next. */
  private long stride = 1;

  /** Creates a tracer for a member without a node. */
  public MessageTracer(long memberId, LongSupplier clock) {
    this(memberId, clock, () -> 0);
  }

  public MessageTracer(long memberId, LongSupplier clock, LongSupplier epochMicros) {
    this.epochMicros = epochMicros;
    this.memberId = memberId;
    this.clock = clock;
    this.random = new SplittableRandom(memberId);
    for (Stage stage : Stage.values()) {
      recorders.put(stage, new HistogramRecorder());
    }
  }

  /**
   * Returns the wall clock minus the platform clock. The platform clocks of a host's processes may
   * have different origins, but they share the wall clock.
   */
  public long readClockOffsetNanos() {
    return 1000 * epochMicros.getAsLong() - clock.getAsLong();
  }

  public void recordSend(long sequence) {
    if (sequence >= nextSendSequence) {
      addSample(sequence);
    }
  }

  private synchronized void addSample(long sequence) {
    long nowNanos = clock.getAsLong();
    if (samples.size() < MAX_PENDING_SAMPLES) {
      samples.add(new Sample(sequence, stride, nowNanos));
      lastSampledSequence = sequence;
      nextDeliverySequence = samples.getFirst().sequence;
    }
    // A random stride cannot follow the rhythm of a sender's batches.
    long meanStride = stride * intervalNanos / Math.max(nowNanos - lastSampleNanos, 1);
    meanStride = Math.clamp(meanStride, 1, 4 * stride);
    stride = meanStride - meanStride / 2 + random.nextLong(meanStride);
    lastSampleNanos = nowNanos;
    nextSendSequence = sequence + stride;
  }

  /** Called periodically, because the stride of a burst would outlast a calm period. */
  public synchronized void adjustSampling(int nodeMemberCount) {
    intervalNanos = nodeMemberCount * NODE_INTERVAL_NANOS;
    if (clock.getAsLong() - lastSampleNanos > 4 * intervalNanos) {
      stride = 1;
      nextSendSequence = 0;
    }
  }

  /** Tells whether the node should trace the run with these messages. */
  public boolean hasSampleIn(long firstSequence, long lastSequence) {
    if (lastSampledSequence < firstSequence) {
      return false;
    }
    synchronized (this) {
      for (Sample sample : samples) {
        if (sample.sequence >= firstSequence) {
          return sample.sequence <= lastSequence;
        }
      }
      return false;
    }
  }

  /** Called before the run's slot is passed to the delivery thread. */
  public void recordTrace(RunTrace trace) {
    if (trace.senderId() != memberId) {
      return;
    }
    synchronized (this) {
      for (Sample sample : samples) {
        if (sample.sequence >= trace.firstSequence() && sample.sequence <= trace.lastSequence()) {
          sample.trace = trace;
          sample.shiftNanos = trace.clockOffsetNanos() - readClockOffsetNanos();
        }
      }
    }
  }

  /** Called before the callback of every message. */
  public void recordDelivery(Message message) {
    // A sample can have a sequence that is never delivered, as a repetition under a name does.
    while (message.sender().id() == memberId && message.sequence() >= nextDeliverySequence) {
      completeSample();
    }
  }

  /** A sample has no trace if the node skipped its slot, or its delegate changed after it. */
  private synchronized void completeSample() {
    Sample sample = samples.remove();
    nextDeliverySequence = samples.isEmpty() ? NONE : samples.getFirst().sequence;
    RunTrace trace = sample.trace;
    if (trace == null) {
      return;
    }
    long[] endNanos = {
      trace.sentNanos(),
      trace.storedNanos(),
      trace.proposedNanos(),
      trace.executedNanos(),
      trace.durableNanos(),
    };
    long nowNanos = Math.max(clock.getAsLong(), sample.sendNanos);
    // A slot can arrive before its block, which leaves the ordering stage empty.
    long startNanos = sample.sendNanos;
    for (int index = 0; index < endNanos.length; index++) {
      long durationNanos =
          Math.clamp(endNanos[index] + sample.shiftNanos - startNanos, 0, nowNanos - startNanos);
      getRecorder(Stage.PATH.get(index)).recordLatency(durationNanos, sample.weight);
      startNanos += durationNanos;
    }
    getRecorder(Stage.DELIVERY).recordLatency(nowNanos - startNanos, sample.weight);
    getRecorder(Stage.TOTAL).recordLatency(nowNanos - sample.sendNanos, sample.weight);
  }

  public void recordArchiveWrite(long durationNanos) {
    getRecorder(Stage.ARCHIVE_WRITE).recordLatency(durationNanos, 1);
  }

  public void recordOrderModule(long durationNanos) {
    getRecorder(Stage.ORDER_MODULE).recordLatency(durationNanos, 1);
  }

  /** Returns a cumulative histogram for every stage. Those of the path have the same samples. */
  public synchronized Map<Stage, LatencyHistogram> getHistograms() {
    Map<Stage, LatencyHistogram> histograms = new EnumMap<>(Stage.class);
    recorders.forEach((stage, recorder) -> histograms.put(stage, recorder.getHistogram()));
    return histograms;
  }

  private HistogramRecorder getRecorder(Stage stage) {
    return requireNonNull(recorders.get(stage));
  }
}
