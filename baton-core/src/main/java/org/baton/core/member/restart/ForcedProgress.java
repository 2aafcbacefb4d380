package org.baton.core.member.restart;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.MemberRecord;

/** How far a {@link MemberRecord.ForcedRestart} has come, according to its only archive. */
enum ForcedProgress {
  /** No application has been told of it. */
  INTERRUPTED,

  /** Its first view is durable, but it has no message or swap. */
  UNUSED,

  USED;

  /** Blocks. */
  static ForcedProgress read(
      MemberRecord.ForcedRestart forced, DataDirectory directory, Inventory inventory)
      throws IOException {
    List<Extent> extents = inventory.listExtents(forced.generation());
    if (inventory.endMarks().stream()
        .anyMatch(
            mark ->
                mark.generation().number() == forced.generation()
                    && extents.stream().allMatch(it -> mark.isAfter(it.end())))) {
      // The archive has lost synced entries, which may have been messages or swaps.
      return USED;
    }
    List<ArchivedSlot> slots = new ArrayList<>();
    boolean established = false;
    for (Extent extent : extents) {
      if (extent.damaged() || extent.end().lastIndex() > forced.recoveredIndex()) {
        return USED;
      }
      established |= extent.hasSnapshot() && !directory.readState(extent).isProvisional();
      directory.readEntries(extent, extent.start(), (slot, _) -> slots.add(slot));
    }
    if (!established && slots.stream().allMatch(slot -> slot.eventsBefore().isEmpty())) {
      return INTERRUPTED;
    }
    return slots.stream().anyMatch(ArchivedSlot::hasSwapCommand) ? USED : UNUSED;
  }
}
