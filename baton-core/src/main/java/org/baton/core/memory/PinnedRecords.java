package org.baton.core.memory;

/**
 * Keeps the buffers of some records valid after a {@link LogReader} has released them. It must
 * cover a record before the reader, or any instance that was opened earlier, releases that record.
 * Thread-safe.
 */
public final class PinnedRecords implements AutoCloseable {
  private final NodeMemory memory;
  private final Pin pin;
  private boolean closed;

  PinnedRecords(NodeMemory memory, Pin pin) {
    this.memory = memory;
    this.pin = pin;
  }

  /** Raises the bounds of the range. A bound that is higher already stays. */
  public void advanceRange(long start, long end) {
    synchronized (memory) {
      if (!closed) {
        pin.setRange(Math.max(pin.getStart(), start), Math.max(pin.getEnd(), end));
      }
    }
  }

  /** Pins the records before {@code end} a second time. */
  public PinnedRecords pinPrefix(long end) {
    return memory.pinRecords(pin.getStart(), end);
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
