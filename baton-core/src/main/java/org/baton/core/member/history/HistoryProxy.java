package org.baton.core.member.history;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.core.memory.NodeCache;
import org.baton.core.memory.NodeCache.Batch;
import org.baton.core.memory.NodeCache.Demand;
import org.baton.core.state.Generation;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;

/**
 * Fills the {@link NodeCache} for all members of the node that have a gap, so that each slot
 * crosses the host's link and is decompressed once. The first of those members does that, which is
 * the delegate only if it is the only one. It serves the lowest position first, and lets the others
 * wait for that member. They therefore converge, and stay within the cache's size of each other.
 */
final class HistoryProxy {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** The size of one write, and the size below which the batches ahead of a member need another. */
  private static final long STEP_BYTES = NodeCache.CAPACITY_BYTES / 4;

  /** A batch is readable once it is complete, so a write consists of several. */
  private static final long MIN_BATCH_BYTES = 1 << 20;

  /** A slow application can make the others wait for this long, and for this part of the time. */
  private static final long MAX_HOLD_NANOS = TIMING.getMaxHealthySilenceNanos();

  private static final int HOLD_DIVISOR = 4;

  private final LocalMember local;
  private final ByteBufAllocator allocator;
  private final NodeCache cache;
  private final HistoryReader reader;
  private final EntryWorker worker;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());

  /** The consecutive entries that were fetched, and did not fit the last write. */
  private List<HistoryEntry> unwritten = List.of();

  private Generation generation = HistoryReader.MEMORY_ONLY;
  private boolean isBusy;
  private long retryNanos;
  private long pollNanos;
  private long holdBudgetNanos = MAX_HOLD_NANOS;
  private boolean isHolding;

  /** The highest durable slot that a member has named. */
  private long lastSlot;

  HistoryProxy(LocalMember local, NodeCache cache, HistoryReader reader, EntryWorker worker) {
    this.local = local;
    this.allocator = local.platform().getNetwork().getAllocator();
    this.cache = cache;
    this.reader = reader;
    this.worker = worker;
    pollNanos = local.platform().nanoTime();
    retryNanos = pollNanos;
  }

  /** Starts the next write, if this member is the proxy and one is due. */
  void pollDemands(Generation latest) {
    generation = latest;
    long elapsedNanos = local.platform().nanoTime() - pollNanos;
    pollNanos += elapsedNanos;
    holdBudgetNanos += elapsedNanos / HOLD_DIVISOR - (isHolding ? elapsedNanos : 0);
    holdBudgetNanos = Math.min(holdBudgetNanos, MAX_HOLD_NANOS);
    isHolding = false;
    if (isBusy) {
      return;
    }
    List<Demand> demands = cache.listDemands(TIMING.toleratedPauseNanos());
    if (demands.isEmpty() || demands.getFirst().memberId() != local.self().id()) {
      discardEntries();
      reader.discardBatches();
    } else if (pollNanos - retryNanos >= 0) {
      demands.forEach(demand -> lastSlot = Math.max(lastSlot, demand.lastSlot()));
      demands.sort(Comparator.comparingLong(Demand::afterSlot));
      serveLowestDemand(demands);
    }
  }

  /** Frees the entries that no background task owns. */
  void discardEntries() {
    unwritten.forEach(HistoryEntry::release);
    unwritten = List.of();
  }

  private void serveLowestDemand(List<Demand> demands) {
    long lowerEndSlot = Long.MAX_VALUE;
    boolean wouldOverwrite = false;
    for (Demand demand : demands) {
      List<Batch> batches = cache.listBatchesAfter(demand.afterSlot());
      long endSlot = batches.isEmpty() ? demand.afterSlot() : batches.getLast().lastSlot();
      if (endSlot < demand.lastSlot()
          && batches.stream().mapToLong(Batch::getReservedBytes).sum() < STEP_BYTES) {
        isHolding = holdBudgetNanos > 0 && (wouldOverwrite || lowerEndSlot < endSlot);
        if (!isHolding) {
          fetchEntries(endSlot);
        }
        return;
      }
      lowerEndSlot = endSlot < demand.lastSlot() ? Math.min(lowerEndSlot, endSlot) : lowerEndSlot;
      wouldOverwrite |= batches.stream().anyMatch(it -> !cache.outlastsWrite(it, STEP_BYTES));
    }
  }

  private void fetchEntries(long afterSlot) {
    isBusy = true;
    if (!unwritten.isEmpty() && unwritten.getFirst().previous().slotIndex() == afterSlot) {
      writeEntries(afterSlot, unwritten);
      return;
    }
    discardEntries();
    reader.fetchEntries(
        generation,
        new HistoryStart(afterSlot, 0),
        lastSlot,
        entries -> writeEntries(afterSlot, entries),
        failure -> onFailure(afterSlot, failure == HistoryFailure.NOT_RETAINED));
  }

  private void writeEntries(long afterSlot, List<HistoryEntry> entries) {
    int count = 0;
    for (long byteCount = 0; count < entries.size() && byteCount < STEP_BYTES / 4 * 3; count++) {
      byteCount += countBlockBytes(entries.get(count));
    }
    List<HistoryEntry> written = List.copyOf(entries.subList(0, count));
    unwritten = List.copyOf(entries.subList(count, entries.size()));
    var isWritten = new AtomicBoolean();
    worker.run(
        written,
        () -> isWritten.set(tryWriteBatches(written)),
        _ -> {
          written.forEach(HistoryEntry::release);
          if (isWritten.get()) {
            isBusy = false;
            backoff.reset();
            pollDemands(generation);
          } else {
            onFailure(afterSlot, true);
          }
        });
  }

  /** Returns false unless the cache has taken the first batch. Runs in the background. */
  private boolean tryWriteBatches(List<HistoryEntry> entries) {
    for (int index = 0; index < entries.size(); ) {
      int firstIndex = index;
      List<NodeCache.Content> contents = new ArrayList<>();
      for (long byteCount = 0; index < entries.size() && byteCount < MIN_BATCH_BYTES; index++) {
        contents.add(CachedSlots.encodeEntry(entries.get(index), allocator));
        byteCount += contents.getLast().byteCount();
      }
      if (!cache.tryWrite(entries.get(firstIndex).previous().slotIndex(), contents)) {
        return firstIndex > 0;
      }
    }
    return true;
  }

  /** After a refusal, each member fetches for itself, and so learns the cause. */
  private void onFailure(long afterSlot, boolean isRefusal) {
    isBusy = false;
    if (isRefusal) {
      cache.markRefused(afterSlot);
    }
    retryNanos =
        local.platform().nanoTime() + backoff.recordAttempt(TIMING.getResponseTimeoutNanos());
  }

  private static long countBlockBytes(HistoryEntry entry) {
    return entry.slot().listBlocks().stream().mapToLong(it -> it.getUncompressedByteCount()).sum();
  }
}
