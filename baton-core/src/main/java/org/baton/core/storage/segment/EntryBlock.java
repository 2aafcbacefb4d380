package org.baton.core.storage.segment;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.baton.spi.service.BlockId;

/**
 * A block that has runs of the entry being appended.
 *
 * @param runCount the number of runs in the block
 * @param usedRunCount how many of them belong to this entry
 * @param bytes called only if the segment does not have the block yet
 */
public record EntryBlock(BlockId id, int runCount, int usedRunCount, Supplier<ByteBuffer> bytes) {}
