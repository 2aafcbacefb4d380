package org.baton.core.block;

/** Where a store's blocks are written ahead, for the node's other members. */
public interface BlockLog {
  /** Without space, the store treats new blocks and runs as lost. */
  default boolean hasSpace() {
    return true;
  }

  /** Called before anything depends on {@code block}, which the store still owns. */
  void addBlock(Block block);
}
