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

  /** These take the copy of the largest block. */
  public static final int COMPACTION_CHUNK_COUNT = 3;

  private static final int MIN_SPARE_CHUNK_COUNT = 2;
  private static final int UNORDERED_DIVISOR = 8;

  /** A holder must exceed half of this before {@link #getOrderableBytes} is exhausted. */
  long getCapacityBytes() {
    int chunkCount = Math.max(usableCount - 2 * SPARE_CHUNK_COUNT, usableCount / 2);
    return (long) Math.max(chunkCount, 1) * chunkBytes;
  }

  /** Returns the size of the ordered blocks that leave space for a compaction. */
  public long getHoldableBytes() {
    int withheldCount = Math.clamp(usableCount - SPARE_CHUNK_COUNT - 1, 0, COMPACTION_CHUNK_COUNT);
    return (long) (freeCount - withheldCount) * chunkBytes;
  }

  /**
   * Returns the size of the further blocks that the node may write, if {@code unorderedBytes} of
   * its lane are not ordered yet.
   */
  public long getWritableBytes(long unorderedBytes) {
    return unorderedBytes == 0
        ? getHoldableBytes()
        : Math.min(
            (long) (usableCount / UNORDERED_DIVISOR) * chunkBytes - unorderedBytes,
            (long) (freeCount - Math.min(SPARE_CHUNK_COUNT, usableCount / 2)) * chunkBytes);
  }

  /**
   * Returns the size of the blocks that the leader may order for this node. The leader also counts
   * the {@code unorderedBytes} of the node's own lane, which are in the log already.
   */
  public long getOrderableBytes(long unorderedBytes) {
    int withheldCount =
        Math.clamp(
            (usableCount - SPARE_CHUNK_COUNT) / 2,
            MIN_SPARE_CHUNK_COUNT,
            SPARE_CHUNK_COUNT + usableCount / UNORDERED_DIVISOR);
    long creditedCount =
        Math.clamp(withheldCount - 2 * COMPACTION_CHUNK_COUNT, 0, unorderedBytes / chunkBytes);
    return Math.max(freeCount + creditedCount - withheldCount, 0) * chunkBytes;
  }
}
