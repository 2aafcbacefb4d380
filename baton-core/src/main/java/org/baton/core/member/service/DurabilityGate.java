package org.baton.core.member.service;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.baton.api.Peer;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.storage.record.SnapshotHeader;
import org.baton.core.storage.record.WithheldSwaps;
import org.jspecify.annotations.Nullable;

/**
 * Holds executed slots until they are durable. Everything that a restart must not undo passes
 * through it: callbacks, the acceptance of sends, swap outcomes, and the departures that resolve
 * unknown sends.
 *
 * <p>On a member that archives, only the protocol thread changes it.
 */
public final class DurabilityGate {
  /** Receives what is durable. No method may block. */
  public interface Output {
    /** Slots arrive in order, without gaps. */
    void deliver(ExecutedSlot slot);

    /** This member's messages up to {@code sequence} are accepted. */
    void onAccepted(long sequence, long firstIndex, long lastIndex);

    /** No restart can change the departures or the swap outcomes of {@code state} any more. */
    void onStateFinal(GroupState state);
  }

  private final Peer self;
  private final Output output;
  private final ArrayDeque<LogEntry> heldEntries = new ArrayDeque<>();
  private volatile ArchivePosition position;
  private volatile long lastStateSlot;
  private GroupState state;
  private WithheldSwaps withheldSwaps;
  private ArchivePosition archivedPosition;
  private @Nullable Map<ArchivePosition, ArchivedSlot> earlierEntries;
  private boolean hasReleasedSlots;

  /** {@code start} is this member's first epoch. */
  public DurabilityGate(Peer self, Output output, EpochStart start) {
    this.self = self;
    this.output = output;
    this.position = new ArchivePosition(start.slotIndex(), start.orderedIndex());
    this.state = start.state();
    this.withheldSwaps = WithheldSwaps.of(start);
    this.archivedPosition = position;
  }

  public void add(LogEntry entry) {
    heldEntries.add(entry);
    if (entry.slot().archivesState()) {
      lastStateSlot = entry.slot().getSlotIndex();
    }
  }

  public void release(long durableSlot) {
    long acceptedSequence = 0;
    long firstIndex = position.lastIndex() + 1;
    while (!heldEntries.isEmpty() && heldEntries.element().slot().getSlotIndex() <= durableSlot) {
      LogEntry entry = heldEntries.remove();
      hasReleasedSlots = true;
      earlierEntries = null;
      // A crash can discard a generation until its first view is durable. That view is in the slot
      // after the one that establishes the generation.
      boolean isGenerationFinal = !state.isProvisional();
      position = entry.getPosition();
      withheldSwaps = withheldSwaps.applySlot(entry.slot().getEventsBefore(), state, entry.state());
      state = entry.state();
      if (entry.slot().isArchived()) {
        archivedPosition = position;
      }
      if (isGenerationFinal && entry.slot().archivesState()) {
        output.onStateFinal(state);
      }
      acceptedSequence = Math.max(acceptedSequence, entry.slot().findLastSequence(self.id()));
      output.deliver(entry.slot());
    }
    if (acceptedSequence > 0) {
      output.onAccepted(acceptedSequence, firstIndex, position.lastIndex());
    }
  }

  /** Returns the position after the last released slot. Thread-safe. */
  public ArchivePosition getPosition() {
    return position;
  }

  /** Returns the position after the last released slot that needed a sync. */
  public ArchivePosition getArchivedPosition() {
    return archivedPosition;
  }

  /** Returns the state at {@link #getPosition}. */
  public GroupState getState() {
    return state;
  }

  /** Until then, {@link #getPosition} is that of the admission, which need not be durable. */
  public boolean hasReleasedSlots() {
    return hasReleasedSlots;
  }

  /** Tells whether this member can start an archive at {@link #getArchivedPosition}. */
  public boolean holdsAllUndurableSlots() {
    return hasReleasedSlots || earlierEntries != null;
  }

  /** Adds the entries after the durable {@code start}, up to this member's admission. */
  public void addEarlierEntries(ArchivePosition start, Map<ArchivePosition, ArchivedSlot> entries) {
    archivedPosition = start;
    earlierEntries = new LinkedHashMap<>(entries);
  }

  /** Returns what an archive stores before {@link #getHeldEntries}, in order. */
  public Map<ArchivePosition, ArchivedSlot> getEarlierEntries() {
    return earlierEntries == null ? Map.of() : earlierEntries;
  }

  public Iterable<LogEntry> getHeldEntries() {
    return heldEntries;
  }

  public long sumHeldBytes() {
    return heldEntries.stream().mapToLong(entry -> entry.slot().estimateByteCount()).sum();
  }

  /** Tells whether a restart would have the current modules and swap history. Thread-safe. */
  public boolean isStateDurable() {
    return position.slotIndex() >= lastStateSlot;
  }

  /**
   * Describes the group at {@link #getPosition}.
   *
   * @param lastSequences gives a voter's last message in or before the last held slot
   */
  public SnapshotHeader createSnapshotHeader(LongUnaryOperator lastSequences) {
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
    return new SnapshotHeader(state, sequences, withheldSwaps);
  }
}
