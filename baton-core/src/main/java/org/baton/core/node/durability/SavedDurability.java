package org.baton.core.node.durability;

import java.util.Collection;
import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.SyncReport;

/** What the {@link DurabilityModule} has derived from the executed slots. */
public record SavedDurability(
    ArchivePosition position,
    ArchivePosition archivedPosition,
    ArchivePosition preparedPosition,
    long durableEpoch,
    List<HeldSlot> heldSlots,
    Reports reports) {

  /** Returns the last executed slot that the archives store. */
  public long getLastArchivedSlot() {
    return findArchivedEnd(archivedPosition, heldSlots).slotIndex();
  }

  /** Returns the position after the last archived one of {@code slots}, or else {@code start}. */
  static ArchivePosition findArchivedEnd(ArchivePosition start, Collection<HeldSlot> slots) {
    return slots.stream()
        .filter(HeldSlot::isArchived)
        .map(HeldSlot::position)
        .reduce(start, (_, later) -> later);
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

  public record Report(SyncReport report, long waitingSince, long snapshotTicket) {}
}
