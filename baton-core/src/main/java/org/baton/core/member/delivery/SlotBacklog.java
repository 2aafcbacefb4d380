package org.baton.core.member.delivery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.member.history.CachedSlots;
import org.baton.core.member.history.CatchUpPort;
import org.baton.core.member.history.FetchedSlot;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.system.Counters;
import org.jspecify.annotations.Nullable;

/**
 * The durable slots that the application has yet to consume:
 *
 * <pre>
 * consumed | fetched | gap | in memory
 * </pre>
 *
 * The gap has every slot that is not in memory, whether the stream has omitted it, the node's log
 * has reused its memory, or the queue was full. Those slots come back from the history.
 *
 * <p>Thread-safe. Only the delivery thread takes slots.
 */
public final class SlotBacklog implements CatchUpPort {

  private final Peer self;
  private final Runnable onBatchAdded;
  private final ArrayDeque<FetchedSlot> fetched = new ArrayDeque<>();
  private final SlotQueue queue = new SlotQueue();
  private SlotMemory memory = _ -> null;

  private @Nullable CachedSlots cache;
  private boolean isCacheReadable;
  private boolean dropsCompressedSlots = true;
  private Counters.Counter fetchedMessages = new Counters().register("");
  private Runnable onGapChanged = () -> {};
  private LongSupplier maxPrivateBytes = () -> Long.MAX_VALUE;

  /** Null until the application has its state. */
  private @Nullable SnapshotPosition position;

  /** The end of the last slot that was taken from the memory, or fetched. */
  private ArchivePosition obtainedEnd = ArchivePosition.ORIGIN;

  /**
   * The next batch is fetched once the application has taken this slot, which precedes the last
   * batch.
   */
  private long lastBatchStartSlot;

  /** The last slot that was taken. */
  private long takenSlot;

  /** The last slot that is not in the queue. */
  private long removedSlot;

  /** No later slot of the gap makes a callback. */
  private long gapEndSlot;

  /** The compressed blocks that were dropped since the application last had no gap. */
  private long droppedBytes;

  /** Present while a callback is reading a slot. */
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

  /** This member may be unable to read a new gap, so it decompresses the queued slots itself. */
  synchronized void keepCompressedSlots() {
    dropsCompressedSlots = false;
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
        !fetched.isEmpty()
            ? fetched.element().slot().getSlotIndex() - 1
            : hasGap() ? 0 : removedSlot;
    if (Math.min(emptyEndSlot, maxSlot) > current.slotIndex()) {
      current = new SnapshotPosition(Math.min(emptyEndSlot, maxSlot), current.lastIndex());
      setPosition(current);
    }
    return current;
  }

  /** Returns the next slot, whose blocks stay valid until {@link #setPosition}, or null. */
  synchronized @Nullable ExecutedSlot takeSlot() {
    if (!fetched.isEmpty()) {
      return takeFetchedSlot();
    }
    ExecutedSlot slot = hasGap() ? null : queue.peekSlot();
    if (cache != null && !hasGap()) {
      cache.releaseBuffer();
      cache = null;
    }
    if (slot == null) {
      return null;
    }
    unpinSlot = slot.isInNodeLog() ? memory.tryPinSlot(slot) : retainBlocks(slot);
    if (unpinSlot == null) {
      dropSlots(slot.getSlotIndex());
      return null;
    }
    if (dropsCompressedSlots && slot.isCompressedInNodeLog()) {
      // The proxy decompresses it once for all members. The later slots are likely to be the same.
      unpinSlot();
      dropSlots(Long.MAX_VALUE);
      return null;
    }
    takenSlot = removeSlot().getSlotIndex();
    obtainedEnd = new ArchivePosition(takenSlot, slot.getLastIndex());
    return slot;
  }

  private ExecutedSlot takeFetchedSlot() {
    FetchedSlot next = fetched.remove();
    unpinSlot = next.release();
    takenSlot = next.slot().getSlotIndex();
    if (takenSlot == lastBatchStartSlot) {
      onGapChanged.run();
    }
    return next.slot();
  }

  /** Tells whether {@link #readCachedSlot} may have a result. */
  synchronized boolean isCacheReadable() {
    return isCacheReadable && cache != null && hasGap();
  }

