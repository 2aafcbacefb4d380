package org.baton.core.member.attachment;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.baton.core.block.Block;
import org.baton.core.member.delivery.SlotMemory;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.PinnedRecords;
import org.baton.core.slot.ExecutedSlot;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * What one member keeps of its node's log. It pins only what its threads may be reading: the
 * records that it is decoding, the slots that wait for their durability, and the slot in a
 * callback. None of these grows while it is stopped. The delegate keeps the durable slots that wait
 * for the application until it needs their space.
 *
 * <p>No history has the undurable slots, and the vote that makes them durable may need their space.
 * So this member copies those that the log has overrun. See model/space.pml. Thread-safe.
 */
public final class LogPins implements SlotMemory {
  /** Finds the lowest start among the slots after a given one. */
  private static final class SlotStarts {
    private record SlotStart(long slotIndex, long position) {}

    /** The slots that start before all later slots, so the positions ascend. */
    private final ArrayDeque<SlotStart> starts = new ArrayDeque<>();

    void addSlot(ExecutedSlot slot) {
      while (!starts.isEmpty() && starts.getLast().position() >= slot.getLogStart()) {
        starts.removeLast();
      }
      starts.add(new SlotStart(slot.getSlotIndex(), slot.getLogStart()));
    }

    /** Forgets the slots up to {@code lastSlot}, and returns the lowest start of the others. */
    long removeSlots(long lastSlot) {
      while (!starts.isEmpty() && starts.element().slotIndex() <= lastSlot) {
        starts.remove();
      }
      return starts.isEmpty() ? Long.MAX_VALUE : starts.element().position();
    }

    /** Forgets the slots that start before {@code position}, and returns the last one, or 0. */
    long removeSlotsBefore(long position) {
      long lastSlot = 0;
      while (!starts.isEmpty() && starts.element().position() < position) {
        lastSlot = starts.remove().slotIndex();
      }
      return lastSlot;
    }
  }

  /** Bounds the time for which copies occupy the protocol thread. */
  private static final long MAX_COPIED_BYTES_PER_TURN = 4 << 20;

  /** The blocks of the copied slots up to {@code lastSlot}. */
  private record CopiedBlocks(long lastSlot, Collection<Block> blocks) {}

  private final NodeMemory memory;
  private final LogReader reader;
  private final PinnedRecords undurablePin;
  private final ArrayDeque<ExecutedSlot> pinnedSlots = new ArrayDeque<>();
  private final SlotStarts pinnedStarts = new SlotStarts();
  private final ArrayDeque<CopiedBlocks> copies = new ArrayDeque<>();
  private final SlotStarts unreleasedSlots = new SlotStarts();
  private long floorPosition;

  /** The slots up to this one are durable or copied. */
  private long unpinnedSlot;

  LogPins(NodeMemory memory, LogReader reader) {
    this.memory = memory;
    this.reader = reader;
    this.undurablePin = memory.openPinnedRecords();
    this.floorPosition = reader.getStart();
    releaseRecords(0);
  }

  @Override
  public @Nullable Runnable tryPinSlot(ExecutedSlot slot) {
    PinnedRecords pin = memory.tryPinRecords(slot.getLogStart(), slot.getLogEnd());
    return pin == null ? null : pin::close;
  }

  /** Called while the reader covers {@code slot}, before the floor that follows it is added. */
  synchronized void addSlot(ExecutedSlot slot) {
    if (slot.isInNodeLog()) {
      pinnedSlots.add(slot);
      pinnedStarts.addSlot(slot);
      unreleasedSlots.addSlot(slot);
      advanceUndurablePin(slot.getLogEnd());
    }
  }

  /** No slot that is added later refers to a record before {@code position}. */
  synchronized void addFloor(long position) {
    floorPosition = Math.max(floorPosition, position);
  }

  /** Only callbacks still read the slots up to {@code slotIndex}. */
  synchronized void setDurableSlot(long slotIndex) {
    unpinnedSlot = Math.max(unpinnedSlot, slotIndex);
    while (!pinnedSlots.isEmpty() && pinnedSlots.element().getSlotIndex() <= unpinnedSlot) {
      pinnedSlots.remove();
    }
  }

  /** Tells whether only this member's pin keeps a slot that is not durable. */
  synchronized boolean hasOverrunSlots() {
    return !pinnedSlots.isEmpty()
        && pinnedStarts.removeSlots(unpinnedSlot) < memory.getState().start();
  }

  /**
   * Copies some of those slots, with their blocks in compressed form, and unpins them. No other
   * thread may be reading a slot that is not durable.
   */
  synchronized void copyOverrunSlots() {
    Map<BlockId, Block> blocks = new HashMap<>();
    for (long byteCount = 0; byteCount < MAX_COPIED_BYTES_PER_TURN && hasOverrunSlots(); ) {
      ExecutedSlot slot = pinnedSlots.remove();
      slot.detachFromNodeLog(
          block -> blocks.computeIfAbsent(block.getId(), _ -> block.retainSmallestForm()));
      unpinnedSlot = slot.getSlotIndex();
      byteCount += slot.estimateSize().storedBytes();
    }
    copies.add(new CopiedBlocks(unpinnedSlot, blocks.values()));
    advanceUndurablePin(0);
  }

  /**
   * Releases the records that only the slots up to {@code releasedSlot} need. Returns the last
   * further slot that the log has given up, or 0.
   */
  synchronized long releaseRecords(long releasedSlot) {
    long logStart = memory.getState().start();
    long overrunSlot = unreleasedSlots.removeSlotsBefore(logStart);
    long backlogStart = Math.min(unreleasedSlots.removeSlots(releasedSlot), floorPosition);
    memory.setBacklogPosition(Math.max(backlogStart, logStart));
    advanceUndurablePin(0);
    reader.release(floorPosition);
    releaseCopies(releasedSlot);
    return overrunSlot > releasedSlot ? overrunSlot : 0;
  }

  /** Ends the validity of the slots that are copied, or not durable. */
  synchronized void close() {
    pinnedSlots.clear();
    undurablePin.close();
    releaseCopies(Long.MAX_VALUE);
  }

  private void releaseCopies(long releasedSlot) {
    while (!copies.isEmpty() && copies.element().lastSlot() <= releasedSlot) {
      copies.remove().blocks().forEach(Block::release);
    }
  }

  /** A pin's start cannot decrease, so it must not pass the blocks of future slots. */
  private void advanceUndurablePin(long end) {
    undurablePin.advanceRange(Math.min(pinnedStarts.removeSlots(unpinnedSlot), floorPosition), end);
  }
}
