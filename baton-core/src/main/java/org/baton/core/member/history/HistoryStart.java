package org.baton.core.member.history;

import org.baton.core.state.ArchivePosition;

/**
 * Where a read of the history starts: at the first entry that is after {@code afterSlot}, and has
 * the message at {@code minIndex} or follows it.
 */
public record HistoryStart(long afterSlot, long minIndex) {
  /** Starts with the entry that contains the message at {@code index}. */
  public static HistoryStart atIndex(long index) {
    return new HistoryStart(-1, index);
  }

  public static HistoryStart after(ArchivePosition position) {
    return new HistoryStart(position.slotIndex(), 0);
  }

  /** Tells whether the read omits the slots up to {@code position}. */
  boolean skips(ArchivePosition position) {
    return position.slotIndex() <= afterSlot || position.lastIndex() < minIndex;
  }
}
