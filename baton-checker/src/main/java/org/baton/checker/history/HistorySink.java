package org.baton.checker.history;

import java.nio.ByteBuffer;

/** The storage of one history. */
public interface HistorySink {
  /** Appends a zero-filled segment. What is stored in it is part of the history at once. */
  ByteBuffer allocateSegment(int byteCount);
}
