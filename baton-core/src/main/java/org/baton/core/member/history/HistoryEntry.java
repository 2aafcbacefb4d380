package org.baton.core.member.history;

import org.baton.core.block.Block;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;

/**
 * A slot from the history, whose blocks are valid until its owner calls {@link #release}.
 *
 * @param previous the position before it, so its first message has {@code previous.lastIndex + 1}
 */
public record HistoryEntry(ArchivePosition previous, ArchivePosition position, ArchivedSlot slot) {
  /** Thread-safe. */
  public void release() {
    slot.listBlocks().forEach(Block::release);
  }
}
