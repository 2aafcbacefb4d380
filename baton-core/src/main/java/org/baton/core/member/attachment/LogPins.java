package org.baton.core.member.attachment;

import java.util.ArrayDeque;
import org.baton.core.member.delivery.SlotMemory;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.PinnedRecords;
import org.baton.core.slot.ExecutedSlot;
import org.jspecify.annotations.Nullable;

/**
 * What one member keeps of its node's log. It pins only what its threads may be reading: the
 * records that it is decoding, the slots that wait for their durability, and the slot in a
 * callback. None of these grows while it is stopped. The delegate keeps the durable slots that wait
 * for the application until it needs their space. Thread-safe.
 */
public final class LogPins implements SlotMemory {
  /** Finds the lowest start among the slots after a given one. */
  private static final class SlotStarts {
    private record SlotStart(long slotIndex, long position) {}

    /** The slots that start before all later slots, so the positions ascend. */
    private final ArrayDeque<SlotStart> starts = new ArrayDeque<>();

    void addSlot(ExecutedSlot slot) {
      while (!starts.isEmpty() && starts.getLast().position() >= slot.getLogStart()) {
        starts.removeLast();
      }
      starts.add(new SlotStart(slot.getSlotIndex(), slot.getLogStart()));
    }

    /** Forgets the slots up to {@code lastSlot}, and returns the lowest start of the others. */
    long removeSlots(long lastSlot) {
      while (!starts.isEmpty() && starts.element().slotIndex() <= lastSlot) {
        starts.remove();
      }
      return starts.isEmpty() ? Long.MAX_VALUE : starts.element().position();
    }

    /** Forgets the slots that start before {@code position}, and returns the last one, or 0. */
    long removeSlotsBefore(long position) {
      long lastSlot = 0;
      while (!starts.isEmpty() && starts.element().position() < position) {
        lastSlot = starts.remove().slotIndex();
      }
      return lastSlot;
    }
  }

  private final NodeMemory memory;
  private final LogReader reader;
  private final PinnedRecords undurablePin;
  private final SlotStarts undurableSlots = new SlotStarts();
  private final SlotStarts unreleasedSlots = new SlotStarts();
  private long floorPosition;
  private long durableSlot;

  LogPins(NodeMemory memory, LogReader reader) {
    this.memory = memory;
    this.reader = reader;
    this.undurablePin = memory.openPinnedRecords();
    this.floorPosition = reader.getStart();
    releaseRecords(0);
  }

  @Override
  public @Nullable Runnable tryPinSlot(ExecutedSlot slot) {
    PinnedRecords pin = memory.tryPinRecords(slot.getLogStart(), slot.getLogEnd());
    return pin == null ? null : pin::close;
  }

  /** Called while the reader covers {@code slot}, before the floor that follows it is added. */
  synchronized void addSlot(ExecutedSlot slot) {
    if (slot.isInNodeLog()) {
      undurableSlots.addSlot(slot);
      unreleasedSlots.addSlot(slot);
      advanceUndurablePin(slot.getLogEnd());
    }
  }

  /** No slot that is added later refers to a record before {@code position}. */
  synchronized void addFloor(long position) {
    floorPosition = Math.max(floorPosition, position);
  }

  /** Only callbacks still read the slots up to {@code slotIndex}. */
  synchronized void setDurableSlot(long slotIndex) {
    durableSlot = Math.max(durableSlot, slotIndex);
  }

  /**
   * Releases the records that only the slots up to {@code releasedSlot} need. Returns the last
   * further slot that the log has given up, or 0.
   */
  synchronized long releaseRecords(long releasedSlot) {
    long logStart = memory.getState().start();
    long overrunSlot = unreleasedSlots.removeSlotsBefore(logStart);
    long backlogStart = Math.min(unreleasedSlots.removeSlots(releasedSlot), floorPosition);
    memory.setBacklogPosition(Math.max(backlogStart, logStart));
    advanceUndurablePin(0);
    reader.release(floorPosition);
    return overrunSlot > releasedSlot ? overrunSlot : 0;
  }

  /** Ends the validity of the slots that are not durable. */
  void close() {
    undurablePin.close();
  }

  /** A pin's start cannot decrease, so it must not pass the blocks of future slots. */
  private void advanceUndurablePin(long end) {
    undurablePin.advanceRange(
        Math.min(undurableSlots.removeSlots(durableSlot), floorPosition), end);
  }
}
