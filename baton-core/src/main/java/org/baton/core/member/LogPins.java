package org.baton.core.member;

import java.util.ArrayDeque;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.PinnedRecords;

/**
 * What one member keeps of its node's log. These are up to three ranges, so that an old one does
 * not retain the records after it: the slot in a callback that has fallen behind, the slots that
 * wait for the application, and the records to which future slots may refer. Thread-safe.
 */
final class LogPins {
  /** No slot from {@code slotIndex} on refers to a record before {@code position}. */
  private record Floor(long slotIndex, long position) {}

  private final LogReader reader;
  private final PinnedRecords backlog;
  private final ArrayDeque<Floor> floors = new ArrayDeque<>();
  private long backlogEnd;
  private long lastFloorPosition;

  LogPins(NodeMemory memory, LogReader reader) {
    this.reader = reader;
    this.backlog = memory.pinRecords(reader.getStart(), reader.getStart());
  }

  /** Called before the floor that follows {@code slot} is added. */
  synchronized void addSlot(ExecutedSlot slot) {
    if (slot.isInNodeLog()) {
      backlogEnd = slot.getLogPosition();
    }
  }

  synchronized void addFloor(long slotIndex, long position) {
    if (position > lastFloorPosition) {
      lastFloorPosition = position;
      floors.add(new Floor(slotIndex, position));
    }
  }

  /** Returns the first position that stays readable until the next {@link #addFloor}. */
  synchronized long getFloorPosition() {
    return Math.max(lastFloorPosition, reader.getStart());
  }

  /** Releases the records that only the slots up to {@code releasedSlot} need. */
  synchronized void releaseRecords(long releasedSlot) {
    long backlogStart = 0;
    while (!floors.isEmpty() && floors.element().slotIndex() <= releasedSlot + 1) {
      backlogStart = floors.remove().position();
    }
    backlog.advanceRange(backlogStart, backlogEnd);
    reader.release(lastFloorPosition);
  }

  /** Pins the oldest slot that is not released by itself. */
  PinnedRecords pinSlot(ExecutedSlot slot) {
    return backlog.pinPrefix(slot.getLogPosition());
  }

  /** Ends the validity of every slot, except one that {@link #pinSlot} has pinned. */
  void releaseBacklog() {
    backlog.close();
  }
}
