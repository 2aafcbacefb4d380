package org.baton.core.memory;

/**
 * How much of the reserved memory a record may use when no other memory is free. The reserve is the
 * first chunks, and each constant includes those before it.
 */
public enum Reserve {
  /** For a block that can be obtained again. */
  NONE(24),

  /** For a copy that lets the log be truncated beyond the original. */
  COMPACTION(16),

  /** For a block without which the node cannot execute its next slot. */
  NEXT_SLOT(8),

  /** For the records that keep the protocol running, so that it can evict a member. */
  PROTOCOL(0);

  private final int firstChunkIndex;

  Reserve(int firstChunkIndex) {
    this.firstChunkIndex = firstChunkIndex;
  }

  int getFirstChunkIndex() {
    return firstChunkIndex;
  }
}
