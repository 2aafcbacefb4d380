package org.baton.core.node.adapter;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.spi.service.BlockId;

/** The union of some cuts: the last block of each lane. */
final class LanePositions {
  private final Map<Long, BlockId> lastBlocks = new LinkedHashMap<>();

  void add(BlockId block) {
    if (!contains(block)) {
      lastBlocks.put(block.writerId(), block);
    }
  }

  boolean contains(BlockId block) {
    return block.sequence() <= getPosition(block.writerId());
  }

  long getPosition(long writerId) {
    BlockId last = lastBlocks.get(writerId);
    return last == null ? 0 : last.sequence();
  }

  Stream<BlockId> streamLastBlocks() {
    return lastBlocks.values().stream();
  }
}
