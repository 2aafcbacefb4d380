package org.baton.spi.service;

import java.util.List;

/** The blocks of some lanes, each up to and including the one in {@code lastBlocks}. */
public record Cut(List<BlockId> lastBlocks) {
  public static final Cut EMPTY = new Cut(List.of());

  public Cut {
    lastBlocks = List.copyOf(lastBlocks);
  }

  public boolean contains(BlockId block) {
    for (BlockId last : lastBlocks) {
      if (last.writerId() == block.writerId() && last.sequence() >= block.sequence()) {
        return true;
      }
    }
    return false;
  }
}