  /** Copies the gap's next slot without the lock. Called while no slot is fetched or in use. */
  void readCachedSlot() {
    CachedSlots source;
    long afterSlot;
    synchronized (this) {
      source = requireNonNull(cache);
      afterSlot = getGapStart().slotIndex();
    }
    FetchedSlot next = source.readSlot(afterSlot);
    synchronized (this) {
      isCacheReadable = next != null;
      if (next != null) {
        addFetchedSlot(next);
        updateProgress();
      }
    }
  }

  /** Tells whether the application's next slots are from the history. */
  synchronized boolean isReadingHistory() {
    return !fetched.isEmpty() || hasGap();
  }

  /** Tells whether the application needs slots that are yet to be fetched. */
  public synchronized boolean hasGap() {
    return position != null && Math.max(position.slotIndex(), obtainedEnd.slotIndex()) < gapEndSlot;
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
    fetched.forEach(it -> it.release().run());
    fetched.clear();
    if (cache != null) {
      cache.releaseBuffer();
    }
    unpinSlot();
  }

  @Override
  public synchronized void limitMemory(LongSupplier maxBytes, Runnable listener) {
    maxPrivateBytes = maxBytes;
    onGapChanged = listener;
  }

  @Override
  public synchronized Optional<Gap> findGap() {
    if (position == null || !hasGap() || takenSlot < lastBatchStartSlot) {
      return Optional.empty();
    }
    return Optional.of(new Gap(getGapStart(), gapEndSlot));
  }

  @Override
  public synchronized void countFetchedMessages(Counters.Counter counter) {
    fetchedMessages = counter;
  }

  @Override
  public void addFetchedSlots(List<FetchedSlot> slots) {
    synchronized (this) {
      lastBatchStartSlot = fetched.isEmpty() ? 0 : obtainedEnd.slotIndex();
      slots.forEach(this::addFetchedSlot);
      updateProgress();
    }
    onBatchAdded.run();
  }

  @Override
  public void resumeReading(CachedSlots newCache) {
    synchronized (this) {
      if (isCacheReadable && cache != null) {
        return;
      }
      cache = newCache;
      isCacheReadable = true;
    }
    onBatchAdded.run();
  }

  private void addFetchedSlot(FetchedSlot next) {
    ExecutedSlot slot = next.slot();
    if (!hasGap() || slot.getSlotIndex() <= getGapStart().slotIndex()) {
      next.release().run();
      return;
    }
    fetched.add(next);
    fetchedMessages.add(slot.getMessageCount());
    obtainedEnd = new ArchivePosition(slot.getSlotIndex(), slot.getLastIndex());
    if (next.state().filter(it -> !it.membership().contains(self)).isPresent()) {
      // The stream has omitted this member's removal, and the slots that follow it.
      gapEndSlot = obtainedEnd.slotIndex();
    }
  }

  private ArchivePosition getGapStart() {
    SnapshotPosition current = requireNonNull(position);
    return obtainedEnd.slotIndex() > current.slotIndex()
        ? obtainedEnd
        : new ArchivePosition(current.slotIndex(), current.lastIndex());
  }

  private boolean mayNeedHistory() {
    return position != null && (hasGap() || queue.hasSlotsInNodeLog());
  }

  private void updateProgress() {
    long reachedSlot = position == null ? 0 : position.slotIndex();
    while (isQueued(reachedSlot)) {
      removeSlot();
    }
    droppedBytes = isReadingHistory() ? droppedBytes : 0;
    unconsumedBytes = droppedBytes + queue.getStoredBytes();
    consumedSlot = Math.min(reachedSlot, removedSlot);
    // The node takes a released slot that is not consumed for a gap.
    releasedSlot = unpinSlot != null && removedSlot == takenSlot ? consumedSlot : removedSlot;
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
    gapEndSlot = removeSlot().hasCallbacks() ? removedSlot : gapEndSlot;
    droppedBytes += queuedBytes - queue.getStoredBytes();
  }

  private ExecutedSlot removeSlot() {
    ExecutedSlot slot = queue.removeSlot();
    removedSlot = slot.getSlotIndex();
    return slot;
  }
}
