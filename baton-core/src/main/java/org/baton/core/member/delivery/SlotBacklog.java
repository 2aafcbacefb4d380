package org.baton.core.member.delivery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.baton.core.member.history.CatchUpPort;
import org.baton.core.member.history.EntryBatch;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.service.BacklogUsage;
import org.baton.core.service.Footprint;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.segment.ArchiveReader;
import org.jspecify.annotations.Nullable;

/**
 * The durable slots that the application has yet to consume. Beyond its memory limit it drops the
 * oldest, which come back from the archives:
 *
 * <pre>
 * consumed | fetched batches | gap | in memory
 * </pre>
 *
 * Thread-safe. Only the delivery thread takes slots.
 */
public final class SlotBacklog implements CatchUpPort {
  /** One batch is fetched while the application consumes another. */
  private static final int MAX_BATCH_COUNT = 2;

  private final Runnable onBatchAdded;
  private final ArrayDeque<EntryBatch> batches = new ArrayDeque<>();
  private final SlotQueue queue = new SlotQueue();
  private final SlotCopies copies = new SlotCopies();
  private BacklogMemory memory = BacklogMemory.NONE;

  private Runnable onGapChanged = () -> {};
  private long maxStoredBytes = Long.MAX_VALUE;

  /** Null until the application has its state. */
  private @Nullable SnapshotPosition position;

  private ArchivePosition fetchedEnd = ArchivePosition.ORIGIN;

  /** The last slot that was read from a batch. It is {@code fetchedSlot} until it is taken. */
  private long readSlot;

  private @Nullable ExecutedSlot fetchedSlot;

  /** The last slot that has left the memory, by being taken, skipped or dropped. */
  private long removedSlot;

  /** The last dropped slot that archives store. The others mean nothing to the application. */
  private long gapEndSlot;

  /** The slot from memory that a callback is reading. */
  private @Nullable ExecutedSlot slotInUse;

  /** Present once {@link #slotInUse} is retained by itself, so that later slots can be released. */
  private @Nullable Runnable releaseSlotInUse;

  private volatile BacklogUsage usage = BacklogUsage.NONE;
  private volatile long consumedSlot;
  private volatile long releasedSlot;

  /** {@code onBatchAdded} runs without this object's lock. */
  SlotBacklog(Runnable onBatchAdded) {
    this.onBatchAdded = onBatchAdded;
  }

  synchronized void addSlots(List<ExecutedSlot> slots) {
    queue.addSlots(slots, memory.getNanos());
    releaseSlots();
  }

  long getConsumedSlot() {
    return consumedSlot;
  }

  public BacklogUsage getUsage() {
    return usage;
  }

  public long getReleasedSlot() {
    return releasedSlot;
  }

  /** The application has restored a snapshot, or consumed the result of {@link #takeSlot}. */
  synchronized void setPosition(SnapshotPosition reached) {
    boolean wasGapHidden = position == null || slotInUse != null;
    position = reached;
    clearSlotInUse();
    releaseSlots();
    if (wasGapHidden && needsArchives()) {
      onGapChanged.run();
    }
  }

  /** Passes the empty slots that were dropped, at most up to {@code maxSlot}. */
  synchronized SnapshotPosition skipEmptySlots(long maxSlot) {
    SnapshotPosition current = requireNonNull(position);
    long emptyEndSlot =
        fetchedSlot != null ? fetchedSlot.getSlotIndex() - 1 : needsArchives() ? 0 : removedSlot;
    if (Math.min(emptyEndSlot, maxSlot) > current.slotIndex()) {
      current = new SnapshotPosition(Math.min(emptyEndSlot, maxSlot), current.lastIndex());
      setPosition(current);
    }
    return current;
  }

  /** Returns the next slot, whose blocks stay valid until {@link #setPosition}, or null. */
  synchronized @Nullable ExecutedSlot takeSlot() {
    ExecutedSlot slot = fetchedSlot;
    if (slot == null && !needsArchives() && queue.peekSlot() != null) {
      slot = removeSlot();
      slotInUse = slot;
    }
    fetchedSlot = null;
    return slot;
  }

  synchronized @Nullable EntryBatch peekBatch() {
    return batches.peek();
  }

  /** Makes the next slot of {@code batch} available to {@link #takeSlot}. Blocks. */
  void readFetchedSlot(EntryBatch batch) throws IOException {
    try {
      ArchiveReader.Entry entry = batch.readEntry();
      ExecutedSlot slot = ArchivedSlot.decode(entry).toExecutedSlot(entry.position());
      synchronized (this) {
        fetchedSlot = slot;
        readSlot = slot.getSlotIndex();
        if (!batch.hasNext() && batches.remove(batch)) {
          batch.close();
          onGapChanged.run();
        }
      }
    } catch (IOException e) {
      if (batch.equals(peekBatch())) {
        throw e;
      }
    }
  }

