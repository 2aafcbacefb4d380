package org.baton.core.archive;

import java.util.Optional;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.state.GroupState;

/**
 * An executed slot. Every member derives the same entry from it.
 *
 * @param state the state after the slot
 * @param archivesState whether the archives store {@code state} with the slot
 */
record LogEntry(ExecutedSlot slot, GroupState state, boolean archivesState) {
  ArchivePosition getPosition() {
    return new ArchivePosition(slot.getSlotIndex(), slot.getLastIndex());
  }

  /** A slot that only carries reports or checkpoints is not written, and waits for no sync. */
  boolean isArchived() {
    return archivesState
        || !slot.getRuns().isEmpty()
        || !slot.getEventsBefore().isEmpty()
        || !slot.getEventsAfter().isEmpty();
  }

  ArchivedSlot toArchivedSlot() {
    return ArchivedSlot.of(slot, archivesState ? Optional.of(state) : Optional.empty());
  }
}
