package org.baton.core.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A queue from a slot's owner to the delegate. Messages arrive in order, and at most once. A
 * message is lost only to the holder of a term that ends after its offer began. Thread-safe.
 *
 * <p>The last message can be <b>open</b>: the producer extends it until a consumer seals it. Both
 * compare and set the word with the ring's end, so they agree on the message's length.
 *
 * <p>A deposed delegate may still consume, so a consumer copies a message, and keeps the copy only
 * if it then advances the start itself.
 */
public final class MessageRing {
  /** The header of an entry that fills the rest of the ring. Other headers are a body's size. */
  private static final long PADDING = -1;

  /** A bit of the end's word. The others have the position after the last body, without padding. */
  private static final long OPEN = Long.MIN_VALUE;

  private final NodeRegion region;
  private final long firstAddress;
  private final int capacityBytes;
  private final int startWord;
  private final int endWord;

  // The producer's state.
  private long lastPosition;
  private boolean closed;

  MessageRing(NodeRegion region, long firstAddress, int capacityBytes, int startWord, int endWord) {
    this.region = region;
    this.firstAddress = firstAddress;
    this.capacityBytes = capacityBytes;
    this.startWord = startWord;
    this.endWord = endWord;
  }

  public boolean isEmpty() {
    return region.getWord(startWord) >= getEnd();
  }

  /** Queues a message of at most half the capacity, or returns false if the ring is full. */
  public synchronized boolean offer(int byteCount, boolean isOpen, Consumer<ByteBuffer> body) {
    if (Layout.getEntryBytes(byteCount) > capacityBytes / 2) {
      throw new IllegalArgumentException(
          "byteCount " + byteCount + " exceeds half the capacity of " + capacityBytes);
    }
    long end = alignPosition(getEnd());
    long position = fitsBeforeWrap(end, byteCount) ? end : getWrapPosition(end);
    if (closed || !hasSpace(position, byteCount)) {
      return false;
    }
    if (position != end) {
      region.writeEntry(getAddress(end), PADDING, 0, _ -> {});
    }
    region.writeEntry(getAddress(position), byteCount, byteCount, body);
    lastPosition = position;
    region.setWord(
        endWord, (position + Layout.ENTRY_HEADER_BYTES + byteCount) | (isOpen ? OPEN : 0));
    return true;
  }

  /** Appends to the last message, or returns false if that is not open or has no room to grow. */
  public synchronized boolean tryExtend(byte[] bytes, int offset, int length) {
    long word = region.getWord(endWord);
    int byteCount = (int) ((word & ~OPEN) - lastPosition) - Layout.ENTRY_HEADER_BYTES;
    if (closed
        || (word & OPEN) == 0
        || !fitsBeforeWrap(lastPosition, byteCount + length)
        || !hasSpace(lastPosition, byteCount + length)) {
      return false;
    }
    long address = getAddress(lastPosition);
    region.extendEntry(address, byteCount, bytes, offset, length);
    if (region.compareAndSetWord(endWord, word, word + length)) {
      return true;
    }
    // Until the next offer, consumers limit the length to the sealed end.
    region.extendEntry(address, byteCount, bytes, offset, 0);
    return false;
  }

  /** Refuses further messages, because the slot may get another owner. */
  synchronized void close() {
    closed = true;
  }

  void clear() {
    region.setWord(startWord, alignPosition(seal()));
  }

  /** Ends the extension of the last message, and returns the ring's end. */
  long seal() {
    long word = region.getWord(endWord);
    while ((word & OPEN) != 0 && !region.compareAndSetWord(endWord, word, word & ~OPEN)) {
      word = region.getWord(endWord);
    }
    return word & ~OPEN;
  }

  /** Removes the oldest message before {@code end}, a result of {@link #seal}, if there is one. */
  @Nullable ByteBuf poll(long end, ByteBufAllocator allocator) {
    for (long start = region.getWord(startWord); start < end; start = region.getWord(startWord)) {
      long header = region.readHeader(getAddress(start));
      VarHandle.acquireFence();
      if (header == PADDING) {
        region.compareAndSetWord(startWord, start, getWrapPosition(start));
      } else if (region.getWord(startWord) == start) {
        int byteCount = (int) Math.min(header, end - start - Layout.ENTRY_HEADER_BYTES);
        ByteBuf copy = allocator.buffer(byteCount, byteCount);
        copy.writeBytes(region.readBody(getAddress(start), byteCount));
        if (region.compareAndSetWord(startWord, start, start + Layout.getEntryBytes(byteCount))) {
          return copy;
        }
        copy.release();
      }
    }
    return null;
  }

  private long getEnd() {
    return region.getWord(endWord) & ~OPEN;
  }

  private boolean fitsBeforeWrap(long position, int byteCount) {
    return position + Layout.getEntryBytes(byteCount) <= getWrapPosition(position);
  }

  private boolean hasSpace(long position, int byteCount) {
    return position + Layout.getEntryBytes(byteCount) - region.getWord(startWord) <= capacityBytes;
  }

  private long getAddress(long position) {
    return firstAddress + position % capacityBytes;
  }

  private long getWrapPosition(long position) {
    return (position / capacityBytes + 1) * capacityBytes;
  }

  private static long alignPosition(long position) {
    return (position + Long.BYTES - 1) & -Long.BYTES;
  }
}
