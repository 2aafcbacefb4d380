package org.baton.core.slot;

import java.util.List;

/** Creates slots without messages, for tests outside this package. */
public final class EventSlots {
  private EventSlots() {}

  /** Returns a slot whose last index is ten times {@code slotIndex}. */
  public static ExecutedSlot createSlot(long slotIndex, List<SlotEvent> events) {
    return new ExecutedSlot(
        slotIndex,
        10 * slotIndex + 1,
        10 * slotIndex,
        0,
        events,
        List.of(),
        List.of(),
        List.of(),
        false);
  }
}
