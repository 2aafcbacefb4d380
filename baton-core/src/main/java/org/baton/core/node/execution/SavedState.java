package org.baton.core.node.execution;

import java.util.Optional;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.GroupState;

/**
 * The part of a node's execution state that only commands change.
 *
 * @param finalState the state that has removed the node
 */
public record SavedState(
    EpochStart epochStart,
    GroupState state,
    Optional<EpochStart.RestartNotice> restartNotice,
    Optional<GroupState> finalState) {}
