package org.baton.core.memory;

/**
 * A measurement of the log's chunks beyond the reserve, and their division among its uses. The
 * parts leave slack, because a block can take up to twice its size in chunks.
 *
 * @param totalBytes the initial size of all those chunks
 * @param pinnedBytes the size of the chunks that only overrun members still need
 * @param freeBytes the size of the chunks that further blocks can fill
 * @param extensionBytes the size of the chunks that {@link LogWriter#tryExtendLog} has added
 */
public record LogSpace(long totalBytes, long pinnedBytes, long freeBytes, long extensionBytes) {
  /** Takes a copy of the largest block. */
  private static final long COMPACTION_BYTES = 3 << 20;

  /** Returns the size without the pinned chunks. An extension replaces those, and adds no more. */
  public long usableBytes() {
    return totalBytes - Math.max(pinnedBytes - extensionBytes, 0);
  }

  /**
   * Returns the size of the ordered blocks that may be waiting for their durability. It limits the
   * whole group, so a node whose stopped processes pin nearly everything falls behind instead.
   */
  public long getMaxUndurableBytes() {
    return Math.max(usableBytes() / 3, totalBytes / 16);
  }

  /** Returns the size of the node's own blocks that may be waiting to be ordered. */
  public long getMaxUnorderedBytes() {
    return usableBytes() / 8;
  }

  /** Returns the length of the oldest part that a short log gives up at a time. */
  public long getReclaimedBytes() {
    return usableBytes() / 8;
  }

  /**
   * Returns the length of the log after which a block is appended again, so that the copies fit
   * before the log is short.
   */
  public long getRenewalBytes() {
    return usableBytes() / 2;
  }

  /** Returns the size of the further blocks that leave space for a compaction. */
  public long getWritableBytes() {
    return freeBytes - Math.min(COMPACTION_BYTES, usableBytes() / 8);
  }

  /** Tells whether the log must give up records now, so that no block has to wait. */
  public boolean isShort() {
    return freeBytes < usableBytes() / 5;
  }
}
