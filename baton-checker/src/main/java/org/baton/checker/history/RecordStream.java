package org.baton.checker.history;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;

/**
 * An append-only sequence of length-prefixed records in the segments of a sink. A record exists
 * once its length is stored, so a crash never leaves a partial one. Not thread-safe.
 */
final class RecordStream {
  /** The content of a stream. Each segment starts with its stream's ordinal plus 1. */
  enum Type {
    EVENTS,
    SENDS,
    ACCEPTANCES,
    TAIL,
    CHECKPOINTS,
    SENDERS,
    INTERVALS,
    HISTOGRAMS,
    OUTLIERS,
    OWN_RUNS,
    SAMPLED_RUNS
  }

  /** Receives the body of a record. */
  interface Visitor {
    void visit(ByteBuffer segment, int offset, int length);
  }

  private static final int MIN_SEGMENT_BYTES = 1 << 10;
  private static final int MAX_SEGMENT_BYTES = 4 << 20;

  private final HistorySink sink;
  private final Type type;
  private ByteBuffer segment = ByteBuffer.allocate(0);
  private int position;

  RecordStream(HistorySink sink, Type type) {
    this.sink = sink;
    this.type = type;
  }

  /** Returns the offset in {@link #getSegment()} of a new record of at most {@code maxLength}. */
  int reserve(int maxLength) {
    if (position + Integer.BYTES + maxLength > segment.capacity()) {
      int byteCount = Math.clamp(4L * segment.capacity(), MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
      segment = sink.allocateSegment(Math.max(byteCount, (maxLength + 15) & -8));
      segment.order(ByteOrder.LITTLE_ENDIAN).putInt(0, type.ordinal() + 1);
      position = Integer.BYTES;
    }
    return position + Integer.BYTES;
  }

  ByteBuffer getSegment() {
    return segment;
  }

  /** Publishes the reserved record. Bodies whose lengths are 4 modulo 8 stay 8-byte aligned. */
  void commit(int length) {
    VarHandle.storeStoreFence();
    segment.putInt(position, length);
    position += Integer.BYTES + length;
  }

  void append(long first, long second, long third) {
    int offset = reserve(3 * Long.BYTES);
    segment.putLong(offset, first).putLong(offset + 8, second).putLong(offset + 16, third);
    commit(3 * Long.BYTES);
  }

  static void forEachRecord(List<ByteBuffer> segments, Type type, Visitor visitor) {
    for (ByteBuffer shared : segments) {
      ByteBuffer segment = shared.duplicate().order(ByteOrder.LITTLE_ENDIAN);
      if (segment.getInt(0) != type.ordinal() + 1) {
        continue;
      }
      int offset = 2 * Integer.BYTES;
      while (offset <= segment.capacity() && segment.getInt(offset - Integer.BYTES) != 0) {
        int length = segment.getInt(offset - Integer.BYTES);
        Objects.checkFromIndexSize(offset, length, segment.capacity());
        visitor.visit(segment, offset, length);
        offset += length + Integer.BYTES;
      }
    }
  }
}
