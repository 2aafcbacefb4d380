package org.baton.core.member;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.baton.core.archive.ArchivedSlot;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.history.CatchUpPort;
import org.baton.core.history.EntryBatch;
import org.baton.core.transfer.SnapshotPosition;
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
final class SlotBacklog implements CatchUpPort {
  /** One batch is fetched while the application consumes another. */
  private static final int MAX_BATCH_COUNT = 2;

  private record SizedSlot(ExecutedSlot slot, ExecutedSlot.Size size) {}

  private final Runnable onBatchAdded;
  private final ArrayDeque<EntryBatch> batches = new ArrayDeque<>();
  private final ArrayDeque<SizedSlot> olderSlots = new ArrayDeque<>();

  /** The last addition. Its size is not computed if the application keeps up. */
  private final ArrayDeque<ExecutedSlot> newSlots = new ArrayDeque<>();

  private Runnable onGapChanged = () -> {};
  private long maxStoredBytes = Long.MAX_VALUE;
  private long maxUncompressedBytes = Long.MAX_VALUE;

  // The size of olderSlots.
  private long storedBytes;
  private long uncompressedBytes;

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

  private boolean isSlotInUse;
  private volatile long consumedSlot;
  private volatile long releasedSlot;

  /** {@code onBatchAdded} runs without this object's lock. */
  SlotBacklog(Runnable onBatchAdded) {
    this.onBatchAdded = onBatchAdded;
  }

  synchronized void addSlots(List<ExecutedSlot> slots) {
    for (ExecutedSlot slot = newSlots.poll(); slot != null; slot = newSlots.poll()) {
      olderSlots.add(new SizedSlot(slot, slot.estimateSize()));
      storedBytes += olderSlots.getLast().size().storedBytes();
      uncompressedBytes += olderSlots.getLast().size().uncompressedBytes();
    }
    newSlots.addAll(slots);
    releaseSlots();
  }

  long getConsumedSlot() {
    return consumedSlot;
  }

  long getReleasedSlot() {
    return releasedSlot;
  }

  /** The application has restored a snapshot, or consumed the result of {@link #takeSlot}. */
  synchronized void setPosition(SnapshotPosition reached) {
    boolean isRestore = position == null;
    position = reached;
    isSlotInUse = false;
    releaseSlots();
    if (isRestore && needsArchives()) {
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
    if (slot == null && !needsArchives() && peekSlot() != null) {
      slot = removeSlot();
      isSlotInUse = true;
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
  synchronized boolean needsArchives() {
    return position != null && Math.max(position.slotIndex(), readSlot) < gapEndSlot;
  }

  /** Also limits the uncompressed size, as long as slots may be dropped. */
  synchronized void capMemory(long limitBytes) {
    maxUncompressedBytes = limitBytes;
  }

  /** Keeps every later slot in memory, so that the gap closes. */
  synchronized void stopDropping() {
    maxStoredBytes = Long.MAX_VALUE;
  }

  synchronized void clear() {
    olderSlots.clear();
    newSlots.clear();
  }

  @Override
  public synchronized void limitMemory(long limitBytes, Runnable listener) {
    maxStoredBytes = limitBytes;
    onGapChanged = listener;
  }

  @Override
  public synchronized Optional<Gap> findGap() {
    if (position == null || !needsArchives() || batches.size() == MAX_BATCH_COUNT) {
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

  /** Blocks are released in order, so dropping frees nothing while a callback reads a slot. */
  private void releaseSlots() {
    if (isSlotInUse) {
      return;
    }
    long reachedSlot = position == null ? 0 : position.slotIndex();
    for (var next = peekSlot();
        next != null && next.getSlotIndex() <= reachedSlot;
        next = peekSlot()) {
      removeSlot();
    }
    if (maxStoredBytes < Long.MAX_VALUE && exceedsLimits(1)) {
      // The margin lets a gap close before the next slots are dropped.
      while (exceedsLimits(0.75)) {
        gapEndSlot = removeSlot().isArchived() ? removedSlot : gapEndSlot;
      }
      onGapChanged.run();
    }
    releasedSlot = removedSlot;
    consumedSlot = Math.min(reachedSlot, removedSlot);
  }

  private boolean exceedsLimits(double fraction) {
    return storedBytes > fraction * maxStoredBytes
        || uncompressedBytes > fraction * maxUncompressedBytes;
  }

  private @Nullable ExecutedSlot peekSlot() {
    return olderSlots.isEmpty() ? newSlots.peek() : olderSlots.element().slot();
  }

  private ExecutedSlot removeSlot() {
    SizedSlot older = olderSlots.poll();
    ExecutedSlot slot = older == null ? newSlots.remove() : older.slot();
    if (older != null) {
      storedBytes -= older.size().storedBytes();
      uncompressedBytes -= older.size().uncompressedBytes();
    }
    removedSlot = slot.getSlotIndex();
    return slot;
  }
}
