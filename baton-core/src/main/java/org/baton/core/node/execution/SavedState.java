package org.baton.core.node.execution;

import java.util.Optional;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.SenderNames;
import org.baton.core.state.GroupState;
import org.baton.spi.codec.Since;

/**
 * The part of a node's execution state that only commands and the requests of named senders change.
 *
 * @param finalState the state that has removed the node
 */
public record SavedState(
    EpochStart epochStart,
    GroupState state,
    Optional<EpochStart.RestartNotice> restartNotice,
    Optional<GroupState> finalState,
    @Since(2) SenderNames.Owners nameOwners) {}
