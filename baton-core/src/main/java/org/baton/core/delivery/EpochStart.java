package org.baton.core.delivery;

import java.util.List;
import java.util.Map;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.View;
import org.baton.core.state.GroupState;
import org.baton.spi.service.Round;

/**
 * Everything that a member needs to execute the log from the start of an epoch.
 *
 * @param slotIndex the last slot of the preceding epoch
 * @param slotRound the round of that slot
 * @param orderedIndex the index of the last message of the preceding epoch
 * @param lanePositions the last ordered block of each voter's lane, by member id
 * @param senderSequences the last delivered message of each voter, by member id
 * @param viewId the epoch in which the voters last changed, or 0 in a provisional generation
 * @param viewIndex the index of the last message before that epoch
 */
public record EpochStart(
    long slotIndex,
    Round slotRound,
    long orderedIndex,
    GroupState state,
    Map<Long, Long> lanePositions,
    Map<Long, Long> senderSequences,
    long viewId,
    long viewIndex) {

  public static EpochStart found(Peer founder, List<ModuleSpec> modules) {
    return new EpochStart(
        0, Round.firstOf(0), 0, GroupState.found(founder, modules), Map.of(), Map.of(), 1, 0);
  }

  /** Starts a provisional generation, which has no view yet. */
  public static EpochStart startGeneration(GroupState state, long recoveredIndex) {
    Round round = Round.firstOf(state.getEpoch() - 1);
    return new EpochStart(0, round, recoveredIndex, state, Map.of(), Map.of(), 0, recoveredIndex);
  }

  public View getView() {
    return new View(viewId, viewIndex, state.membership().voters());
  }
}
