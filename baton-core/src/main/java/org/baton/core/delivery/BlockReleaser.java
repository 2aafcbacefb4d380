package org.baton.core.delivery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.baton.core.block.Lanes;
import org.baton.spi.service.BlockId;

/**
 * Frees the blocks of executed slots. It keeps a bounded number for a few lagging nodes, which get
 * older ones from the archives.
 */
final class BlockReleaser {
  /** A block that no slot after {@code slotIndex} refers to. */
  private record ResolvedBlock(long slotIndex, BlockId id, boolean isArchived) {}

  private final Lanes lanes;
  private final long maxRetainedBytes;
  private final ArrayDeque<ResolvedBlock> resolvedBlocks = new ArrayDeque<>();

  /** The slots of the blocks that stay for lagging nodes only because no archive has them. */
  private final SequencedMap<BlockId, Long> unarchivedSlots = new LinkedHashMap<>();

  private long expiredSlot;

  BlockReleaser(Lanes lanes, long maxRetainedBytes) {
    this.lanes = lanes;
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /** Archives store only the blocks of which a run was delivered. */
  void addBlock(BlockId id, long slotIndex, boolean isArchived) {
    resolvedBlocks.add(new ResolvedBlock(slotIndex, id, isArchived));
  }

  /**
   * Frees the blocks up to {@code stableSlot}, and those beyond the limit up to {@code commonSlot}.
   * This node's members must have released both slots, which are therefore durable.
   */
  void releaseBlocks(long stableSlot, long commonSlot) {
    List<BlockId> blocks = new ArrayList<>();
    while (!unarchivedSlots.isEmpty() && unarchivedSlots.firstEntry().getValue() <= stableSlot) {
      blocks.add(unarchivedSlots.pollFirstEntry().getKey());
    }
    while (hasBlockUpTo(stableSlot)) {
      blocks.add(resolvedBlocks.remove().id());
    }
    if (blocks.isEmpty() && hasBlockUpTo(commonSlot)) {
      long excessBytes = lanes.getStatistics().retainedBytes() - maxRetainedBytes;
      while (excessBytes > 0 && hasBlockUpTo(commonSlot)) {
        ResolvedBlock oldest = resolvedBlocks.remove();
        expiredSlot = oldest.slotIndex();
        if (oldest.isArchived()) {
          excessBytes -= lanes.getBlock(oldest.id()).getByteCount();
          blocks.add(oldest.id());
        } else {
          unarchivedSlots.put(oldest.id(), oldest.slotIndex());
        }
      }
    }
    if (!blocks.isEmpty()) {
      lanes.release(blocks);
    }
  }

  long getExpiredSlot() {
    return expiredSlot;
  }

  boolean isExpired(BlockId id) {
    return unarchivedSlots.containsKey(id);
  }

  private boolean hasBlockUpTo(long slotIndex) {
    return !resolvedBlocks.isEmpty() && resolvedBlocks.element().slotIndex() <= slotIndex;
  }
}