  /** Tells whether the application lacks slots that a terminated member could not deliver. */
  public synchronized boolean needsArchives() {
    return position != null && Math.max(position.slotIndex(), readSlot) < gapEndSlot;
  }

  public synchronized void setMemory(BacklogMemory newMemory) {
    memory = newMemory;
  }

  /**
   * Tells whether a terminated member can deliver the slots in memory, and they take no more shared
   * memory than a running member may keep without dropping any. Otherwise see {@link #detachSlots}.
   */
  public synchronized boolean canOutlastTermination() {
    var limit =
        new Footprint(Long.MAX_VALUE, Long.MAX_VALUE, getDropLimit(memory.getLimit()).logBytes());
    return position != null && !needsArchives() && queue.measureUsage(limit).usage() <= 1;
  }

  /**
   * Makes the slots independent of the node's log, after the last was added. It copies those that
   * can be delivered, as far as they fit into the member's own limits, and discards the others.
   */
  public synchronized void detachSlots() {
    retainSlotInUse();
    stopDropping();
    List<ExecutedSlot> slots = queue.listSlots();
    queue.clear();
    if (position != null && !needsArchives()) {
      queue.addSlots(copies.copySlots(slots, memory.getLimit()), memory.getNanos());
    }
  }

  /** Keeps every later slot in memory, so that the gap closes. */
  public synchronized void stopDropping() {
    maxStoredBytes = Long.MAX_VALUE;
  }

  synchronized void clear() {
    queue.clear();
    clearSlotInUse();
    copies.releaseBlocks();
  }

  @Override
  public synchronized void limitMemory(long limitBytes, Runnable listener) {
    maxStoredBytes = limitBytes;
    onGapChanged = listener;
  }

  @Override
  public synchronized Optional<Gap> findGap() {
    // The gap starts after the slot in use, which the position does not include yet.
    if (position == null
        || slotInUse != null
        || !needsArchives()
        || batches.size() == MAX_BATCH_COUNT) {
      return Optional.empty();
    }
    ArchivePosition start =
        fetchedEnd.slotIndex() > position.slotIndex()
            ? fetchedEnd
            : new ArchivePosition(position.slotIndex(), position.lastIndex());
    return Optional.of(new Gap(start, gapEndSlot)).filter(_ -> start.slotIndex() < gapEndSlot);
  }

  @Override
  public void addBatch(EntryBatch batch) {
    synchronized (this) {
      batches.add(batch);
      fetchedEnd = batch.getEnd();
    }
    onBatchAdded.run();
  }

  @Override
  public synchronized void discardBatches() {
    batches.clear();
  }

  private void releaseSlots() {
    long reachedSlot = position == null ? 0 : position.slotIndex();
    for (var next = queue.peekSlot();
        next != null && next.getSlotIndex() <= reachedSlot;
        next = queue.peekSlot()) {
      removeSlot();
    }
    Footprint limit = memory.getLimit();
    if (maxStoredBytes < Long.MAX_VALUE) {
      dropExcessSlots(getDropLimit(limit));
    }
    usage = queue.measureUsage(limit);
    if (slotInUse == null || releaseSlotInUse != null) {
      releasedSlot = removedSlot;
      consumedSlot = Math.min(reachedSlot, removedSlot);
    }
  }

  private Footprint getDropLimit(Footprint limit) {
    return new Footprint(maxStoredBytes, limit.heapBytes() / 2, limit.logBytes() / 4);
  }

  private void dropExcessSlots(Footprint limit) {
    if (queue.measureUsage(limit).usage() > 1) {
      retainSlotInUse();
      // The margin lets a gap close before the next slots are dropped.
      while (queue.measureUsage(limit).usage() > 0.75) {
        dropSlot();
      }
      onGapChanged.run();
    }
  }

  /** Slots are released in order, and a callback may never return. */
  private void retainSlotInUse() {
    if (slotInUse != null && releaseSlotInUse == null) {
      releaseSlotInUse = memory.retainSlot(slotInUse);
    }
  }

  private void clearSlotInUse() {
    slotInUse = null;
    if (releaseSlotInUse != null) {
      releaseSlotInUse.run();
      releaseSlotInUse = null;
    }
  }

  private void dropSlot() {
    gapEndSlot = removeSlot().isArchived() ? removedSlot : gapEndSlot;
  }

  private ExecutedSlot removeSlot() {
    ExecutedSlot slot = queue.removeSlot();
    removedSlot = slot.getSlotIndex();
    return slot;
  }
}
