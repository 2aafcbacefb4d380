package org.baton.core.storage.record;

import java.util.Optional;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;

/** An executed slot, with the state after it. */
public record LogEntry(ExecutedSlot slot, GroupState state) {
  public ArchivePosition getPosition() {
    return new ArchivePosition(slot.getSlotIndex(), slot.getLastIndex());
  }

  public ArchivedSlot toArchivedSlot() {
    return ArchivedSlot.of(slot, slot.archivesState() ? Optional.of(state) : Optional.empty());
  }
}
