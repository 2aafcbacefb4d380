package org.baton.core.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The log as the holder of one term sees it. Until its first commit it can read the records from
 * the checkpoint on, and then only those that it has yet to commit, so a stopped delegate pins no
 * history. A deposed writer can go on appending and reading, but nobody else sees the result.
 */
public final class LogWriter extends LogView {
  /** A record continues in the next chunk if it would otherwise waste this part of a chunk. */
  private static final int MAX_WASTE_DIVISOR = 8;

  private static final long NO_ADDRESS = -1;

  private record Fill(long position, CompletableFuture<?> completion) {}

  private final ChunkAllocator allocator;

  /** In the order of their positions. The pin starts at the first that may still be running. */
  private final ArrayDeque<Fill> fills = new ArrayDeque<>();

  /** A running fill shares this lock, so the pin outlives it. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private Head head;
  private long nextStart;
  private long nextCheckpoint;
  private long nextFloor;
  private long segmentAddress;
  private long appendAddress;

  /** A term starts a new segment, because its predecessor may still write to the last one. */
  private long remainingSegmentBytes;

  /** The chunk in which the last record ends. */
  private int segmentChunkIndex = Layout.MAX_CHUNK_COUNT;

  /** The last segment's header lies in an earlier chunk, which may be reused first. */
  private boolean needsNewSegment;

  LogWriter(NodeMemory memory, Pin pin, Head head) {
    super(memory, pin, pin.getStart());
    this.head = head;
    allocator = new ChunkAllocator(region, pin);
    nextStart = head.state().start();
    nextCheckpoint = head.state().checkpoint();
    segmentAddress = head.lastSegmentAddress();
    nextFloor = head.state().floor();
    loadSegments(head, () -> true);
    setEnd(head.state().end());
  }

  /** Returns the state of this writer's takeover or last successful commit. */
  public NodeState getState() {
    return head.state();
  }

  public boolean isDeposed() {
    return !head.isCurrent(region);
  }

  /**
   * Appends a record that {@code body} writes to a buffer of {@code byteCount} bytes, and returns
   * its position. If {@code body} throws, nothing is appended.
   *
   * @throws UncheckedIOException if the reserved memory is exhausted, and the log cannot be
   *     extended
   */
  public long append(int type, int byteCount, Consumer<ByteBuffer> body) {
    long position = tryAppend(type, byteCount, Reserve.PROTOCOL, body);
    if (position == NodeMemory.NO_POSITION && tryExtendLog(byteCount + getReserveBytes())) {
      position = tryAppend(type, byteCount, Reserve.PROTOCOL, body);
    }
    if (position == NodeMemory.NO_POSITION) {
      throw new UncheckedIOException(
          new IOException(
              "the node's memory has no space for a record of %d bytes; its log holds %d bytes"
                  .formatted(byteCount, getEnd() - getLogStart())));
    }
    return position;
  }

  public long append(int type, byte[] body) {
    return append(type, body.length, buffer -> buffer.put(body));
  }

  /**
   * Writes the body of the last record, which starts at {@code position}, on {@code executor}.
   * Commits publish the record meanwhile, so a later record must tell readers that it is complete.
   * The record stays pinned until then, even if this writer is deposed. After {@link #close},
   * {@code body} is not called.
   */
  public CompletableFuture<?> fillAsync(
      long position, Consumer<ByteBuffer> body, Executor executor) {
    long address = getAddress(position);
    long header = region.readHeader(address);
    Runnable task =
        () -> {
          closeLock.readLock().lock();
          try {
            if (isOpen() && SplitRecord.isSplit(header)) {
              SplitRecord.load(region, address).writeBody(body);
            } else if (isOpen()) {
              region.writeEntry(address, header, (int) header, body);
            }
          } finally {
            closeLock.readLock().unlock();
          }
        };
    fills.add(new Fill(position, CompletableFuture.runAsync(task, executor)));
    return fills.getLast().completion();
  }

  /** Waits for the running calls of {@link #fillAsync}, and cancels the others. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      super.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  /**
   * Fills the last chunk of a short log with a record of {@code type}. Chunks are freed by
   * position, so those that a takeover left nearly empty stay occupied until a chunk's worth of
   * records follows.
   */
  public void padShortLog(int type) {
    int byteCount = (int) remainingSegmentBytes - SEGMENT_HEADER_BYTES - Layout.ENTRY_HEADER_BYTES;
    if (!isUsingReserve() && byteCount > 0 && getEnd() - getLogStart() < region.getChunkBytes()) {
      append(type, byteCount, _ -> {});
    }
  }

