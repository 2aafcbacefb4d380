package org.baton.core.memory;

/** Whether a record may use the reserved memory, the first chunks, when no other memory is free. */
public enum Reserve {
  /** For a block, and for any other record that the protocol can do without. */
  NONE(8),
  /** For the copy of an old block, which may use the space of {@link LogWriter#setCopyBytes}. */
  COPY(8),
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
