package org.baton.checker.history;

import static org.baton.checker.history.DeliveryRecorder.CHECKPOINT_BYTES;
import static org.baton.checker.history.DeliveryRecorder.CHUNK_SIZE;
import static org.baton.checker.history.DeliveryRecorder.RING_BYTES;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongFunction;

/** The deliveries of one history. {@link DeliveryRecorder} describes what is retained. */
public final class DeliveryLog {
  /** The last sequence number delivered from one sender, and the digest of all up to it. */
  public record SenderProgress(long sequence, int digest) {}

  /** Receives the running hash at one index. */
  public interface CheckpointVisitor {
    void visit(long index, long runningHash);
  }

  /** Receives {@code count} messages whose sequence numbers and indexes are both consecutive. */
  public interface RunVisitor {
    void visit(long firstSequence, long firstIndex, int count);
  }

  private final List<ByteBuffer> segments;
  private final long restoredIndex;
  private final Map<Long, ByteBuffer> chunksByEnd = new HashMap<>();
  private final Map<Long, SenderProgress> senders = new LinkedHashMap<>();
  private ByteBuffer tail = ByteBuffer.allocate(Long.BYTES);

  DeliveryLog(List<ByteBuffer> segments, long restoredIndex) {
    this.segments = segments;
    this.restoredIndex = restoredIndex;
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.TAIL,
        (segment, offset, length) -> tail = segment.slice(offset, length).order(segment.order()));
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.CHECKPOINTS,
        (segment, offset, length) -> {
          if (length > CHECKPOINT_BYTES) {
            chunksByEnd.put(
                segment.getLong(offset),
                segment.slice(offset + CHECKPOINT_BYTES, RING_BYTES).order(segment.order()));
          }
        });
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.SENDERS,
        (segment, offset, _) -> {
          long cell = segment.getLong(offset + 8);
          senders.put(segment.getLong(offset), new SenderProgress(cell >>> 32, (int) cell));
        });
  }

  /** Returns the index of the restored snapshot, or 0. */
  public long getRestoredIndex() {
    return restoredIndex;
  }

  public long getLastIndex() {
    return tail.getLong(0);
  }

  public long getDeliveryCount() {
    return Math.max(0, getLastIndex() - restoredIndex);
  }

  /** Returns the progress by sender id, which includes what the snapshot covered. */
  public Map<Long, SenderProgress> getSenders() {
    return Collections.unmodifiableMap(senders);
  }

  public long getLastSequence(long senderId) {
    SenderProgress progress = senders.get(senderId);
    return progress == null ? 0 : progress.sequence();
  }

  public void forEachCheckpoint(CheckpointVisitor visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.CHECKPOINTS,
        (segment, offset, _) ->
            visitor.visit(segment.getLong(offset), segment.getLong(offset + 8)));
  }

  /** Decodes the delivery times on each call. Histories of version 0.1.0 have none. */
  public DeliveryTimes readTimes() {
    return new DeliveryTimes(segments, restoredIndex);
  }

  /** Visits the member's own messages that it delivered, in the order of delivery. */
  public void forEachOwnRun(RunVisitor visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.OWN_RUNS,
        (segment, offset, _) -> visitRun(segment, offset, visitor));
  }

  /**
   * Visits the messages of the senders that this member sampled. {@code visitors} takes their ids.
   */
  public void forEachSampledRun(LongFunction<RunVisitor> visitors) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.SAMPLED_RUNS,
        (segment, offset, _) ->
            visitRun(
                segment,
                offset,
                visitors.apply(segment.getLong(offset + RunRecorder.SENDER_OFFSET))));
  }

  private static void visitRun(ByteBuffer segment, int offset, RunVisitor visitor) {
    visitor.visit(
        segment.getLong(offset),
        segment.getLong(offset + RunRecorder.INDEX_OFFSET),
        segment.getInt(offset + RunRecorder.COUNT_OFFSET));
  }

  /** Returns the low 32 bits of the running hash at {@code index}, if this member retained them. */
  public OptionalInt findRunningHash(long index) {
    if (index < Math.max(1, restoredIndex) || index > getLastIndex()) {
      return OptionalInt.empty();
    }
    // A crash may have overwritten the oldest entry of the ring before it advanced the index.
    if (index > getLastIndex() - CHUNK_SIZE + 1) {
      return OptionalInt.of(tail.getInt(Long.BYTES + DeliveryRecorder.getRingOffset(index)));
    }
    ByteBuffer chunk = chunksByEnd.get(Math.ceilDiv(index, CHUNK_SIZE) * CHUNK_SIZE);
    return chunk == null
        ? OptionalInt.empty()
        : OptionalInt.of(chunk.getInt(DeliveryRecorder.getRingOffset(index)));
  }
}
