package org.baton.core.member.restart;

import java.util.List;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.GroupState;

/** Follows the replay of an archive, on the delivery thread. */
@FunctionalInterface
public interface ReplayObserver {
  /**
   * Precedes the callbacks of a snapshot or slot, which ends at {@code lastIndex} in {@code state}.
   */
  void onReplay(long lastIndex, GroupState state, List<SlotEvent> eventsBefore);
}
