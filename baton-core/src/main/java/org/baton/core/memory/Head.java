package org.baton.core.memory;

import org.jspecify.annotations.Nullable;

/**
 * A value of the node's head word, and the state that it refers to.
 *
 * <p>The word holds a version that never repeats, and the index of a state buffer. Each slot has
 * two buffers. Only its owner writes them, and never the published one. So a member can stop at any
 * instruction without blocking or corrupting another. model/takeover.pml checks this.
 */
record Head(long word, NodeState state, long lastSegmentAddress) {
  private static final int BUFFER_COUNT = 2 * NodeRegion.MAX_SLOT_COUNT;

  static Head read(NodeRegion region) {
    while (true) {
      long word = region.getWord(Layout.HEAD);
      Head head = word == 0 ? new Head(0, NodeState.INITIAL, 0) : readBuffer(region, word);
      if (head.isCurrent(region)) {
        return head;
      }
    }
  }

  /** Returns the slot of the member that published last. */
  static int readPublisherSlot(NodeRegion region) {
    return getBufferIndex(region.getWord(Layout.HEAD)) / 2;
  }

  boolean isCurrent(NodeRegion region) {
    return region.getWord(Layout.HEAD) == word;
  }

  /** Returns the new head, or null if this one is not current. One thread per slot may call it. */
  @Nullable Head replace(
      NodeRegion region, int slotIndex, NodeState nextState, long segmentAddress) {
    int bufferIndex = getBufferIndex(word) == 2 * slotIndex ? 2 * slotIndex + 1 : 2 * slotIndex;
    // Another thread of this member may have published that buffer since this head was read.
    if (!isCurrent(region)) {
      return null;
    }
    long nextWord = (word / BUFFER_COUNT + 1) * BUFFER_COUNT + bufferIndex;
    Head next = new Head(nextWord, nextState, segmentAddress);
    next.writeBuffer(region);
    return region.compareAndSetWord(Layout.HEAD, word, nextWord) ? next : null;
  }

  private static Head readBuffer(NodeRegion region, long word) {
    int first = getFirstWord(getBufferIndex(word));
    NodeState state =
        new NodeState(
            region.getWord(first),
            region.getWord(first + 1),
            region.getWord(first + 2),
            region.getWord(first + 3),
            region.getWord(first + 4),
            region.getWord(first + 5));
    return new Head(word, state, region.getWord(first + 6));
  }

  private void writeBuffer(NodeRegion region) {
    int first = getFirstWord(getBufferIndex(word));
    region.setWord(first, state.term());
    region.setWord(first + 1, state.delegateId());
    region.setWord(first + 2, state.start());
    region.setWord(first + 3, state.checkpoint());
    region.setWord(first + 4, state.floor());
    region.setWord(first + 5, state.end());
    region.setWord(first + 6, lastSegmentAddress);
  }

  private static int getBufferIndex(long word) {
    return (int) (word % BUFFER_COUNT);
  }

  private static int getFirstWord(int bufferIndex) {
    return Layout.getSlotWord(
        bufferIndex / 2, Layout.STATES + (bufferIndex % 2) * Layout.STATE_WORDS);
  }
}
