package org.baton.core.service;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.core.latency.RunTrace;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.SenderNames;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Removal;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.Since;

/** What a node tells its members, who all receive the same records in the same order. */
public sealed interface StreamRecord {
  /** A record that is rare enough for the generic {@link Codec}. */
  sealed interface Notice extends StreamRecord {}

  /** The node has entered the group, with its creator. */
  record Entered(EpochStart start) implements Notice {}

  record Executed(ExecutedSlot slot, Optional<StateChange> change) implements StreamRecord {}

  /**
   * The slots up to {@code slotIndex} are durable. One follows each executed slot and each advance.
   * A new delegate may start at an earlier slot than its predecessor had reached.
   *
   * @param snapshotTurnId the archiving member that may take a snapshot, or 0
   */
  record Durable(long slotIndex, long snapshotTurnId) implements StreamRecord {}

  /**
   * The stream omits the slots up to {@code position}, and applications read them from the history.
   * They are durable once a {@link Durable} says so. A member that has executed {@code position}
   * ignores this record.
   *
   * @param archivedSlot the last slot up to {@code position} that {@linkplain
   *     ExecutedSlot#isArchived is archived}
   * @param epochStart the start of the epoch of {@code state}
   * @param state the state after {@code position}
   * @param senderSequences each voter's last message up to {@code position}, by member id
   * @param restartNotice present if the first view after a restart is still to be announced
   * @param timeMicros the group time after {@code position}
   */
  record Skipped(
      ArchivePosition position,
      long archivedSlot,
      EpochStart epochStart,
      GroupState state,
      Map<Long, Long> senderSequences,
      Optional<EpochStart.RestartNotice> restartNotice,
      long timeMicros,
      SenderNames names)
      implements Notice {}

  /** A majority has run so recently that members may take new sends for {@code validNanos}. */
  record Majority(long validNanos) implements Notice {}

  /**
   * A credit for the node's senders.
   *
   * @param releasedSequences by sender id, messages that the pace has passed, although this node
   *     may not have executed them
   */
  record Grant(Command.Credit credit, Map<Long, Long> releasedSequences) implements Notice {}

  /** The delegate keeps links to these members of other nodes open. */
  record Linked(List<Peer> members) implements Notice {}

  /**
   * The node's periodic record.
   *
   * @param consumedSlot see {@link Command.Checkpoint#consumedSlot}
   */
  record Status(boolean throttled, List<ArchiveMember> archiveMembers, long consumedSlot)
      implements Notice {
    public static final Status INITIAL = new Status(false, List.of(), 0);
  }

  /**
   * The node is out of the group, and its members terminate.
   *
   * @param reason why the members without a removal are evicted
   */
  record Closed(List<Removal> removals, String reason) implements Notice {}

  /** The node cannot continue under any delegate, and its members fail. */
  record Failed(String detail) implements Notice {}

  /**
   * The executed slot {@code slotIndex} was proposed after a member had requested {@code barrier}.
   */
  record BarrierExecuted(Command.Barrier barrier, @Since(2) long slotIndex) implements Notice {}

  /** The preceding slot contains a {@link Command.MarkRecord}. */
  record MarkerRequested(long revision) implements Notice {}

  /** A sampled run has become durable. Precedes the {@link Durable} that says so. */
  record Traced(RunTrace trace) implements Notice {}

  /** The effect of a slot's commands. */
  sealed interface StateChange {
    GroupState state();
  }

  record NextEpoch(EpochStart start) implements StateChange {
    @Override
    public GroupState state() {
      return start.state();
    }
  }

  /**
   * A change within an epoch, or the change that removes this node.
   *
   * @param senderSequences each voter's last message, if a member may now start to archive
   */
  record NextState(GroupState state, Map<Long, Long> senderSequences) implements StateChange {}
}
