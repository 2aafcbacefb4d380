package org.baton.core.memory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds chunks for one writer, which may have been deposed without knowing it.
 *
 * <p>A chunk's tag is the log position of its end, plus 1 while memory backs it. A chunk is free if
 * it ends at or below a published start of the log, and overlaps no pin. A writer extends its pin,
 * and then claims a free chunk with a compare-and-set. Tags only grow, so a stale claim fails.
 */
final class ChunkAllocator {
  static final int NO_CHUNK = -1;

  static final int RESERVED_CHUNK_COUNT = Reserve.NONE.getFirstChunkIndex();

  /** A node with several members has these chunks backed, whatever else fills the file system. */
  static final int MIN_CHUNK_COUNT = RESERVED_CHUNK_COUNT + 32;

  /** A chunk that is deallocated and used again costs page faults in every member. */
  private static final int MAX_IDLE_CHUNK_COUNT = 96;

  private static final int MAX_DEALLOCATIONS_PER_CALL = 4;
  private static final long BACKED = 1;

  private record PinnedRange(int slotIndex, long start, long end) {}

  private final NodeRegion region;
  private final Pin writerPin;
  private final int chunkBytes;

  // The result of the last scan. Chunks beyond the tags had never been used.
  private final List<Long> tags = new ArrayList<>();
  private final BitSet occupied = new BitSet();

  ChunkAllocator(NodeRegion region, Pin writerPin) {
    this.region = region;
    this.writerPin = writerPin;
    this.chunkBytes = region.getChunkBytes();
  }

  /**
   * Claims consecutive chunks for the positions from {@code position}, and returns the index of the
   * first, or {@link #NO_CHUNK}. It prefers low indexes, whose pages the readers have mapped.
   */
  int claim(int chunkCount, long position, long publishedStart, Reserve reserve) {
    extendPin(position + (long) chunkCount * chunkBytes);
    while (true) {
      scanChunks(publishedStart);
      int first = allocateFreeChunks(chunkCount, reserve);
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
    return findFreeChunks(occupied, first, chunkCount) == first
        && findFreeChunks(occupied, RESERVED_CHUNK_COUNT, chunkCount + 1) >= first
        && allocateChunks(first, chunkCount)
        && tryTagChunks(first, chunkCount, position);
  }

  boolean hasUnreservedChunk(long publishedStart) {
    scanChunks(publishedStart);
    return allocateFreeChunks(1, Reserve.NONE) != NO_CHUNK;
  }

  int countFreeReservedChunks(long publishedStart) {
    scanChunks(publishedStart);
    return RESERVED_CHUNK_COUNT - occupied.get(0, RESERVED_CHUNK_COUNT).cardinality();
  }

  /** The chunks that the slots of {@code isExcludedSlot} keep from being reused are not usable. */
  LogSpace measureSpace(long publishedStart, IntPredicate isExcludedSlot) {
    scanChunks(publishedStart);
    List<PinnedRange> pins = readPinsBelow(publishedStart);
    pins.removeIf(range -> !isExcludedSlot.test(range.slotIndex()));
    long allocatableCount = region.readFreeBytes() / chunkBytes;
    int occupiedCount = 0;
    BitSet free = new BitSet();
    for (int index = RESERVED_CHUNK_COUNT; index < tags.size(); index++) {
      long end = tags.get(index) & ~BACKED;
      if (occupied.get(index)) {
        occupiedCount += end <= publishedStart && isPinned(end, pins) ? 0 : 1;
      } else if (isBacked(index) || allocatableCount-- > 0) {
        free.set(index);
      }
    }
    free.set(
        tags.size(), Math.clamp(tags.size() + allocatableCount, tags.size(), Layout.CHUNK_COUNT));
    // A large block leaves the end of a range of free chunks empty.
    int gapCount = 0;
    for (int index = free.nextSetBit(0); index >= 0; ) {
      index = free.nextSetBit(free.nextClearBit(index));
      gapCount += index >= 0 ? 1 : 0;
    }
    return new LogSpace(
        chunkBytes, occupiedCount + free.cardinality(), free.cardinality() - gapCount);
  }

  /** Deallocates a few of the chunks that a backlog left. Returns true if more remain. */
  boolean deallocateIdleChunks(long publishedStart) {
    // The tag lies inside this writer's pin, so nobody claims the chunk during its deallocation.
    long tag = publishedStart + Long.BYTES;
    extendPin(tag);
    scanChunks(publishedStart);
    BitSet idle = new BitSet();
    for (int index = RESERVED_CHUNK_COUNT; index < tags.size(); index++) {
      idle.set(index, !occupied.get(index) && isBacked(index));
    }
    int excessCount = idle.cardinality() - MAX_IDLE_CHUNK_COUNT;
    int index = tags.size();
    for (int i = 0; i < Math.min(excessCount, MAX_DEALLOCATIONS_PER_CALL); i++) {
      index = idle.previousSetBit(index - 1);
      if (replaceTag(index, tag)) {
        region.deallocate(Layout.getChunkAddress(index, chunkBytes), chunkBytes);
      }
    }
    return excessCount > MAX_DEALLOCATIONS_PER_CALL;
  }

  private void extendPin(long end) {
    writerPin.setEnd(Math.max(writerPin.getEnd(), end));
  }

  /** Reads the tags before the pins, because a writer extends its pin before it sets a tag. */
  private void scanChunks(long publishedStart) {
    readTags();
    List<PinnedRange> pins = readPinsBelow(publishedStart);
    for (int index = 0; index < tags.size(); index++) {
      long end = tags.get(index) & ~BACKED;
      occupied.set(index, end > publishedStart || isPinned(end, pins));
    }
  }

  private void readTags() {
    tags.clear();
    for (int index = 0; index < Layout.CHUNK_COUNT; index++) {
      long tag = region.getWord(Layout.CHUNK_TAGS + index);
      if (tag == 0 && index >= MIN_CHUNK_COUNT) {
        break;
      }
      tags.add(tag);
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
        if (start < position) {
          ranges.add(new PinnedRange(slotIndex, start, pin.getEnd()));
        }
      }
    }
    // The other threads of a killed process can outlive its node thread.
    ranges.removeIf(
        range ->
            !region.isThreadAlive(range.slotIndex()) && !region.isSlotInUse(range.slotIndex()));
    return ranges;
  }

