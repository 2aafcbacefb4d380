package org.baton.core.member.delivery;

import org.baton.core.slot.ExecutedSlot;
import org.jspecify.annotations.Nullable;

/** The node's log, in which the slots of a {@link SlotBacklog} may lie. */
@FunctionalInterface
public interface SlotMemory {
  /**
   * Keeps the messages of {@code slot} valid until the result is run. Returns null if the log has
   * reused their memory. Called with the backlog's lock, so it takes no other lock of the member.
   */
  @Nullable Runnable tryPinSlot(ExecutedSlot slot);
}
