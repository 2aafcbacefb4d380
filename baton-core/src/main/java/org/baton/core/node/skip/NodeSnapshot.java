package org.baton.core.node.skip;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.node.durability.SavedDurability;
import org.baton.core.node.execution.SavedExecution;
import org.baton.core.node.execution.SavedState;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.SenderNames;
import org.baton.core.state.ArchivePosition;

/**
 * The result of executing the log up to a slot. Any node can continue from it, given the blocks
 * that {@code results} lists as open.
 */
public record NodeSnapshot(SavedState state, Results results) {
  /** The part that changes with each slot. */
  public record Results(SavedExecution execution, SavedDurability durability) {}

  public long getSlotIndex() {
    return results.execution().position().index();
  }

  /** Returns the record with which a member continues at this snapshot. */
  public StreamRecord.Skipped describeGap() {
    SavedExecution.Filter filter = results.execution().filter();
    List<Peer> voters = state.state().membership().voters();
    Map<Long, Long> sequences = new LinkedHashMap<>();
    for (int rank = 0; rank < voters.size(); rank++) {
      sequences.put(voters.get(rank).id(), filter.lastSequences().get(rank));
    }
    return new StreamRecord.Skipped(
        new ArchivePosition(getSlotIndex(), filter.orderedIndex()),
        results.durability().getLastArchivedSlot(),
        state.epochStart(),
        state.finalState().orElse(state.state()),
        sequences,
        state.restartNotice(),
        results.execution().timeMicros(),
        new SenderNames(state.nameOwners(), filter.lastNumbers()));
  }
}
