package org.baton.core.delivery;

import org.baton.api.Peer;
import org.baton.core.block.SealedRun;

/**
 * A delivered run that outlives its block. {@code messages} has the format of a {@link SealedRun}.
 */
@SuppressWarnings("ArrayRecordComponent")
public record CopiedRun(Peer sender, long firstSequence, int messageCount, byte[] messages) {}
