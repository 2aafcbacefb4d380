package org.baton.core.node.block;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.baton.core.block.Block;
import org.baton.core.block.PackedBlock;

/**
 * Where a store's blocks are written ahead, for the node's other members. The store still owns each
 * block. If there is no space, a method returns false, and the store calls it again later.
 */
public interface BlockLog {
  /** For a store whose blocks no other member reads. */
  BlockLog NONE = new BlockLog() {};

  /** Starts to write a block that has arrived, unless much of the log is unordered already. */
  default void prefetchBlock(Block block, Executor executor) {}

  /**
   * Starts to write those of {@code blocks} that are not in the log, if it has ample space. Once
   * the result is done, {@link #tryAddBlocks} has no byte to write.
   */
  default CompletableFuture<?> prepareBlocks(List<Block> blocks, IntFunction<Executor> executors) {
    return CompletableFuture.allOf();
  }

  /** Called before the node votes for, or executes, the first slot that names {@code blocks}. */
  default boolean tryAddBlocks(List<Block> blocks) {
    return true;
  }

  /**
   * Called before a block of the node's own lane is sent. {@code unorderedBytes} is the shared size
   * of the lane's earlier blocks that are not ordered yet.
   */
  default boolean tryAddOwnBlock(PackedBlock packed, long unorderedBytes) {
    return true;
  }
}
