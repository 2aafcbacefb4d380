package org.baton.core.node.stream;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.baton.core.block.Block;
import org.baton.core.memory.NodeMemory;
import org.baton.core.service.Footprint;
import org.baton.core.system.LocalMember;
import org.baton.spi.service.BlockId;

/**
 * One member's copies, in its own process, of the blocks that a full node has taken out of its log.
 * A lagging node may need them from whichever member takes over. Thread-safe.
 */
public final class UnloadedBlocks {
  private record Copy(long slotIndex, Block block) {}

  private final Footprint limit;

  /** In the order of their slot indexes. */
  private final SequencedMap<BlockId, Copy> copies = new LinkedHashMap<>();

  private long storedBytes;

  public UnloadedBlocks(LocalMember local, NodeMemory memory) {
    this.limit = Footprint.computeLimit(local, memory);
  }

  /**
   * Retains {@code block} until {@code slotIndex} is stable, if it fits into the member's limits.
   */
  public synchronized void retainBlock(Block block, long slotIndex) {
    Copy previous = copies.remove(block.getId());
    if (previous != null) {
      copies.putLast(block.getId(), new Copy(slotIndex, previous.block()));
    } else if (new Footprint(storedBytes, copies.size() * Block.HEAP_BYTES, 0).computeUsage(limit)
        < 1) {
      Block retained = block.retainSmallestForm();
      copies.putLast(block.getId(), new Copy(slotIndex, retained));
      storedBytes += retained.getByteCount();
    }
  }

  /** Every node has executed the slots up to {@code stableSlot}. */
  public synchronized void releaseBlocks(long stableSlot) {
    while (!copies.isEmpty() && copies.firstEntry().getValue().slotIndex() <= stableSlot) {
      Block block = copies.pollFirstEntry().getValue().block();
      storedBytes -= block.getByteCount();
      block.release();
    }
  }

  /** Returns the blocks that match {@code filter}. The caller releases them. */
  synchronized List<Block> shareBlocks(Predicate<BlockId> filter) {
    return copies.values().stream()
        .map(Copy::block)
        .filter(block -> filter.test(block.getId()))
        .map(Block::retainSmallestForm)
        .toList();
  }
}
