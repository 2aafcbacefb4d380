package org.baton.spi.service;

import java.util.List;

/** Orders the blocks of some lanes, each up to and including the one in {@code lastBlocks}. */
public record Cut(List<BlockId> lastBlocks) {
  public static final Cut EMPTY = new Cut(List.of());

  public Cut {
    lastBlocks = List.copyOf(lastBlocks);
  }
}
