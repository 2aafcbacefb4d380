package org.baton.core.member.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.ArchiveMember;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.member.history.HistoryFeed;
import org.baton.core.member.history.MemoryHistory;
import org.baton.core.member.history.SpoolWriter;
import org.baton.core.member.send.SendQueue;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.node.execution.AcceptanceMonitor;
import org.baton.core.platform.Platform;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.NameTable;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.ShutdownPhase;
import org.baton.core.storage.record.LogEntry;

/**
 * Passes durable slots to the application's threads. The {@link StreamConsumer}'s lock guards it.
 */
public final class DurableOutput implements DurabilityGate.Output {
  private final SendQueue sendQueue;
  private final DeliveryQueue deliveryQueue;
  private final StatusPublisher status;
  private final ReadBarriers barriers;
  private final AcceptanceMonitor acceptanceMonitor;
  private final List<MessageTap> taps = new CopyOnWriteArrayList<>();
  private final List<ExecutedSlot> slots = new ArrayList<>();
  private final MemoryHistory memoryHistory;
  private final SpoolWriter spoolWriter;
  private final HistoryFeed historyFeed;

  /** The last omitted slot before {@link #slots}, or 0. */
  private long skippedSlot;

  private long skippedArchivedSlot;

  public DurableOutput(
      Platform platform,
      SendQueue sendQueue,
      DeliveryQueue deliveryQueue,
      StatusPublisher status,
      MemoryHistory memoryHistory,
      SpoolWriter spoolWriter,
      HistoryFeed historyFeed) {
    this.spoolWriter = spoolWriter;
    this.memoryHistory = memoryHistory;
    this.historyFeed = historyFeed;
    this.sendQueue = sendQueue;
    this.deliveryQueue = deliveryQueue;
    this.status = status;
    this.acceptanceMonitor = new AcceptanceMonitor(platform::nanoTime);
    this.barriers = new ReadBarriers(platform, status.getBarrierSequence(), deliveryQueue);
  }

  /** Thread-safe. */
  public AcceptanceMonitor getAcceptanceMonitor() {
    return acceptanceMonitor;
  }

  /** Thread-safe. */
  public MemoryHistory getMemoryHistory() {
    return memoryHistory;
  }

  /** Thread-safe. */
  public SpoolWriter getSpoolWriter() {
    return spoolWriter;
  }

  public HistoryFeed getHistoryFeed() {
    return historyFeed;
  }

  /** Thread-safe. */
  public MessageTap openTap() {
    MessageTap tap = new MessageTap(taps::remove);
    taps.add(tap);
    return tap;
  }

  /** Notes the time of the sends since the last call. */
  void recordSends() {
    long lastSequence = sendQueue.peekLastSequence();
    sendQueue.getLatencyRecorder().endBatch();
    acceptanceMonitor.recordSends(lastSequence, sendQueue.getAcceptedSequence());
  }

  void applyCredit(Command.Credit credit, long releasedSequence) {
    sendQueue.applyCredit(credit, releasedSequence);
  }

  /** Spares a sender that lacks credit the wait for the disks. {@code slot} is not durable yet. */
  void confirmDemand(ExecutedSlot slot, long senderId) {
    if (sendQueue.isWaitingForCredit()) {
      sendQueue.confirmDemand(slot.findLastSequence(senderId));
    }
  }

  void setLeaseOverdue(boolean isOverdue) {
    sendQueue.setLeaseOverdue(isOverdue);
  }

  void setMajority(boolean hasMajority) {
    sendQueue.setMajority(hasMajority);
    status.setMajority(hasMajority);
    barriers.setMajority(hasMajority);
  }

  /** Thread-safe. */
  public ReadBarriers getBarriers() {
    return barriers;
  }

  /** See {@link ReadBarriers#confirmUpTo}. */
  void confirmBarrier(long sequence, long slotIndex) {
    barriers.confirmUpTo(sequence, slotIndex);
    historyFeed.confirmBarrier(sequence, slotIndex);
  }

  void applyState(GroupState state) {
    sendQueue.getNames().setLevel(state.getLevel());
    sendQueue.setLacksSecondCopy(state.lacksSecondCopy());
    if (state.shutdown() != ShutdownPhase.NONE) {
      deliveryQueue.getBacklog().keepCompressedSlots();
    }
  }

  void setArchiveMembers(List<ArchiveMember> members) {
    status.setArchiveMembers(members);
  }

  /** Hands the slots since the last call to the delivery thread. */
  void flushSlots() {
    if (skippedSlot > 0) {
      deliveryQueue.skipSlots(skippedSlot, skippedArchivedSlot);
      skippedSlot = 0;
    }
    if (!slots.isEmpty()) {
      deliveryQueue.addSlots(slots);
      slots.clear();
    }
  }

  @Override
  public void skipTo(ArchivePosition position, long archivedSlot) {
    slots.clear();
    skippedSlot = position.slotIndex();
    skippedArchivedSlot = archivedSlot;
    spoolWriter.skipTo(archivedSlot);
    historyFeed.skipTo(
        new ArchivePosition(archivedSlot, position.lastIndex()), position.slotIndex());
    taps.forEach(tap -> tap.skipMessages(status.getOrderedIndex(), position.lastIndex()));
    status.setOrderedIndex(position.lastIndex());
  }

  @Override
  public void deliver(ArchivePosition previous, LogEntry entry) {
    ExecutedSlot slot = entry.slot();
    slots.add(slot);
    memoryHistory.append(previous, entry);
    spoolWriter.append(previous, entry);
    historyFeed.append(previous, entry);
    acceptanceMonitor.recordDelivered(slot);
    if (!taps.isEmpty()) {
      taps.forEach(tap -> tap.offerSlot(slot));
    }
    status.setOrderedIndex(slot.getLastIndex());
  }

  @Override
  public void onOwnersChanged(NameTable names, boolean isAfterGap) {
    sendQueue.getNames().applyOwners(names, isAfterGap);
  }

  @Override
  public void onAccepted(long sequence, long firstIndex, long lastIndex, NameTable names) {
    sendQueue.getNames().applyAcceptance(names, sequence);
    sendQueue.acceptUpTo(sequence, firstIndex, lastIndex);
  }

  @Override
  public void onStateFinal(GroupState state) {
    status.setFinalState(state);
    historyFeed.setFinalState(state);
  }
}
