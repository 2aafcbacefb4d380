package org.baton.core.memory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds chunks of the preallocated log for one writer, which may have been deposed without knowing
 * it. Only an extension, or the pin of a member that has died, needs a system call.
 *
 * <p>A chunk's tag is the log position of its end. A chunk is free if it ends at or below a
 * published start of the log, and overlaps no pin. A writer extends its pin, and then claims a free
 * chunk with a compare-and-set. Tags only grow, so a stale claim fails.
 */
final class ChunkAllocator {
  static final int RESERVED_CHUNK_COUNT = Reserve.NONE.getFirstChunkIndex();

  private static final int NO_CHUNK = -1;
  private static final int[] NO_CHUNKS = {};

  private record PinnedRange(int slotIndex, long start, long end) {}

  private final NodeRegion region;
  private final Pin writerPin;
  private final int chunkBytes;

  // The result of the last scan. No chunk from usedCount on had ever been claimed.
  private long[] tags = {};
  private int usedCount;
  private final BitSet occupied = new BitSet();

  /** The number of free chunks that {@link Reserve#NONE} leaves. */
  private int copyChunkCount;

  ChunkAllocator(NodeRegion region, Pin writerPin) {
    this.region = region;
    this.writerPin = writerPin;
    this.chunkBytes = region.getChunkBytes();
  }

  /**
   * Claims chunks for the positions from {@code position}, and returns their indexes, or none. It
   * prefers low indexes, so the log cycles through as little memory as possible.
   */
  int[] claim(
      int chunkCount, boolean isConsecutive, long position, long publishedStart, Reserve reserve) {
    extendPin(position + (long) chunkCount * chunkBytes);
    while (true) {
      scanChunks(publishedStart);
      boolean isSpare = hasSpareChunks(chunkCount);
      if (!isSpare && reserve == Reserve.NONE) {
        return NO_CHUNKS;
      }
      int fromIndex = isSpare ? RESERVED_CHUNK_COUNT : reserve.getFirstChunkIndex();
      int[] indexes =
          listFreeChunks(findFreeChunks(fromIndex, isConsecutive ? chunkCount : 1), chunkCount);
      if (indexes.length == 0 || tryTagChunks(indexes, position)) {
        return indexes;
      }
    }
  }

  /**
   * Like {@link #claim}, for the consecutive chunks from {@code first}. It fails if lower chunks
   * have space for the whole record.
   */
  boolean tryClaimAt(int first, int chunkCount, long position, long publishedStart) {
    extendPin(position + (long) chunkCount * chunkBytes);
    scanChunks(publishedStart);
    int lowest = findFreeChunks(RESERVED_CHUNK_COUNT, chunkCount + 1);
    return findFreeChunks(first, chunkCount) == first
        && hasSpareChunks(chunkCount)
        && (lowest == NO_CHUNK || lowest >= first)
        && tryTagChunks(listFreeChunks(first, chunkCount), position);
  }

  void setCopyChunkCount(int chunkCount) {
    copyChunkCount = chunkCount;
  }

  LogSpace measureSpace(long publishedStart) {
    scanChunks(publishedStart);
    long totalBytes =
        Math.max(region.getWord(Layout.LOG_CHUNK_COUNT) - RESERVED_CHUNK_COUNT, 0) * chunkBytes;
    long pinnedBytes = 0;
    for (int index = RESERVED_CHUNK_COUNT; index < usedCount; index++) {
      pinnedBytes += occupied.get(index) && tags[index] <= publishedStart ? chunkBytes : 0;
    }
    return new LogSpace(
        totalBytes,
        pinnedBytes,
        (long) countFreeChunks() * chunkBytes,
        region.getWord(Layout.EXTENSION_CHUNK_COUNT) * chunkBytes);
  }

  /** Adds chunks to an allocated log. Returns false if the host has no memory for them. */
  boolean tryExtendLog(long chunkCount) {
    long initialCount = region.getWord(Layout.LOG_CHUNK_COUNT);
    long extensionCount = region.getWord(Layout.EXTENSION_CHUNK_COUNT);
    int firstIndex = (int) (initialCount + extensionCount);
    // An allocation that fails would first fill the directory, for all of its users.
    if (initialCount == 0
        || chunkCount * chunkBytes > region.readFreeBytes()
        || firstIndex + chunkCount > Layout.MAX_CHUNK_COUNT
        || !region.allocate(
            Layout.getChunkAddress(firstIndex, chunkBytes), chunkCount * chunkBytes)) {
      return false;
    }
    // The writer of another term may have extended the log meanwhile.
    return region.compareAndSetWord(
            Layout.EXTENSION_CHUNK_COUNT, extensionCount, extensionCount + chunkCount)
        || tryExtendLog(chunkCount);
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
    int chunkCount =
        (int)
            (region.getWord(Layout.LOG_CHUNK_COUNT) + region.getWord(Layout.EXTENSION_CHUNK_COUNT));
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

  /** Tells whether a claim needs no reserved chunk, and leaves a copy possible if it is now. */
  private boolean hasSpareChunks(int chunkCount) {
    int freeCount = countFreeChunks();
    return chunkCount <= freeCount - (copyChunkCount <= freeCount ? copyChunkCount : 0);
  }

  private int countFreeChunks() {
    int end = Math.max(tags.length, RESERVED_CHUNK_COUNT);
    return end - RESERVED_CHUNK_COUNT - occupied.get(RESERVED_CHUNK_COUNT, end).cardinality();
  }

  /** Returns the lowest {@code chunkCount} free chunks from {@code first} on, or none. */
  private int[] listFreeChunks(int first, int chunkCount) {
    if (first == NO_CHUNK) {
      return NO_CHUNKS;
    }
    int[] indexes =
        IntStream.iterate(first, index -> occupied.nextClearBit(index + 1))
            .limit(chunkCount)
            .toArray();
    return indexes[chunkCount - 1] < tags.length ? indexes : NO_CHUNKS;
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

  private boolean tryTagChunks(int[] indexes, long position) {
    long tag = position;
    for (int index : indexes) {
      tag += chunkBytes;
      if (!region.compareAndSetWord(Layout.CHUNK_TAGS + index, tags[index], tag)) {
        return false;
      }
    }
    return true;
  }
}
