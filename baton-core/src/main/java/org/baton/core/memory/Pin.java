package org.baton.core.memory;

/**
 * A hazard pointer to a range of log positions. No chunk that overlaps the range is reused while
 * the slot is in use. A stopped member cannot extend its pins, so it holds bounded memory.
 */
record Pin(NodeRegion region, int slotIndex, int pinIndex) {
  static final int COUNT_PER_SLOT = 4;
  static final int WRITER_INDEX = 0;
  static final int READER_INDEX = 1;

  /** The start of a pin that is not in use. */
  static final long UNUSED = Long.MAX_VALUE;

  long getStart() {
    return region.getWord(getStartWord());
  }

  void setStart(long position) {
    region.setWord(getStartWord(), position);
  }

  long getEnd() {
    return region.getWord(getStartWord() + 1);
  }

  void setEnd(long position) {
    region.setWord(getStartWord() + 1, position);
  }

  void setRange(long start, long end) {
    // In the other order, a member that stops in between would pin everything from the old start.
    setStart(start);
    setEnd(end);
  }

  boolean isUsed() {
    return getStart() != UNUSED;
  }

  private int getStartWord() {
    return Layout.getSlotWord(slotIndex, Layout.PINS + 2 * pinIndex);
  }
}
