package org.baton.core.node.block;

import java.util.List;
import org.baton.core.block.Block;

/**
 * Where a store's blocks are written ahead, for the node's other members. The store still owns each
 * block. If there is no space, a method returns false, and the store calls it again later.
 */
public interface BlockLog {
  /** For a store whose blocks no other member reads. */
  BlockLog NONE = new BlockLog() {};

  /** Called before the node votes for, or executes, the first slot that names {@code blocks}. */
  default boolean tryAddBlocks(List<Block> blocks) {
    return true;
  }

  /**
   * Called before a block of the node's own lane is sent. {@code unorderedBytes} is the shared size
   * of the lane's earlier blocks that are not ordered yet.
   */
  default boolean tryAddOwnBlock(Block block, long unorderedBytes) {
    return true;
  }
}
