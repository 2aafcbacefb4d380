package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Keeps a history on the heap. */
public final class MemoryHistorySink implements HistorySink {
  private final List<ByteBuffer> segments = new ArrayList<>();

  @Override
  public synchronized ByteBuffer allocateSegment(int byteCount) {
    segments.add(ByteBuffer.allocate(byteCount));
    return segments.getLast().duplicate();
  }

  /** Reads what has been recorded so far. */
  public synchronized History readHistory() {
    return new History(segments);
  }
}
