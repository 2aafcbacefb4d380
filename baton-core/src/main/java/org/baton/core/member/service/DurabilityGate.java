package org.baton.core.member.service;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.slot.NameTable;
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
    /** Slots arrive in order. {@code previous} follows the last earlier slot that is archived. */
    void deliver(ArchivePosition previous, LogEntry entry);

    /** Replaces {@link #deliver} for the slots that the stream has omitted. */
    void skipTo(ArchivePosition position, long archivedSlot);

    /** A slot has changed an owner in {@code names}, or a gap may have. */
    void onOwnersChanged(NameTable names, boolean isAfterGap);

    /** This member's messages up to {@code sequence} are accepted, or were dropped. */
    void onAccepted(long sequence, long firstIndex, long lastIndex, NameTable names);

    /** No restart can change the departures or the swap outcomes of {@code state} any more. */
    void onStateFinal(GroupState state);
  }

  private final Peer self;
  private final Output output;
  private final ArrayDeque<LogEntry> heldEntries = new ArrayDeque<>();
  private volatile ArchivePosition position;
  private volatile long lastStateSlot;
  private GroupState state;
  private long timeMicros;

  /** The names at {@link #position}. */
  private final NameTable names = new NameTable();

  private WithheldSwaps withheldSwaps;
  private ArchivePosition archivedPosition;
  private @Nullable Map<ArchivePosition, ArchivedSlot> earlierEntries;
  private boolean hasReleasedSlots;

  /** Precedes the held entries, until its slots are durable. */
  private StreamRecord.@Nullable Skipped heldGap;

  /** The position after the last archived slot that this member does not hold. */
  private ArchivePosition missingEnd;

  /** {@code start} is this member's first epoch. */
  public DurabilityGate(Peer self, Output output, EpochStart start) {
    this.self = self;
    this.output = output;
    this.position = new ArchivePosition(start.slotIndex(), start.orderedIndex());
    this.state = start.state();
    this.timeMicros = start.timeMicros();
    names.restore(start.names());
    this.withheldSwaps = WithheldSwaps.of(start.restartNotice());
    this.archivedPosition = position;
    this.missingEnd = position;
  }

  /** Discards the held entries without reading them, because their memory may have been reused. */
  public void addGap(StreamRecord.Skipped gap) {
    heldEntries.clear();
    heldGap = gap;
    lastStateSlot = gap.position().slotIndex();
    state = gap.state();
    timeMicros = gap.timeMicros();
    withheldSwaps = WithheldSwaps.of(gap.restartNotice());
    missingEnd = new ArchivePosition(gap.archivedSlot(), gap.position().lastIndex());
    archivedPosition = missingEnd;
    earlierEntries = null;
    hasReleasedSlots = false;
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
    if (heldGap != null && heldGap.position().slotIndex() <= durableSlot) {
      acceptedSequence = releaseGap(heldGap);
    }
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
      timeMicros = entry.slot().getTimeMicros();
      if (isGenerationFinal && entry.slot().archivesState()) {
        output.onStateFinal(state);
      }
      if (names.applySlot(entry.slot())) {
        output.onOwnersChanged(names, false);
      }
      acceptedSequence = Math.max(acceptedSequence, entry.slot().findLastSequence(self.id()));
      output.deliver(archivedPosition, entry);
      if (entry.slot().isArchived()) {
        archivedPosition = position;
      }
    }
    if (acceptedSequence > 0) {
      output.onAccepted(acceptedSequence, firstIndex, position.lastIndex(), names);
    }
  }

  /** Returns the sequence of this member's last message in or before {@code gap}. */
  private long releaseGap(StreamRecord.Skipped gap) {
    heldGap = null;
    hasReleasedSlots = true;
    earlierEntries = null;
    position = gap.position();
    archivedPosition = missingEnd;
    // Otherwise the next slot starts the epoch, and makes its state final.
    if (!state.isProvisional() && position.slotIndex() > gap.epochStart().slotIndex()) {
      output.onStateFinal(state);
    }
    names.restore(gap.names());
    output.onOwnersChanged(names, true);
    // A provisional generation makes no callback, and no source may have its slots.
    output.skipTo(position, state.isProvisional() ? 0 : gap.archivedSlot());
    return state
        .membership()
        .findDeparture(self.id())
        .map(Departure::lastSequence)
        .orElse(gap.senderSequences().getOrDefault(self.id(), 0L));
  }

  /** Returns the position after the last released slot. Thread-safe. */
  public ArchivePosition getPosition() {
    return position;
  }

  /** Returns the position after the last released slot that needed a sync. */
  public ArchivePosition getArchivedPosition() {
    return archivedPosition;
  }

  /**
   * Returns the position of this member's admission, or of the last archived slot of its last gap.
   */
  public ArchivePosition getMissingEnd() {
    return missingEnd;
  }

  /** Returns the last number of each name at {@link #getPosition}. */
  public Map<String, Long> collectSenderNames() {
    return names.collectNumbersByName();
  }

  /** Tells whether omitted slots wait for their durability. */
  public boolean holdsGap() {
    return heldGap != null;
  }

  /** Returns the state before the held entries. */
  public GroupState getState() {
    return state;
  }

  /** Until then, {@link #getMissingEnd} need not be durable. */
  public boolean hasReleasedSlots() {
    return hasReleasedSlots;
  }

  /** Tells whether this member can start an archive at {@link #getArchivedPosition}. */
  public boolean holdsAllUndurableSlots() {
    return hasReleasedSlots || earlierEntries != null;
  }

  /** Adds the entries after the durable {@code start}, up to {@link #getMissingEnd}. */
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
   * Describes the group at {@link #getPosition}, unless it {@link #holdsGap}.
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
    long lastEntrySlot = (hasReleasedSlots ? archivedPosition : position).slotIndex();
    return new SnapshotHeader(
        state, sequences, withheldSwaps, timeMicros, names.save(), lastEntrySlot);
  }
}