  /** Keeps chunks free for a record of {@code byteCount} with {@link Reserve#COPY}. */
  public void setCopyBytes(long byteCount) {
    allocator.setCopyChunkCount(SplitRecord.countChunks(byteCount, region.getChunkBytes()));
  }

  /** Returns the size of the memory that only {@link Reserve#PROTOCOL} can use. */
  public long getReserveBytes() {
    return (long) ChunkAllocator.RESERVED_CHUNK_COUNT * region.getChunkBytes();
  }

  /**
   * Adds chunks for at least {@code byteCount}, which the node keeps until its last member stops.
   * Returns false if the host has no memory for them.
   */
  public boolean tryExtendLog(long byteCount) {
    return allocator.tryExtendLog(SplitRecord.countChunks(byteCount, region.getChunkBytes()));
  }

  public LogSpace measureSpace() {
    return allocator.measureSpace(getLogStart());
  }

  /** Sets {@link NodeState#checkpoint} with the next commit. */
  public void setCheckpoint(long position) {
    nextCheckpoint = position;
  }

  /** Sets {@link NodeState#floor} with the next commit. */
  public void setFloor(long position) {
    nextFloor = position;
  }

  /**
   * Gives up the records before {@code position} with the next successful commit, which raises the
   * floor to at least that. Members keep those that they have pinned.
   */
  public void truncate(long position) {
    if (position > getEnd()) {
      throw new IllegalArgumentException("position " + position + " exceeds the end " + getEnd());
    }
    nextStart = Math.max(nextStart, position);
  }

  /**
   * Publishes all changes since the last commit atomically, and wakes nobody. Returns false, for
   * good, if this writer is deposed. Without changes, it costs one read.
   */
  public boolean commit() {
    NodeState state = head.state();
    long floor = Math.max(nextFloor, nextStart);
    if (getEnd() != state.end()
        || floor != state.floor()
        || nextStart != state.start()
        || nextCheckpoint != state.checkpoint()) {
      var next =
          new NodeState(
              state.term(), state.delegateId(), nextStart, nextCheckpoint, floor, getEnd());
      Head published = isOpen() ? memory.publish(head, next, segmentAddress) : null;
      if (published == null) {
        return false;
      }
      head = published;
    } else if (isDeposed()) {
      return false;
    }
    while (!fills.isEmpty() && fills.element().completion().isDone()) {
      fills.remove();
    }
    advanceStart(fills.isEmpty() ? getEnd() : fills.element().position());
    return true;
  }

  /**
   * Wakes one thread of each other member: its delivery thread, with one system call for every 32,
   * or its node thread during a callback.
   */
  public void wakeFollowers() {
    memory.wakeOtherMembers();
  }

  /** Deposes this writer without a commit, and wakes the others so that one takes over. */
  public void resign() {
    NodeState state = head.state();
    memory.publish(head, state.withDelegate(state.term(), 0), head.lastSegmentAddress());
    memory.listMembers().forEach(MemberSlot::wakeNodeThread);
  }

  /**
   * Returns whether a member has called {@link NodeMemory#signalDelegate} since the last call. Call
   * it before reading the slots.
   */
  public boolean pollSignal() {
    if (!memory.isDelegateSignalled()) {
      return false;
    }
    region.setWord(Layout.DELEGATE_SIGNAL, 0);
    if (isDeposed()) {
      memory.signalDelegate();
    }
    return true;
  }

  /**
   * Seals a {@code ring} of {@code sender}, and passes copies of its messages to {@code handler},
   * which releases them, until that returns false. A deposed writer gets none.
   */
  public void drainRing(
      MemberSlot sender,
      MessageRing ring,
      ByteBufAllocator bufferAllocator,
      Predicate<ByteBuf> handler) {
    // The end is read first, so a message for a later term or from a later owner is never taken.
    long ringEnd = ring.seal();
    ByteBuf message;
    do {
      message = isDeposed() || !sender.isOwner() ? null : ring.poll(ringEnd, bufferAllocator);
    } while (message != null && handler.test(message));
  }