  /** Uses as little of the reserve as possible. */
  private int allocateFreeChunks(int chunkCount, Reserve maxReserve) {
    for (Reserve reserve : EnumSet.range(Reserve.NONE, maxReserve)) {
      int first = findFreeChunks(occupied, reserve.getFirstChunkIndex(), chunkCount);
      if (allocateChunks(first, chunkCount)) {
        return first;
      }
      // The file system is full, but backed chunks may follow those that were deallocated.
      BitSet unavailable = (BitSet) occupied.clone();
      IntStream.range(0, tags.size()).filter(index -> !isBacked(index)).forEach(unavailable::set);
      first = findFreeChunks(unavailable, reserve.getFirstChunkIndex(), chunkCount);
      if (allocateChunks(first, chunkCount)) {
        return first;
      }
    }
    return NO_CHUNK;
  }

  private static int findFreeChunks(BitSet unavailable, int fromIndex, int chunkCount) {
    int first = unavailable.nextClearBit(fromIndex);
    for (int next = unavailable.nextSetBit(first);
        next >= 0 && next < first + chunkCount;
        next = unavailable.nextSetBit(first)) {
      first = unavailable.nextClearBit(next);
    }
    return first;
  }

  /** Allocation keeps the contents, so it is harmless if another writer claims the chunk first. */
  private boolean allocateChunks(int first, int chunkCount) {
    for (int index = first; index < first + chunkCount; index++) {
      if (index >= Layout.CHUNK_COUNT
          || !((getScannedTag(index) & BACKED) != 0
              || region.allocate(Layout.getChunkAddress(index, chunkBytes), chunkBytes))) {
        return false;
      }
    }
    return true;
  }

  private boolean tryTagChunks(int first, int chunkCount, long position) {
    for (int offset = 0; offset < chunkCount; offset++) {
      if (!replaceTag(first + offset, position + (offset + 1L) * chunkBytes + BACKED)) {
        return false;
      }
    }
    return true;
  }

  private boolean replaceTag(int index, long tag) {
    return region.compareAndSetWord(Layout.CHUNK_TAGS + index, getScannedTag(index), tag);
  }

  private boolean isBacked(int index) {
    return index < MIN_CHUNK_COUNT || (getScannedTag(index) & BACKED) != 0;
  }

  private long getScannedTag(int index) {
    return index < tags.size() ? tags.get(index) : 0;
  }
}
