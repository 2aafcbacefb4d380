package org.baton.core.slot;

import org.baton.spi.service.BlockId;
import org.baton.spi.service.RunRange;

/** Runs of a block that the proposer holds. {@code range} does not extend beyond the block. */
public record EndorsedRuns(RunRange range, boolean endsBlock) {
  /** Tells whether {@code next} starts with the run that follows these in their lane. */
  boolean precedes(EndorsedRuns next) {
    BlockId nextBlock = next.range.block();
    return nextBlock.writerId() == range.block().writerId()
        && nextBlock.sequence() == range.block().sequence() + (endsBlock ? 1 : 0)
        && next.range.firstRunIndex() == (endsBlock ? 0 : range.endRunIndex());
  }
}
