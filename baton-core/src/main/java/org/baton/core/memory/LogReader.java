package org.baton.core.memory;

/**
 * A member's view of the published records. It pins only what it has asked for, so the writer can
 * <b>overrun</b> it: reuse the records after its end.
 */
public final class LogReader extends LogView {
  private long floor;

  LogReader(NodeMemory memory, Pin pin) {
    super(memory, pin, 0);
  }

  /** Returns a position before which no record after this view refers to any other. */
  public long getFloor() {
    return floor;
  }

  /**
   * Extends this view over the published records, up to the segment that contains {@code maxEnd}.
   * Returns false if the view is closed or overrun. Its earlier records stay readable.
   */
  public boolean refresh(long maxEnd) {
    synchronized (memory) {
      Head head = memory.readHead();
      if (!isOpen() || head.state().start() > getEnd() || !loadSegments(head, this::isRetained)) {
        return false;
      }
      long end = findSegmentBoundary(maxEnd);
      if (end > getEnd()) {
        // A writer publishes a start before it reads the pins, so one of the two sees the other.
        pin.setEnd(end);
        if (!isRetained()) {
          pin.setEnd(getEnd());
          return false;
        }
        setEnd(end);
      }
      floor = getEnd() == head.state().end() ? head.state().floor() : floor;
      return true;
    }
  }

  /**
   * Gives up all records of an open view, which then reaches from {@link NodeState#floor} to the
   * published end.
   */
  public void skipToEnd() {
    synchronized (memory) {
      while (isOpen()) {
        floor = memory.getState().floor();
        resetRange(floor);
        pin.setRange(floor, floor);
        if (refresh(Long.MAX_VALUE)) {
          return;
        }
      }
    }
  }

  /** Gives up the records before {@code position}, which is at most the end. Thread-safe. */
  public void release(long position) {
    advanceStart(position);
  }

  private boolean isRetained() {
    return memory.getState().start() <= getEnd();
  }
}
