package org.baton.core.archive;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.state.GroupState;

/** An entry of a segment: first a {@link Start}, then each slot that has an effect. */
public sealed interface ArchiveEntry {
  /**
   * The group's state at the boundary where a segment starts.
   *
   * @param continuesPrevious the segment with the preceding number ends at this boundary
   * @param lastIndex the index of the last message before the segment
   * @param senderSequences the last message of each voter before the segment, by member id
   */
  record Start(
      long generation,
      boolean continuesPrevious,
      long lastIndex,
      GroupState state,
      Map<Long, Long> senderSequences)
      implements ArchiveEntry {}

  /**
   * What the application received for one slot.
   *
   * @param runs their senders are voters of the last state before this entry
   * @param state the state after the slot, if a restart depends on the change
   */
  record Slot(
      long slotIndex,
      long firstIndex,
      List<Event> eventsBefore,
      List<Run> runs,
      List<Event> eventsAfter,
      Optional<GroupState> state)
      implements ArchiveEntry {}

  /** Consecutive messages of one sender, each as a big-endian length of 4 bytes and a payload. */
  @SuppressWarnings("ArrayRecordComponent")
  record Run(long senderId, long firstSequence, int messageCount, byte[] messages) {}

  /** A callback other than a message. */
  sealed interface Event {}

  record ViewEvent(View view) implements Event {}

  record SwapEvent(SwapRecord swap) implements Event {}

  record RolesEvent(Roles roles) implements Event {}
}
