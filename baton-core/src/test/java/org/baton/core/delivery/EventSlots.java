package org.baton.core.delivery;

import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Application;

/** Creates slots without messages, for tests outside this package. */
public final class EventSlots {
  private EventSlots() {}

  /** Returns a slot whose last index is ten times {@code slotIndex}. */
  public static ExecutedSlot createSlot(long slotIndex, List<Consumer<Application>> events) {
    return new ExecutedSlot(
        slotIndex, 10 * slotIndex + 1, 10 * slotIndex, events, List.of(), List.of(), List.of());
  }
}
