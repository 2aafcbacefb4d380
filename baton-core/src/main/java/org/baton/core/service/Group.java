package org.baton.core.service;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.api.MessageId;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.BlockId;

/** The replicated state, as far as this node has executed the log. */
public interface Group {
  Service<Group, Service.None, Events> SERVICE =
      Service.of(Group.class, Service.None.class, Events.class);

  /** Starts executing after the boundary of an epoch that contains this member. Called once. */
  void enter(EpochStart start);

  /** Returns the start of the current epoch, if this member has entered the group. */
  Optional<EpochStart> getEpochStart();

  long getExecutedSlot();

  /** Returns the slot of this node's snapshot, after which it retains all slots and blocks. */
  long getStableSlot();

  /** Tells whether the last executed slot left runs unordered for lack of shared memory. */
  boolean isMemoryLimited();

  /**
   * Returns the size of the blocks with runs that wait for a predecessor. See {@link
   * org.baton.core.slot.RunSequence#dropsHeldRuns}.
   */
  long countHeldBytes();

  /** Returns the index of the last message that was ordered. */
  long getOrderedIndex();

  /** Returns the sequence number of a voter's last message that was ordered, or 0. */
  long getLastSequence(long senderId);

  /** Tells whether a run is in the log, but waits for an earlier run of its sender. */
  boolean isHeldBack(long senderId, long firstSequence);

  /** Returns the blocks that executed slots have cut but not ordered completely, oldest first. */
  List<BlockId> listPartlyOrderedBlocks();

  /** The notifications. */
  interface Events {
    /**
     * This member entered an epoch: its first, or the successor of one that just ended. {@link
     * #onState} follows. There is no such notification for the epoch that removes this member.
     */
    default void onEpoch(EpochStart start) {}

    /** The state changed. {@code roster} is the same object until the epoch or the roles change. */
    default void onState(GroupState state, Roster roster) {}

    /** A slot was executed. Follows the notifications of its effects. */
    default void onExecuted(ExecutedSlot slot) {}

    default void onCheckpoint(Command.Checkpoint checkpoint) {}

    /**
     * This node has skipped slots, for which there is no {@link #onExecuted}. Follows {@link
     * #onState}.
     */
    default void onSkipped() {}

    /** A view change, or a lack of memory, dropped own runs that were cut but not deliverable. */
    default void onRunsDropped(Set<MessageId> firstMessages) {}

    /** Replaces {@link #onExecuted} for the slot that removes this member, which is its last. */
    default void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {}
  }
}
