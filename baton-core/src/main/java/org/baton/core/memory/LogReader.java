package org.baton.core.memory;

/** A member's view of the published records. */
public final class LogReader extends LogView {
  LogReader(NodeMemory memory, Pin pin, long position) {
    super(memory, pin, position);
  }

  /**
   * Extends this view to everything that is published. Returns false, for good, if the view is
   * closed or the log was truncated beyond its end. Its earlier records stay readable.
   */
  public boolean refresh() {
    synchronized (memory) {
      if (!isOpen()) {
        return false;
      }
      Head head = memory.readHead();
      if (head.state().end() == getEnd()) {
        return true;
      }
      // A writer publishes a start before it reads the pins, so one of the two sees the other.
      pin.setEnd(head.state().end());
      if (memory.getState().start() > getEnd()) {
        pin.setEnd(getEnd());
        return false;
      }
      loadSegments(head);
      return true;
    }
  }

  /** Gives up the records before {@code position}, which is at most the end. Thread-safe. */
  public void release(long position) {
    advanceStart(position);
  }
}
