package org.baton.core.member.delivery;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.baton.core.service.BacklogUsage;
import org.baton.core.service.Footprint;
import org.baton.core.slot.ExecutedSlot;
import org.jspecify.annotations.Nullable;

/** The slots of a {@link SlotBacklog} that are in memory, and what they retain. */
final class SlotQueue {
  private record SizedSlot(ExecutedSlot slot, long storedBytes, long heapBytes, long addedNanos) {}

  private final ArrayDeque<SizedSlot> olderSlots = new ArrayDeque<>();

  /** The last addition. Its size is not computed if the application keeps up. */
  private final ArrayDeque<ExecutedSlot> newSlots = new ArrayDeque<>();

  private long addedNanos;

  // The size of olderSlots.
  private long storedBytes;
  private long heapBytes;

  void addSlots(List<ExecutedSlot> slots, long nowNanos) {
    for (ExecutedSlot slot = newSlots.poll(); slot != null; slot = newSlots.poll()) {
      var sized =
          new SizedSlot(
              slot, slot.estimateSize().storedBytes(), slot.estimateHeapBytes(), addedNanos);
      olderSlots.add(sized);
      storedBytes += sized.storedBytes();
      heapBytes += sized.heapBytes();
    }
    newSlots.addAll(slots);
    addedNanos = nowNanos;
  }

  @Nullable ExecutedSlot peekSlot() {
    return olderSlots.isEmpty() ? newSlots.peek() : olderSlots.element().slot();
  }

  List<ExecutedSlot> listSlots() {
    return Stream.concat(olderSlots.stream().map(SizedSlot::slot), newSlots.stream()).toList();
  }

  ExecutedSlot removeSlot() {
    SizedSlot older = olderSlots.poll();
    if (older == null) {
      return newSlots.remove();
    }
    storedBytes -= older.storedBytes();
    heapBytes -= older.heapBytes();
    return older.slot();
  }

  /** Measures the slots before the last addition, as of that addition. */
  BacklogUsage measureUsage(Footprint limit) {
    if (olderSlots.isEmpty()) {
      return BacklogUsage.NONE;
    }
    SizedSlot first = olderSlots.getFirst();
    long logBytes = olderSlots.getLast().slot().getLogPosition() - first.slot().getLogPosition();
    return new BacklogUsage(
        new Footprint(storedBytes, heapBytes, logBytes).computeUsage(limit),
        addedNanos - first.addedNanos());
  }

  void clear() {
    olderSlots.clear();
    newSlots.clear();
    storedBytes = 0;
    heapBytes = 0;
  }
}
