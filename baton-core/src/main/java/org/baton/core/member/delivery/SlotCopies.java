package org.baton.core.member.delivery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.core.block.Block;
import org.baton.core.service.Footprint;
import org.baton.core.slot.ExecutedSlot;
import org.baton.spi.service.BlockId;

/** Copies slots from the node's log into the process's own memory, and owns their blocks. */
final class SlotCopies {
  private final Map<BlockId, Block> blocks = new HashMap<>();
  private long storedBytes;

  /** Returns the first of {@code slots}, until their copies have reached {@code limit}. */
  List<ExecutedSlot> copySlots(List<ExecutedSlot> slots, Footprint limit) {
    List<ExecutedSlot> copies = new ArrayList<>(slots.size());
    long heapBytes = 0;
    try {
      for (ExecutedSlot slot : slots) {
        if (new Footprint(storedBytes, heapBytes, 0).computeUsage(limit) > 1) {
          break;
        }
        copies.add(slot.isInNodeLog() ? slot.mapBlocks(this::copyBlock) : slot);
        heapBytes += copies.getLast().estimateHeapBytes();
      }
    } catch (OutOfMemoryError _) {
      // The application shares that memory, so it can end before the limit.
    }
    return copies;
  }

  /** Ends the validity of the copies. */
  void releaseBlocks() {
    blocks.values().forEach(Block::release);
    blocks.clear();
  }

  /** The runs of one block can be in several slots. */
  private Block copyBlock(Block block) {
    return blocks.computeIfAbsent(
        block.getId(),
        _ -> {
          storedBytes += block.getStoredByteCount();
          return block.retainSmallestForm();
        });
  }
}
