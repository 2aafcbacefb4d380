package org.baton.core.memory;

/** Keeps the buffers of a range of records valid. Thread-safe. */
public final class PinnedRecords implements AutoCloseable {
  private final NodeMemory memory;
  private final Pin pin;
  private boolean closed;

  PinnedRecords(NodeMemory memory, Pin pin) {
    this.memory = memory;
    this.pin = pin;
  }

  /** Raises the bounds of the range. This member's {@link LogReader} must cover what that adds. */
  public void advanceRange(long start, long end) {
    synchronized (memory) {
      if (!closed) {
        pin.setRange(Math.max(pin.getStart(), start), Math.max(pin.getEnd(), end));
      }
    }
  }

  @Override
  public void close() {
    synchronized (memory) {
      if (!closed) {
        closed = true;
        memory.closePin(pin);
      }
    }
  }
}
