package org.baton.core.memory;

import java.util.Arrays;

/** The segments of a {@link LogView}, sorted by the position of their first record. */
final class SegmentTable {
  private static final int INITIAL_CAPACITY = 16;

  private long[] positions = new long[INITIAL_CAPACITY];
  private long[] addresses = new long[INITIAL_CAPACITY];
  private int count;

  /** Also forgets the segments that end at or before {@code startPosition}. */
  void addSegment(long position, long address, long startPosition) {
    int index = findFloorIndex(position);
    if (index >= 0 && positions[index] == position) {
      addresses[index] = address;
      return;
    }
    if (count == positions.length) {
      int removedCount = Math.clamp(findFloorIndex(startPosition), 0, index + 1);
      count -= removedCount;
      index -= removedCount;
      int end = removedCount + Math.max(2 * count, INITIAL_CAPACITY);
      positions = Arrays.copyOfRange(positions, removedCount, end);
      addresses = Arrays.copyOfRange(addresses, removedCount, end);
    }
    index++;
    System.arraycopy(positions, index, positions, index + 1, count - index);
    System.arraycopy(addresses, index, addresses, index + 1, count - index);
    positions[index] = position;
    addresses[index] = address;
    count++;
  }

  /** Returns the index of the last segment that starts at or before {@code position}, or -1. */
  int findFloorIndex(long position) {
    int index = Arrays.binarySearch(positions, 0, count, position);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns {@code endPosition} for the index after the last segment. */
  long getPosition(int index, long endPosition) {
    return index < count ? positions[index] : endPosition;
  }

  long getAddress(int index) {
    return addresses[index];
  }

  void clear() {
    count = 0;
  }
}
