package org.baton.core.member.delivery;

import java.util.ArrayDeque;
import java.util.List;
import org.baton.core.slot.ExecutedSlot;
import org.jspecify.annotations.Nullable;

/** The slots of a {@link SlotBacklog} that are in memory, and what they retain. */
final class SlotQueue {
  private record SizedSlot(ExecutedSlot slot, long storedBytes, long privateBytes) {}

  private final ArrayDeque<SizedSlot> olderSlots = new ArrayDeque<>();

  /** The last addition. Its size is not computed if the application keeps up. */
  private final ArrayDeque<ExecutedSlot> newSlots = new ArrayDeque<>();

  private long storedBytes;
  private long privateBytes;

  /** The last added slot whose messages are in the node's log. */
  private long lastSlotInLog;

  void addSlots(List<ExecutedSlot> slots) {
    for (ExecutedSlot slot = newSlots.poll(); slot != null; slot = newSlots.poll()) {
      long blockBytes = slot.estimateSize().storedBytes();
      var sized =
          new SizedSlot(
              slot,
              blockBytes,
              Math.max(slot.estimateHeapBytes(), slot.isInNodeLog() ? 0 : blockBytes));
      olderSlots.add(sized);
      storedBytes += sized.storedBytes();
      privateBytes += sized.privateBytes();
    }
    for (ExecutedSlot slot : slots) {
      newSlots.add(slot);
      lastSlotInLog = slot.isInNodeLog() ? slot.getSlotIndex() : lastSlotInLog;
    }
  }

  @Nullable ExecutedSlot peekSlot() {
    return olderSlots.isEmpty() ? newSlots.peek() : olderSlots.element().slot();
  }

  ExecutedSlot removeSlot() {
    SizedSlot older = olderSlots.poll();
    if (older == null) {
      return newSlots.remove();
    }
    storedBytes -= older.storedBytes();
    privateBytes -= older.privateBytes();
    return older.slot();
  }

  /** Returns the size of the compressed blocks, without the last addition. */
  long getStoredBytes() {
    return storedBytes;
  }

  /** Returns what the slots take of the heap or of direct memory, without the last addition. */
  long getPrivateBytes() {
    return privateBytes;
  }

  boolean hasSlotsInNodeLog() {
    ExecutedSlot first = peekSlot();
    return first != null && first.getSlotIndex() <= lastSlotInLog;
  }
}
