package org.baton.core.memory;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * A pinned range of the node's log, whose records stay intact whatever other members do. One thread
 * at a time uses a view.
 *
 * <p>The log is a chain of segments, each of which only one writer ever writes. A segment lies in
 * one chunk, or has a single record. Its first entry holds the position of its first record, and
 * the address of the previous segment. A record is an entry whose header holds its type and its
 * size. One that finds no consecutive chunks is a {@link SplitRecord}.
 */
public abstract sealed class LogView implements AutoCloseable permits LogReader, LogWriter {
  static final int SEGMENT_HEADER_BYTES = Layout.getEntryBytes(Long.BYTES);

  final NodeMemory memory;
  final NodeRegion region;
  final Pin pin;

  /** Maps the position of each segment's first record to the segment's address. */
  private final TreeMap<Long, Long> segments = new TreeMap<>();

  private volatile long start;
  private long end;

  /** {@link #segments} covers the records up to this position, which may lie after the view. */
  private long loadedEnd;

  // A range of positions in one segment, and the difference between their addresses and them.
  private long cachedStart;
  private long cachedEnd;
  private long cachedOffset;

  LogView(NodeMemory memory, Pin pin, long position) {
    this.memory = memory;
    this.region = pin.region();
    this.pin = pin;
    resetRange(position);
  }

  /** Returns the position of the first readable record. */
  public final long getStart() {
    return start;
  }

  /** Returns the position after the last readable record. */
  public final long getEnd() {
    return end;
  }

  public final int getType(long position) {
    return (int) ((region.readHeader(getAddress(position)) & ~SplitRecord.FLAG) >> Integer.SIZE);
  }

  /** Returns the position after the record at {@code position}. */
  public final long getNextPosition(long position) {
    return position + Layout.getEntryBytes((int) region.readHeader(getAddress(position)));
  }

  /**
   * Returns a record's bytes, without a copy unless it is split. Any thread may read them while
   * {@code position} is in this view. A write to them crashes the process.
   */
  public final ByteBuffer read(long position) {
    long address = getAddress(position);
    long header = region.readHeader(address);
    return SplitRecord.isSplit(header)
        ? SplitRecord.load(region, address).readBody()
        : region.readBody(address, (int) header);
  }

  /** Ends the validity of every buffer that this view returned. Thread-safe and idempotent. */
  @Override
  public void close() {
    synchronized (memory) {
      if (isOpen()) {
        start = Pin.UNUSED;
        memory.closePin(pin);
      }
    }
  }

  public final boolean isOpen() {
    return start != Pin.UNUSED;
  }

  final void advanceStart(long position) {
    synchronized (memory) {
      if (position > start) {
        start = position;
        pin.setStart(position);
      }
    }
  }

  /** Makes this an empty view at {@code position}. */
  final void resetRange(long position) {
    segments.clear();
    start = position;
    end = position;
    loadedEnd = position;
  }

  /**
   * Finds the segments up to the end of {@code head}, from the last one backwards. It stops and
   * returns false once {@code isIntact}, which follows each read of a segment, is false.
   */
  final boolean loadSegments(Head head, BooleanSupplier isIntact) {
    long address = head.lastSegmentAddress();
    for (long position = head.state().end(); position > loadedEnd; ) {
      position = region.readHeader(address);
      long previousAddress = region.readBody(address, Long.BYTES).getLong(0);
      VarHandle.acquireFence();
      if (!isIntact.getAsBoolean()) {
        return false;
      }
      addSegment(position, address);
      address = previousAddress;
    }
    loadedEnd = head.state().end();
    return true;
  }

  /** Returns the first start of a segment from {@code position} on, or the end of the last one. */
  final long findSegmentBoundary(long position) {
    return requireNonNullElse(segments.ceilingKey(position), loadedEnd);
  }

  final void addSegment(long position, long address) {
    if (segments.put(position, address) == null) {
      Long firstNeeded = segments.floorKey(start);
      if (firstNeeded != null) {
        segments.headMap(firstNeeded).clear();
      }
    }
  }

  final void setEnd(long position) {
    end = position;
  }

  final long getAddress(long position) {
    if (position < start || position >= end) {
      throw new IllegalArgumentException(
          "position " + position + " is outside the pinned range from " + start + " to " + end);
    }
    if (position < cachedStart || position >= cachedEnd) {
      Map.Entry<Long, Long> segment = requireNonNull(segments.floorEntry(position));
      Long nextStart = segments.higherKey(position);
      cachedStart = segment.getKey();
      cachedEnd = nextStart == null ? end : nextStart;
      cachedOffset = segment.getValue() + SEGMENT_HEADER_BYTES - cachedStart;
    }
    return position + cachedOffset;
  }
}
