package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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

  /** A member needs another write while the batches and writes ahead of it have fewer bytes. */
  private static final long AHEAD_BYTES = NodeCache.CAPACITY_BYTES / 8 * 3;

  /** The pending writes and the next one take about this much of the ring. */
  private static final long STEP_BYTES = NodeCache.CAPACITY_BYTES / 4;

  /** Each write decompresses on its own thread, so a host with slow cores uses more of them. */
  private static final int MAX_WRITE_COUNT = 3;

  private static final long WRITE_BYTES = STEP_BYTES / (MAX_WRITE_COUNT + 1);

  /** A batch is readable once it is complete, so a write consists of several. */
  private static final long MIN_BATCH_BYTES = 1 << 20;

  /** A slow application can make the others wait for this long, and for this part of the time. */
  private static final long MAX_HOLD_NANOS = TIMING.getMaxHealthySilenceNanos();

  private static final int HOLD_DIVISOR = 4;

  /**
   * The written slots add this part of their time span to the budget for holds. The members thus
   * stay together while the slowest has 1.5 times the rate of the stream.
   */
  private static final int PROGRESS_DIVISOR = 2;

  private static final class Write {
    final long afterSlot;
    final long lastSlot;
    final long byteCount;
    volatile boolean hasSucceeded;
    boolean isFinished;

    Write(long afterSlot, long lastSlot, long byteCount) {
      this.afterSlot = afterSlot;
      this.lastSlot = lastSlot;
      this.byteCount = byteCount;
    }
  }

  private final LocalMember local;
  private final ByteBufAllocator allocator;
  private final NodeCache cache;
  private final HistoryReader reader;
  private final EntryWorker worker;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());

  /** The consecutive entries that were fetched, and that no write has taken yet. */
  private final ArrayDeque<HistoryEntry> unwritten = new ArrayDeque<>();

  /** The unfinished writes, and the finished ones that have started after them. */
  private final ArrayDeque<Write> writes = new ArrayDeque<>();

  private Generation generation = HistoryReader.MEMORY_ONLY;
  private boolean isProxy;
  private boolean isFetching;
  private long retryNanos;
  private long pollNanos;
  private long holdBudgetNanos = MAX_HOLD_NANOS;
  private boolean isHolding;

  /** The highest durable slot that a member has named. */
  private long lastSlot;

  /** The last entry that a write has taken. */
  private long writtenSlot = -1;

  private long writtenTimeMicros;

  HistoryProxy(LocalMember local, NodeCache cache, HistoryReader reader, EntryWorker worker) {
    this.local = local;
    this.allocator = local.platform().getNetwork().getAllocator();
    this.cache = cache;
    this.reader = reader;
    this.worker = worker;
    pollNanos = local.platform().nanoTime();
    retryNanos = pollNanos;
  }

  /** Starts the writes that are due, if this member is the proxy. */
  void pollDemands(Generation latest) {
    generation = latest;
    long elapsedNanos = local.platform().nanoTime() - pollNanos;
    pollNanos += elapsedNanos;
    holdBudgetNanos += elapsedNanos / HOLD_DIVISOR - (isHolding ? elapsedNanos : 0);
    holdBudgetNanos = Math.min(holdBudgetNanos, MAX_HOLD_NANOS);
    isHolding = false;
    if (isFetching) {
      return;
    }
    List<Demand> demands = cache.listDemands(TIMING.toleratedPauseNanos());
    isProxy = !demands.isEmpty() && demands.getFirst().memberId() == local.self().id();
    if (!isProxy) {
      discardEntries();
      reader.discardBatches();
    } else if (pollNanos - retryNanos >= 0) {
      demands.forEach(demand -> lastSlot = Math.max(lastSlot, demand.lastSlot()));
      demands.sort(Comparator.comparingLong(Demand::afterSlot));
      for (boolean mayWrite = true; mayWrite && canStartWrite(); ) {
        mayWrite = serveLowestDemand(demands);
      }
    }
  }

  /** Tells whether this member was the proxy at the last poll. */
  boolean isProxy() {
    return isProxy;
  }

  /** Frees the entries that no background task owns. */
  void discardEntries() {
    unwritten.forEach(HistoryEntry::release);
    unwritten.clear();
  }

  private boolean canStartWrite() {
    return writes.size() < MAX_WRITE_COUNT
        && writes.stream().mapToLong(it -> it.byteCount).sum() <= STEP_BYTES - WRITE_BYTES;
  }

  /** Returns true if it has started a write of entries that were already fetched. */
  private boolean serveLowestDemand(List<Demand> demands) {
    long lowerEndSlot = Long.MAX_VALUE;
    boolean wouldOverwrite = false;
    for (Demand demand : demands) {
      List<Batch> batches = new ArrayList<>();
      long endSlot = addBatches(demand.afterSlot(), batches);
      long pendingBytes = 0;
      for (Write write : writes) {
        if (write.afterSlot <= endSlot && endSlot < write.lastSlot) {
          pendingBytes += write.byteCount;
          endSlot = addBatches(write.lastSlot, batches);
        }
      }
      if (endSlot < demand.lastSlot()
          && pendingBytes + batches.stream().mapToLong(Batch::getReservedBytes).sum()
              < AHEAD_BYTES) {
        isHolding = holdBudgetNanos > 0 && (wouldOverwrite || lowerEndSlot < endSlot);
        return !isHolding && writeOrFetch(endSlot);
      }
      lowerEndSlot = endSlot < demand.lastSlot() ? Math.min(lowerEndSlot, endSlot) : lowerEndSlot;
      wouldOverwrite |= batches.stream().anyMatch(it -> !cache.outlastsWrite(it, STEP_BYTES));
    }
    return false;
  }

  /** Adds the consecutive batches after {@code afterSlot} to {@code target}. Returns their end. */
  private long addBatches(long afterSlot, List<Batch> target) {
    return target.addAll(cache.listBatchesAfter(afterSlot))
        ? target.getLast().lastSlot()
        : afterSlot;
  }

  /** Returns false if it has to fetch the slot after {@code afterSlot}. */
  private boolean writeOrFetch(long afterSlot) {
    if (!unwritten.isEmpty() && unwritten.element().previous().slotIndex() == afterSlot) {
      startWrite();
      return true;
    }
    discardEntries();
    isFetching = true;
    reader.fetchEntries(
        generation,
        new HistoryStart(afterSlot, 0),
        lastSlot,
        entries -> {
          isFetching = false;
          unwritten.addAll(entries);
          startWrite();
          pollDemands(generation);
        },
        failure -> {
          isFetching = false;
          onFailure(afterSlot, failure == HistoryFailure.NOT_RETAINED);
        });
    return false;
  }

  private void startWrite() {
    List<HistoryEntry> entries = new ArrayList<>();
    long byteCount = 0;
    while (!unwritten.isEmpty() && byteCount < WRITE_BYTES) {
      entries.add(unwritten.remove());
      byteCount += countBlockBytes(entries.getLast());
    }
    HistoryEntry last = entries.getLast();
    var write =
        new Write(
            entries.getFirst().previous().slotIndex(), last.position().slotIndex(), byteCount);
    if (write.afterSlot == writtenSlot) {
      long spanNanos = MICROSECONDS.toNanos(last.slot().timeMicros() - writtenTimeMicros);
      holdBudgetNanos += Math.clamp(spanNanos / PROGRESS_DIVISOR, 0, MAX_HOLD_NANOS);
    }
    writtenSlot = write.lastSlot;
    writtenTimeMicros = last.slot().timeMicros();
    writes.add(write);
    worker.run(
        entries,
        () -> write.hasSucceeded = tryWriteBatches(entries),
        _ -> {
          entries.forEach(HistoryEntry::release);
          write.isFinished = true;
          removeFinishedWrites();
          pollDemands(generation);
        });
  }

  private void removeFinishedWrites() {
    while (!writes.isEmpty() && writes.element().isFinished) {
      Write write = writes.remove();
      if (write.hasSucceeded) {
        backoff.reset();
      } else {
        // The cache names one refused slot, which must be the first.
        writes.clear();
        onFailure(write.afterSlot, true);
      }
    }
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
