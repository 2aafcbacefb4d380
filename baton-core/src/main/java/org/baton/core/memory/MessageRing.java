package org.baton.core.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The queue from a slot's owner to the delegate. A deposed delegate may still consume, so a
 * consumer copies a message, and keeps the copy only if it then advances the start itself.
 */
final class MessageRing {
  static final int MAX_MESSAGE_BYTES = Layout.RING_BYTES / 2 - Layout.ENTRY_HEADER_BYTES;

  /** The header of an entry that fills the rest of the ring. Other headers are a body's size. */
  private static final long PADDING = -1;

  private final NodeRegion region;
  private final long firstAddress;
  private final int startWord;
  private final int endWord;

  MessageRing(NodeRegion region, int slotIndex) {
    this.region = region;
    firstAddress = Layout.getSlotAddress(slotIndex);
    startWord = Layout.getSlotWord(slotIndex, Layout.RING_START);
    endWord = Layout.getSlotWord(slotIndex, Layout.RING_END);
  }

  long getEnd() {
    return region.getWord(endWord);
  }

  void clear() {
    region.setWord(startWord, getEnd());
  }

  boolean offer(int byteCount, Consumer<ByteBuffer> body) {
    if (byteCount > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "byteCount " + byteCount + " exceeds the limit of " + MAX_MESSAGE_BYTES);
    }
    long end = getEnd();
    int entryBytes = Layout.getEntryBytes(byteCount);
    long position = end + entryBytes > getWrapPosition(end) ? getWrapPosition(end) : end;
    if (position + entryBytes - region.getWord(startWord) > Layout.RING_BYTES) {
      return false;
    }
    if (position != end) {
      region.writeEntry(getAddress(end), PADDING, 0, _ -> {});
    }
    region.writeEntry(getAddress(position), byteCount, byteCount, body);
    region.setWord(endWord, position + entryBytes);
    return true;
  }

  /** Removes the oldest message before {@code end}, if there is one. */
  @Nullable ByteBuf poll(long end, ByteBufAllocator allocator) {
    for (long start = region.getWord(startWord); start < end; start = region.getWord(startWord)) {
      long header = region.readHeader(getAddress(start));
      VarHandle.acquireFence();
      if (header == PADDING) {
        region.compareAndSetWord(startWord, start, getWrapPosition(start));
      } else if (region.getWord(startWord) == start) {
        int byteCount = (int) header;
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

  private long getAddress(long position) {
    return firstAddress + position % Layout.RING_BYTES;
  }

  private static long getWrapPosition(long position) {
    return (position / Layout.RING_BYTES + 1) * Layout.RING_BYTES;
  }
}
