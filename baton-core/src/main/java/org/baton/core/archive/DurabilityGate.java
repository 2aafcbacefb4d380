package org.baton.core.archive;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.baton.api.Peer;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.ExecutedSlot.DeliveredRun;
import org.baton.core.state.GroupState;

/**
 * Holds executed slots until they are durable. Everything that a restart must not undo passes
 * through it: callbacks, the acceptance of sends, and the departures that resolve unknown sends.
 */
final class DurabilityGate {
  private final Peer self;
  private final ApplicationPort application;
  private final ArrayDeque<LogEntry> heldEntries = new ArrayDeque<>();
  private ArchivePosition position;
  private GroupState state;
  private ArchivePosition archivedPosition;
  private long heldBytes;

  /** {@code start} is this member's first epoch. */
  DurabilityGate(Peer self, ApplicationPort application, EpochStart start) {
    this.self = self;
    this.application = application;
    this.position = new ArchivePosition(start.slotIndex(), start.orderedIndex());
    this.state = start.state();
    this.archivedPosition = position;
  }

  void add(LogEntry entry) {
    heldEntries.add(entry);
    heldBytes += entry.slot().estimateByteCount();
  }

  /** Releases the slots up to {@code syncedSlot}, and the following ones that need no sync. */
  void release(long syncedSlot) {
    long acceptedSequence = 0;
    while (!heldEntries.isEmpty() && isDurable(heldEntries.element(), syncedSlot)) {
      LogEntry entry = heldEntries.remove();
      heldBytes -= entry.slot().estimateByteCount();
      position = entry.getPosition();
      state = entry.state();
      if (entry.isArchived()) {
        archivedPosition = position;
      }
      if (entry.archivesState()) {
        application.onDeparturesFinal(state.membership().departures());
      }
      for (DeliveredRun run : entry.slot().getRuns()) {
        if (run.sender().id() == self.id()) {
          acceptedSequence = run.getLastSequence();
        }
      }
      application.deliver(entry.slot());
    }
    if (acceptedSequence > 0) {
      application.onAccepted(acceptedSequence);
    }
  }

  private static boolean isDurable(LogEntry entry, long syncedSlot) {
    return entry.slot().getSlotIndex() <= syncedSlot
        || !entry.isArchived()
        || entry.state().durability().isEmpty()
        || entry.state().isProvisional();
  }

  /** Returns the position after the last released slot. */
  ArchivePosition getPosition() {
    return position;
  }

  /** Returns the position after the last released slot that needed a sync. */
  ArchivePosition getArchivedPosition() {
    return archivedPosition;
  }

  /** Returns the state at {@link #getPosition}. */
  GroupState getState() {
    return state;
  }

  /** Returns the last slot that was added, which may have been released. */
  long getLastSlot() {
    return (heldEntries.isEmpty() ? position : heldEntries.getLast().getPosition()).slotIndex();
  }

  Iterable<LogEntry> getHeldEntries() {
    return heldEntries;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /** Tells whether a restart would have the current modules and swap history. */
  boolean isStateDurable() {
    return heldEntries.stream().noneMatch(LogEntry::archivesState);
  }

  /**
   * Describes the group at {@link #getPosition}.
   *
   * @param lastSequences gives a voter's last message in or before the last held slot
   */
  SnapshotHeader createSnapshotHeader(LongUnaryOperator lastSequences) {
    GroupState latest = heldEntries.isEmpty() ? state : heldEntries.getLast().state();
    Map<Long, Long> sequences = new LinkedHashMap<>();
    for (Peer voter : state.membership().voters()) {
      sequences.put(voter.id(), lastSequences.applyAsLong(voter.id()));
    }
    latest
        .membership()
        .departures()
        .forEach(departure -> sequences.replace(departure.member().id(), departure.lastSequence()));
    for (LogEntry entry : heldEntries.reversed()) {
      for (DeliveredRun run : entry.slot().getRuns().reversed()) {
        sequences.replace(run.sender().id(), run.getFirstSequence() - 1);
      }
    }
    return new SnapshotHeader(state, sequences);
  }
}
