package org.baton.core.member.delivery;

import java.util.List;
import org.baton.core.block.Block;
import org.baton.core.service.Footprint;
import org.baton.core.slot.ExecutedSlot;

/**
 * The memory in which the slots of a {@link SlotBacklog} lie. Thread-safe, and takes no lock of a
 * member.
 */
public interface BacklogMemory {
  /** For a member that has no node yet. */
  BacklogMemory NONE = new BacklogMemory() {};

  default long getNanos() {
    return 0;
  }

  default Footprint getLimit() {
    return Footprint.UNLIMITED;
  }

  /** Keeps the messages of {@code slot} valid beyond its release, until the result is run. */
  default Runnable retainSlot(ExecutedSlot slot) {
    List<Block> blocks = slot.getRuns().stream().map(ExecutedSlot.DeliveredRun::block).toList();
    blocks.forEach(Block::retain);
    return () -> blocks.forEach(Block::release);
  }
}
