package org.baton.core.member.delivery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.member.history.CatchUpPort;
import org.baton.core.member.history.EntryBatch;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.segment.ArchiveReader;
import org.jspecify.annotations.Nullable;

/**
 * The durable slots that the application has yet to consume:
 *
 * <pre>
 * consumed | fetched batches | gap | in memory
 * </pre>
 *
 * The gap has every slot that is not in memory, whether the stream has omitted it, the node's log
 * has reused its memory, or the queue was full. Those slots come back from the history.
 *
 * <p>Thread-safe. Only the delivery thread takes slots.
 */
public final class SlotBacklog implements CatchUpPort {
  /** One batch is fetched while the application consumes another. */
  private static final int MAX_BATCH_COUNT = 2;

  private final Peer self;
  private final Runnable onBatchAdded;
  private final ArrayDeque<EntryBatch> batches = new ArrayDeque<>();
  private final SlotQueue queue = new SlotQueue();
  private SlotMemory memory = _ -> null;

  private Runnable onGapChanged = () -> {};
  private LongSupplier maxPrivateBytes = () -> Long.MAX_VALUE;

  /** Null until the application has its state. */
  private @Nullable SnapshotPosition position;

  /** The end of the last slot that was taken from the memory, or fetched. */
  private ArchivePosition obtainedEnd = ArchivePosition.ORIGIN;

  /** The last slot that was taken from the memory, or read from a batch. */
  private long readSlot;

  /** The slot that was read from a batch, until it is taken. */
  private @Nullable ExecutedSlot fetchedSlot;

  /** The last slot that is not in the queue. */
  private long removedSlot;

  /** The last archived slot of the gap. The others mean nothing to the application. */
  private long gapEndSlot;

  /** The compressed blocks that were dropped since the application last had no gap. */
  private long droppedBytes;

  /** Present while a callback is reading a slot from the memory. */
  private @Nullable Runnable unpinSlot;

  private @Nullable Runnable deferredLeave;

  private volatile long unconsumedBytes;
  private volatile long consumedSlot;
  private volatile long releasedSlot;

  /** {@code onBatchAdded} runs without this object's lock. */
  SlotBacklog(Peer self, Runnable onBatchAdded) {
    this.self = self;
    this.onBatchAdded = onBatchAdded;
  }

  public synchronized void setMemory(SlotMemory newMemory) {
    memory = newMemory;
  }

  synchronized void addSlots(List<ExecutedSlot> slots) {
    queue.addSlots(slots);
    long maxBytes = maxPrivateBytes.getAsLong();
    if (queue.getPrivateBytes() > maxBytes) {
      // The margin lets a gap close before the next slots are dropped.
      while (queue.getPrivateBytes() > maxBytes / 4 * 3) {
        dropSlot();
      }
      onGapChanged.run();
    }
    updateProgress();
  }

  /** Adds the queued slots, and the omitted ones up to {@code lastSlot}, to the gap. */
  synchronized void skipSlots(long lastSlot, long lastArchivedSlot) {
    dropSlots(lastSlot);
    removedSlot = lastSlot;
    gapEndSlot = Math.max(gapEndSlot, lastArchivedSlot);
    updateProgress();
    onGapChanged.run();
  }

  /** Adds the queued slots up to {@code lastSlot} to the gap. Their messages are not read. */
  public synchronized void dropSlots(long lastSlot) {
    if (isQueued(lastSlot)) {
      while (isQueued(lastSlot)) {
        dropSlot();
      }
      updateProgress();
      onGapChanged.run();
    }
  }

  long getConsumedSlot() {
    return consumedSlot;
  }

  /** Returns the last slot whose memory the queue no longer needs. */
  public long getReleasedSlot() {
    return releasedSlot;
  }

  /**
   * Estimates the compressed size of the backlog, without the slots that the stream has omitted.
   */
  public long getUnconsumedBytes() {
    return unconsumedBytes;
  }

  /** The application has restored a snapshot, or consumed the result of {@link #takeSlot}. */
  synchronized void setPosition(SnapshotPosition reached) {
    boolean isFirst = position == null;
    position = reached;
    unpinSlot();
    updateProgress();
    if (isFirst) {
      onGapChanged.run();
    }
  }

  /** Passes the empty slots of the gap, at most up to {@code maxSlot}. */
  synchronized SnapshotPosition skipEmptySlots(long maxSlot) {
    SnapshotPosition current = requireNonNull(position);
    long emptyEndSlot =
        fetchedSlot != null ? fetchedSlot.getSlotIndex() - 1 : hasGap() ? 0 : removedSlot;
    if (Math.min(emptyEndSlot, maxSlot) > current.slotIndex()) {
      current = new SnapshotPosition(Math.min(emptyEndSlot, maxSlot), current.lastIndex());
      setPosition(current);
    }
    return current;
  }

