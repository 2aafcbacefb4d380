package org.baton.core.member.attachment;

import java.util.ArrayDeque;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.PinnedRecords;
import org.baton.core.slot.ExecutedSlot;

/**
 * What one member keeps of its node's log. These are up to three ranges, so that an old one does
 * not retain the records after it: the slot in a callback that has fallen behind, the slots that
 * wait for the application, and the records to which future slots may refer. Thread-safe.
 */
public final class LogPins {
  /** {@code position} is that of the first record to which the slot refers. */
  private record SlotStart(long slotIndex, long position) {}

  private final LogReader reader;
  private final PinnedRecords backlog;

  /** The unreleased slots that start before all later slots, so the positions ascend. */
  private final ArrayDeque<SlotStart> slotStarts = new ArrayDeque<>();

  private long backlogEnd;
  private long lastFloorPosition;

  LogPins(NodeMemory memory, LogReader reader) {
    this.reader = reader;
    this.backlog = memory.pinRecords(reader.getStart(), reader.getStart());
  }

  /**
   * Pins {@code slot} from {@code startPosition}, its first block. The blocks before that must not
   * wait for it, because it may need their memory to become durable. Called before the floor that
   * follows {@code slot} is added.
   */
  synchronized void addSlot(ExecutedSlot slot, long startPosition) {
    if (slot.isInNodeLog()) {
      backlogEnd = slot.getLogPosition();
      while (!slotStarts.isEmpty() && slotStarts.getLast().position() >= startPosition) {
        slotStarts.removeLast();
      }
      slotStarts.add(new SlotStart(slot.getSlotIndex(), startPosition));
    }
  }

  /** No slot that is added later refers to a record before {@code position}. */
  synchronized void addFloor(long position) {
    lastFloorPosition = Math.max(lastFloorPosition, position);
  }

  /** Returns the first position that stays readable until the next {@link #addFloor}. */
  synchronized long getFloorPosition() {
    return Math.max(lastFloorPosition, reader.getStart());
  }

  /** Releases the records that only the slots up to {@code releasedSlot} need. */
  synchronized void releaseRecords(long releasedSlot) {
    while (!slotStarts.isEmpty() && slotStarts.element().slotIndex() <= releasedSlot) {
      slotStarts.remove();
    }
    long firstPosition = slotStarts.isEmpty() ? Long.MAX_VALUE : slotStarts.element().position();
    // A pin's start cannot decrease, so it must not pass the blocks of future slots.
    backlog.advanceRange(Math.min(firstPosition, lastFloorPosition), backlogEnd);
    reader.release(lastFloorPosition);
  }

  /** Returns the last slot that starts over {@code maxBytes} before the last one's end, or 0. */
  synchronized long findLastExcessSlot(long maxBytes) {
    return slotStarts.stream()
        .takeWhile(it -> backlogEnd - it.position() > maxBytes && it != slotStarts.getLast())
        .mapToLong(SlotStart::slotIndex)
        .max()
        .orElse(0);
  }

  /** Pins the oldest slot that is not released by itself. */
  public PinnedRecords pinSlot(ExecutedSlot slot) {
    return backlog.pinPrefix(slot.getLogPosition());
  }

  /** Ends the validity of every slot, except one that {@link #pinSlot} has pinned. */
  public void releaseBacklog() {
    backlog.close();
  }
}
