package org.baton.core.block;

/** Where a store's blocks are written ahead, for the node's other members. */
public interface BlockLog {
  /**
   * Called before anything depends on {@code block}, which the store still owns. Returns false if
   * there is no space, and the store then treats the block as lost.
   */
  boolean tryAddBlock(Block block);
}
