package org.baton.core.memory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds chunks of the preallocated log for one writer, which may have been deposed without knowing
 * it. No method makes a system call, unless a member that has died still has a pin.
 *
 * <p>A chunk's tag is the log position of its end. A chunk is free if it ends at or below a
 * published start of the log, and overlaps no pin. A writer extends its pin, and then claims a free
 * chunk with a compare-and-set. Tags only grow, so a stale claim fails.
 */
final class ChunkAllocator {
  static final int NO_CHUNK = -1;
  static final int RESERVED_CHUNK_COUNT = Reserve.NONE.getFirstChunkIndex();

  private record PinnedRange(int slotIndex, long start, long end) {}

  private final NodeRegion region;
  private final Pin writerPin;
  private final int chunkBytes;

  // The result of the last scan. No chunk from usedCount on had ever been claimed.
  private long[] tags = {};
  private int usedCount;
  private final BitSet occupied = new BitSet();

  /** The number of consecutive free chunks that {@link Reserve#NONE} leaves. */
  private int copyChunkCount;

  ChunkAllocator(NodeRegion region, Pin writerPin) {
    this.region = region;
    this.writerPin = writerPin;
    this.chunkBytes = region.getChunkBytes();
  }

  /**
   * Claims consecutive chunks for the positions from {@code position}, and returns the index of the
   * first, or {@link #NO_CHUNK}. It prefers low indexes, so the log cycles through as little memory
   * as possible.
   */
  int claim(int chunkCount, long position, long publishedStart, Reserve reserve) {
    extendPin(position + (long) chunkCount * chunkBytes);
    while (true) {
      scanChunks(publishedStart);
      int first = findSpareChunks(RESERVED_CHUNK_COUNT, chunkCount);
      if (first == NO_CHUNK && reserve == Reserve.PROTOCOL) {
        first = findSpareChunks(0, chunkCount);
      }
      if (first == NO_CHUNK && reserve != Reserve.NONE) {
        first = findFreeChunks(reserve.getFirstChunkIndex(), chunkCount);
      }
      if (first == NO_CHUNK || tryTagChunks(first, chunkCount, position)) {
        return first;
      }
    }
  }

  /**
   * Like {@link #claim}, for the chunks from {@code first}. It fails if lower chunks have space for
   * the whole record.
   */
  boolean tryClaimAt(int first, int chunkCount, long position, long publishedStart) {
    extendPin(position + (long) chunkCount * chunkBytes);
    scanChunks(publishedStart);
    int lowest = findFreeChunks(RESERVED_CHUNK_COUNT, chunkCount + 1);
    return findSpareChunks(first, chunkCount) == first
        && (lowest == NO_CHUNK || lowest >= first)
        && tryTagChunks(first, chunkCount, position);
  }

  void setCopyBytes(long byteCount) {
    copyChunkCount = (int) Math.ceilDiv(byteCount, chunkBytes);
  }

  LogSpace measureSpace(long publishedStart) {
    scanChunks(publishedStart);
    long totalBytes = (long) Math.max(tags.length - RESERVED_CHUNK_COUNT, 0) * chunkBytes;
    long freeBytes = totalBytes;
    long usableBytes = totalBytes;
    for (int index = RESERVED_CHUNK_COUNT; index < usedCount; index++) {
      if (occupied.get(index)) {
        freeBytes -= chunkBytes;
        usableBytes -= tags[index] <= publishedStart ? chunkBytes : 0;
      }
    }
    return new LogSpace(totalBytes, usableBytes, freeBytes);
  }

  private void extendPin(long end) {
    writerPin.setEnd(Math.max(writerPin.getEnd(), end));
  }

  /** Reads the tags before the pins, because a writer extends its pin before it sets a tag. */
  private void scanChunks(long publishedStart) {
    readTags();
    List<PinnedRange> pins = readPinsBelow(publishedStart);
    occupied.clear();
    for (int index = 0; index < usedCount; index++) {
      occupied.set(index, tags[index] > publishedStart || isPinned(tags[index], pins));
    }
  }

  private void readTags() {
    int chunkCount = (int) region.getWord(Layout.LOG_CHUNK_COUNT);
    if (tags.length != chunkCount) {
      tags = new long[chunkCount];
      region.prefault(Layout.getChunkAddress(0, chunkBytes), (long) chunkCount * chunkBytes);
    }
    for (usedCount = 0; usedCount < chunkCount; usedCount++) {
      tags[usedCount] = region.getWord(Layout.CHUNK_TAGS + usedCount);
      if (tags[usedCount] == 0 && usedCount >= RESERVED_CHUNK_COUNT) {
        break;
      }
    }
  }

  private boolean isPinned(long chunkEnd, List<PinnedRange> pins) {
    for (PinnedRange range : pins) {
      if (range.start() < chunkEnd && chunkEnd - chunkBytes < range.end()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reads a slot's pins by ascending index, the direction in which its member passes a range on.
   */
  private List<PinnedRange> readPinsBelow(long position) {
    List<PinnedRange> ranges = new ArrayList<>();
    int slotCount = (int) region.getWord(Layout.SLOT_COUNT);
    for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
      for (int pinIndex = 0; pinIndex < Pin.COUNT_PER_SLOT; pinIndex++) {
        Pin pin = new Pin(region, slotIndex, pinIndex);
        long start = pin.getStart();
        long end = start < position ? pin.getEnd() : start;
        if (start < end) {
          ranges.add(new PinnedRange(slotIndex, start, end));
        }
      }
    }
    // The other threads of a killed process can outlive its node thread.
    ranges.removeIf(
        range ->
            !region.isThreadAlive(range.slotIndex()) && !region.isSlotInUse(range.slotIndex()));
    return ranges;
  }

  /** Like {@link #findFreeChunks}, without the highest {@link #copyChunkCount} consecutive ones. */
  private int findSpareChunks(int fromIndex, int chunkCount) {
    int end = tags.length;
    while (end > RESERVED_CHUNK_COUNT && end - occupied.previousSetBit(end - 1) <= copyChunkCount) {
      end = occupied.previousSetBit(end - 1);
    }
    int start = end - copyChunkCount;
    if (start < RESERVED_CHUNK_COUNT) {
      return findFreeChunks(fromIndex, chunkCount);
    }
    occupied.set(start, end);
    int first = findFreeChunks(fromIndex, chunkCount);
    occupied.clear(start, end);
    return first;
  }

  private int findFreeChunks(int fromIndex, int chunkCount) {
    int first = occupied.nextClearBit(fromIndex);
    for (int next = occupied.nextSetBit(first);
        next >= 0 && next < first + chunkCount;
        next = occupied.nextSetBit(first)) {
      first = occupied.nextClearBit(next);
    }
    return first + chunkCount <= tags.length ? first : NO_CHUNK;
  }

  private boolean tryTagChunks(int first, int chunkCount, long position) {
    for (int offset = 0; offset < chunkCount; offset++) {
      long tag = position + (offset + 1L) * chunkBytes;
      if (!region.compareAndSetWord(
          Layout.CHUNK_TAGS + first + offset, tags[first + offset], tag)) {
        return false;
      }
    }
    return true;
  }
}
