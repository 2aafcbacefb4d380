package org.baton.core.memory;

/** Whether a record may use the reserved memory, the first chunks, when no other memory is free. */
public enum Reserve {
  /** For a block, or for a copy that a compaction makes. */
  NONE(8),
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
