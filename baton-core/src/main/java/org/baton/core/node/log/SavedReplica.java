package org.baton.core.node.log;

import org.baton.core.slot.Position;
import org.baton.spi.service.Round;

/**
 * What a successor needs, besides the slots and their blocks, to continue as the same acceptor and
 * proposer. It inherits no votes of other nodes, and no candidacy.
 *
 * @param base the last slot that the log has discarded
 * @param held the last slot for which the node may have voted, or which it may have promised
 * @param firstProposerId the owner of the epoch's first round
 */
public record SavedReplica(
    Round promisedRound,
    long firstProposerId,
    Position base,
    Position executed,
    Position held,
    long decidedIndex,
    long lastIndex) {}
