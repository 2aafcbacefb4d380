package org.baton.core.member.history;

import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;

/** A part of one generation's history. The reply starts with 1, or is 0 if the source lacks it. */
sealed interface HistoryRequest {
  /** An {@link EntryBatch}. It ends at {@code lastSlot}, or once it exceeds {@code maxBytes}. */
  record Entries(Generation generation, HistoryStart start, long lastSlot, int maxBytes)
      implements HistoryRequest {
    int getLimitBytes() {
      return Math.min(maxBytes, HistoryReader.MAX_BATCH_BYTES);
    }
  }

  /** The segment that has the entry at {@code end}, up to that entry. */
  record Segment(Generation generation, ArchivePosition end) implements HistoryRequest {}
}
