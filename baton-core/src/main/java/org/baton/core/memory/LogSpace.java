package org.baton.core.memory;

/**
 * A measurement of the log's unreserved chunks, and their division among its uses.
 *
 * @param usableCount the chunks that the log has or can allocate, without those that former members
 *     pin
 * @param freeCount the chunks that further blocks can fill
 */
public record LogSpace(int chunkBytes, int usableCount, int freeCount) {
  /**
   * Stay free for a compaction, for the block that exceeds the leader's limit, and for the time
   * after a stopped process has pinned all other chunks.
   */
  private static final int SPARE_CHUNK_COUNT = 8;

  private static final int MIN_SPARE_CHUNK_COUNT = 2;
  private static final int UNORDERED_DIVISOR = 8;

  /** A holder must exceed half of this before {@link #getOrderableBytes} is exhausted. */
  long getCapacityBytes() {
    int chunkCount = Math.max(usableCount - 2 * SPARE_CHUNK_COUNT, usableCount / 2);
    return (long) Math.max(chunkCount, 1) * chunkBytes;
  }

  /** Returns the limit on the blocks of the node's own lane that are not ordered yet. */
  public long getMaxUnorderedBytes() {
    return (long) (usableCount / UNORDERED_DIVISOR) * chunkBytes;
  }

  /** Returns the size of the blocks that the leader may order for this node. */
  public long getOrderableBytes() {
    int withheldCount =
        Math.clamp(
            (usableCount - SPARE_CHUNK_COUNT) / 2,
            MIN_SPARE_CHUNK_COUNT,
            SPARE_CHUNK_COUNT + usableCount / UNORDERED_DIVISOR);
    return (long) Math.max(freeCount - withheldCount, 0) * chunkBytes;
  }
}
