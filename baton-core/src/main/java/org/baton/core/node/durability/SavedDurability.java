package org.baton.core.node.durability;

import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;

/** What the {@link DurabilityModule} has derived from the executed slots. */
public record SavedDurability(
    ArchivePosition position,
    ArchivePosition archivedPosition,
    long durableEpoch,
    List<HeldSlot> heldSlots,
    Reports reports) {

  /** Returns the last executed slot that the archives store. */
  public long getLastArchivedSlot() {
    return heldSlots.stream()
        .filter(HeldSlot::isArchived)
        .mapToLong(slot -> slot.position().slotIndex())
        .reduce(archivedPosition.slotIndex(), Math::max);
  }

  /** An executed slot that is not durable yet. */
  public record HeldSlot(ArchivePosition position, boolean isArchived, boolean needsSync) {}

  /** The fields of {@link SyncReports}. */
  public record Reports(
      List<Report> reports,
      long checkpointCount,
      long lastArchivedSlot,
      long lastSnapshotTicket,
      long turnTicket,
      long turnSince,
      long turnMemberId) {}

  public record Report(Command.ReportSync report, long waitingSince, long snapshotTicket) {}
}
