package org.baton.core.member.service;

import java.util.Map;
import org.baton.api.Termination;
import org.baton.core.memory.NodeCache;
import org.baton.core.memory.NodeSpool;
import org.baton.core.service.NodeChoice;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.LogEntry;
import org.baton.spi.Roster;
import org.baton.spi.Service;

/** A member's node, as the modules of the member side see it. */
public interface OwnNode {
  Service<OwnNode, Service.None, Events> SERVICE =
      Service.of(OwnNode.class, Service.None.class, Events.class);

  /** Enters the group as the creator of a node. */
  void enter(EpochStart start);

  /**
   * Prepares an applicant for its admission to a node: it creates the node if {@code nodeId} is its
   * own id, and otherwise attaches to it. 0 detaches it, unless it has created the node.
   */
  void selectNode(long nodeId);

  NodeChoice getChoice();

  void submit(NodeRequest request);

  boolean hasMajority();

  /** Returns the position after the last executed slot. */
  ArchivePosition getExecutedPosition();

  /** Returns the longest time for which this member has seen no slot. */
  long getMaxSlotGapNanos();

  StreamRecord.Status getStatus();

  /** Returns the revision of the last {@link Command.MarkRecord}, or 0. */
  long getRevisionToMark();

  /** Called after the first epoch. */
  NodeCache openCache();

  /** Requires that this member has entered its node. */
  NodeSpool getSpool();

  /** Called after the first epoch. */
  DurabilityGate getDurabilityGate();

  /** The notifications. */
  interface Events {
    default void onChoiceChanged() {}

    /**
     * This member entered an epoch: its first, or the successor of one that just ended. {@link
     * #onState} follows.
     */
    default void onEpoch(EpochStart start) {}

    /** {@code roster} lists members, and is the same object until the membership changes. */
    default void onState(GroupState state, Roster roster) {}

    /**
     * Follows the notifications of a slot's effects. Unless this member archives, it learns only of
     * the slots that change the state or start an epoch.
     *
     * @param senderSequences see {@link StreamRecord.NextState}
     */
    default void onExecuted(LogEntry entry, Map<Long, Long> senderSequences) {}

    /**
     * The stream has omitted slots. The notifications of one slot without messages follow, which
     * may skip epochs and states.
     */
    default void onSkipped() {}

    /** The gate of a member that archives has released the durable slots. */
    default void onDurable(boolean hasSnapshotTurn) {}

    /** Replaces all other notifications for the slot that removes this member. */
    default void onRemoved(LogEntry finalEntry) {}

    /**
     * This member has left, and its removal, if any, is durable. It terminates once its disk has
     * that too.
     */
    default void onLeft(Termination termination) {}
  }
}
