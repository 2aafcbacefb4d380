package org.baton.core.delivery;

import java.util.Optional;
import org.baton.core.state.GroupState;

/**
 * The part of a node's execution state that only commands change.
 *
 * @param finalState the state that has removed the node
 */
public record SavedState(
    long entryEpoch,
    EpochStart epochStart,
    GroupState state,
    Optional<EpochStart.RestartNotice> restartNotice,
    Optional<GroupState> finalState) {}