  /**
   * Like {@link #append}, but returns {@link NodeMemory#NO_POSITION} instead of exceeding {@code
   * reserve}.
   */
  public long tryAppend(int type, int byteCount, Reserve reserve, Consumer<ByteBuffer> body) {
    if (!isOpen()) {
      throw new IllegalStateException("the writer of term " + head.state().term() + " is closed");
    }
    long position = getEnd();
    long header = (long) type << Integer.SIZE | byteCount;
    int entryBytes = Layout.getEntryBytes(byteCount);
    long tailBytes = segmentChunkIndex >= reserve.getFirstChunkIndex() ? remainingSegmentBytes : 0;
    if (entryBytes <= tailBytes && !needsNewSegment) {
      region.writeEntry(appendAddress, header, byteCount, body);
      advanceEnd(appendAddress + entryBytes, entryBytes);
      return position;
    }
    long address = claimSegment(SEGMENT_HEADER_BYTES + entryBytes, tailBytes, reserve);
    if (address == NO_ADDRESS) {
      return tryAppendSplit(header, reserve, body) ? position : NodeMemory.NO_POSITION;
    }
    region.writeEntry(address + SEGMENT_HEADER_BYTES, header, byteCount, body);
    linkSegment(address, address + SEGMENT_HEADER_BYTES + entryBytes, entryBytes);
    return position;
  }

  private boolean tryAppendSplit(long header, Reserve reserve, Consumer<ByteBuffer> body) {
    int bodyBytes = (int) header;
    int chunkCount = SplitRecord.countChunks(bodyBytes, region.getChunkBytes());
    int[] chunkIndexes =
        allocator.claim(chunkCount, false, getEnd() - SEGMENT_HEADER_BYTES, getLogStart(), reserve);
    if (chunkIndexes.length == 0) {
      return false;
    }
    SplitRecord record = SplitRecord.create(region, chunkIndexes, header);
    record.writeBody(body);
    linkSegment(
        Layout.getChunkAddress(chunkIndexes[0], region.getChunkBytes()),
        record.getEndAddress(),
        record.getEntryBytes());
    return true;
  }

  /**
   * Returns the address of a new segment, or {@link #NO_ADDRESS}. It starts in the {@code
   * tailBytes} after the last record if it fits there, or if the chunks after them are free.
   */
  private long claimSegment(int segmentBytes, long tailBytes, Reserve reserve) {
    int chunkBytes = region.getChunkBytes();
    long position = getEnd() - SEGMENT_HEADER_BYTES;
    if (segmentBytes <= tailBytes
        || (tailBytes >= chunkBytes / MAX_WASTE_DIVISOR
            && !isUsingReserve()
            && allocator.tryClaimAt(
                segmentChunkIndex + 1,
                Math.ceilDiv(segmentBytes - (int) tailBytes, chunkBytes),
                position + tailBytes,
                getLogStart()))) {
      return appendAddress;
    }
    int chunkCount = Math.ceilDiv(segmentBytes, chunkBytes);
    int[] chunkIndexes = allocator.claim(chunkCount, true, position, getLogStart(), reserve);
    return chunkIndexes.length == 0
        ? NO_ADDRESS
        : Layout.getChunkAddress(chunkIndexes[0], chunkBytes);
  }

  private long getLogStart() {
    return head.state().start();
  }

  private boolean isUsingReserve() {
    return segmentChunkIndex < ChunkAllocator.RESERVED_CHUNK_COUNT;
  }

  /** The segment at {@code address} has one record so far, which ends at {@code endAddress}. */
  private void linkSegment(long address, long endAddress, int entryBytes) {
    region.writeEntry(address, getEnd(), Long.BYTES, body -> body.putLong(segmentAddress));
    addSegment(getEnd(), address);
    segmentAddress = address;
    int chunkBytes = region.getChunkBytes();
    segmentChunkIndex = Layout.getChunkIndex(endAddress - 1, chunkBytes);
    needsNewSegment = segmentChunkIndex > Layout.getChunkIndex(address, chunkBytes);
    advanceEnd(endAddress, entryBytes);
  }

  private void advanceEnd(long endAddress, int entryBytes) {
    appendAddress = endAddress;
    remainingSegmentBytes =
        Layout.getChunkAddress(segmentChunkIndex + 1, region.getChunkBytes()) - endAddress;
    setEnd(getEnd() + entryBytes);
  }
}