  /** Returns the next slot, whose blocks stay valid until {@link #setPosition}, or null. */
  synchronized @Nullable ExecutedSlot takeSlot() {
    ExecutedSlot slot = fetchedSlot;
    fetchedSlot = null;
    if (slot != null || hasGap()) {
      return slot;
    }
    slot = queue.peekSlot();
    if (slot == null) {
      return null;
    }
    unpinSlot = slot.isInNodeLog() ? memory.tryPinSlot(slot) : retainBlocks(slot);
    if (unpinSlot == null) {
      dropSlots(slot.getSlotIndex());
      return null;
    }
    readSlot = removeSlot().getSlotIndex();
    obtainedEnd = new ArchivePosition(readSlot, slot.getLastIndex());
    return slot;
  }

  synchronized @Nullable EntryBatch peekBatch() {
    return batches.peek();
  }

  /** Makes the next slot of {@code batch} available to {@link #takeSlot}. Blocks. */
  void readFetchedSlot(EntryBatch batch) throws IOException {
    try {
      ArchiveReader.Entry entry = batch.readEntry();
      ArchivedSlot slot = ArchivedSlot.decode(entry);
      boolean removesSelf = slot.state().filter(it -> !it.membership().contains(self)).isPresent();
      synchronized (this) {
        fetchedSlot = slot.toExecutedSlot(entry.position());
        readSlot = entry.position().slotIndex();
        if (removesSelf) {
          // The stream has omitted this member's removal, and the slots that follow it.
          gapEndSlot = readSlot;
        }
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

  /** Tells whether the application needs slots from the history. */
  public synchronized boolean hasGap() {
    return position != null && Math.max(position.slotIndex(), readSlot) < gapEndSlot;
  }

  /**
   * A terminated member cannot read the history. If the application may need it, this returns true,
   * and runs {@code leave} once it no longer does.
   */
  public synchronized boolean tryDeferLeave(Runnable leave) {
    deferredLeave = mayNeedHistory() ? leave : null;
    return deferredLeave != null;
  }

  @Override
  public synchronized boolean isLeaveDeferred() {
    return deferredLeave != null;
  }

  /** Ends the validity of the slot in use, and forgets the others. */
  synchronized void clear() {
    dropSlots(Long.MAX_VALUE);
    unpinSlot();
  }

  @Override
  public synchronized void limitMemory(LongSupplier maxBytes, Runnable listener) {
    maxPrivateBytes = maxBytes;
    onGapChanged = listener;
  }

  @Override
  public synchronized Optional<Gap> findGap() {
    if (position == null || !hasGap() || batches.size() == MAX_BATCH_COUNT) {
      return Optional.empty();
    }
    ArchivePosition start =
        obtainedEnd.slotIndex() > position.slotIndex()
            ? obtainedEnd
            : new ArchivePosition(position.slotIndex(), position.lastIndex());
    return Optional.of(new Gap(start, gapEndSlot)).filter(_ -> start.slotIndex() < gapEndSlot);
  }

  @Override
  public void addBatch(EntryBatch batch) {
    synchronized (this) {
      batches.add(batch);
      obtainedEnd = batch.getEnd();
    }
    onBatchAdded.run();
  }

  @Override
  public synchronized void discardBatches() {
    batches.clear();
  }

  private boolean mayNeedHistory() {
    return position != null && (hasGap() || queue.hasSlotsInNodeLog());
  }

  private void updateProgress() {
    long reachedSlot = position == null ? 0 : position.slotIndex();
    while (isQueued(reachedSlot)) {
      removeSlot();
    }
    droppedBytes = hasGap() ? droppedBytes : 0;
    unconsumedBytes = droppedBytes + queue.getStoredBytes();
    consumedSlot = Math.min(reachedSlot, removedSlot);
    // The node takes a released slot that is not consumed for a gap.
    releasedSlot = unpinSlot != null && removedSlot == readSlot ? consumedSlot : removedSlot;
    if (deferredLeave != null && !mayNeedHistory()) {
      deferredLeave.run();
    }
  }

  private static Runnable retainBlocks(ExecutedSlot slot) {
    List<Block> blocks = slot.getRuns().stream().map(ExecutedSlot.DeliveredRun::block).toList();
    blocks.forEach(Block::retain);
    return () -> blocks.forEach(Block::release);
  }

  private void unpinSlot() {
    if (unpinSlot != null) {
      unpinSlot.run();
      unpinSlot = null;
    }
  }

  /** Tells whether the queue has a slot up to {@code lastSlot}. */
  private boolean isQueued(long lastSlot) {
    ExecutedSlot first = queue.peekSlot();
    return first != null && first.getSlotIndex() <= lastSlot;
  }

  private void dropSlot() {
    long queuedBytes = queue.getStoredBytes();
    gapEndSlot = removeSlot().isArchived() ? removedSlot : gapEndSlot;
    droppedBytes += queuedBytes - queue.getStoredBytes();
  }

  private ExecutedSlot removeSlot() {
    ExecutedSlot slot = queue.removeSlot();
    removedSlot = slot.getSlotIndex();
    return slot;
  }
}
