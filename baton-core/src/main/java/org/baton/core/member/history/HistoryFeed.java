package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.member.send.BarrierSequence;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * A member's durable history, for the threads that serve its subscribers. While it has any, it
 * keeps the latest entries in memory, so that those who are current need no disk. The others share
 * its latest reads. Thread-safe.
 */
public final class HistoryFeed {
  private static final long MAX_RECENT_BYTES = 32 << 20;

  /** Bounds the objects for small entries. */
  private static final long MAX_RECENT_SLOT_COUNT = 10_000;

  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /**
   * The end of the history that readers may get.
   *
   * @param state the last one that no crash can undo
   * @param end the last durable slot that is archived
   * @param isCurrent slots keep becoming durable, as they do in an idle group too
   * @param barrierSequence {@code end} includes every slot that any member had delivered before a
   *     call of {@link #requestBarrier} that returned this number or a lower one
   */
  public record Head(
      GroupState state, ArchivePosition end, boolean isCurrent, long barrierSequence) {}

  /** An ordered barrier. No slot after {@code slotIndex} was decided before its request. */
  private record Barrier(long sequence, long slotIndex) {}

  private final LocalMember local;
  private final BarrierSequence barrierSequences;
  private final Deque<Barrier> pendingBarriers = new ArrayDeque<>();
  private final KeptEntries recentEntries = new KeptEntries();
  private final RecentReads recentReads = new RecentReads();
  private volatile @Nullable HistoryStore diskStore;
  private @Nullable GroupState state;
  private @Nullable ArchivePosition end;
  private @Nullable Runnable endListener;
  private long durableSlotIndex;
  private long requestedBarrierSequence;
  private long orderedBarrierSequence;
  private long durableBarrierSequence;
  private long durableNanos;
  private long keepEndNanos;
  private boolean closed;

  public HistoryFeed(LocalMember local, BarrierSequence barrierSequences) {
    this.local = local;
    this.barrierSequences = barrierSequences;
    keepEndNanos = local.platform().nanoTime();
  }

  void setDiskStore(HistoryStore store) {
    diskStore = store;
  }

  public synchronized void setFinalState(GroupState value) {
    state = value;
  }

  /** Takes each durable slot. */
  public synchronized void append(ArchivePosition previous, LogEntry entry) {
    durableNanos = local.platform().nanoTime();
    recentReads.removeExpiredReads(durableNanos);
    if (state != null) {
      // The archive members also change in slots that make no state final.
      state = entry.state();
    }
    if (closed || durableNanos - keepEndNanos >= 0) {
      recentEntries.trimTo(0);
    } else if (entry.slot().isArchived()) {
      recentEntries.addEntry(
          previous,
          entry.getPosition(),
          entry.toArchivedSlot(),
          local.platform().getNetwork().getAllocator());
      recentEntries.trimTo(Math.min(MAX_RECENT_BYTES, local.config().retentionBytes() / 8));
      recentEntries.removeEntries(entry.slot().getSlotIndex() - MAX_RECENT_SLOT_COUNT);
    }
    if (entry.slot().isArchived()) {
      end = entry.getPosition();
      runEndListener();
    }
    durableSlotIndex = entry.slot().getSlotIndex();
    completeBarriers();
  }

  /**
   * The slots up to {@code slotIndex} are durable. The last archived one is at {@code position}.
   */
  public synchronized void skipTo(ArchivePosition position, long slotIndex) {
    end = position;
    durableSlotIndex = slotIndex;
    runEndListener();
    completeBarriers();
  }

  /** Returns the {@link Head#barrierSequence} to wait for. Only a majority can order a barrier. */
  public synchronized long requestBarrier() {
    requestedBarrierSequence = barrierSequences.requestBarrier();
    return requestedBarrierSequence;
  }

  /** No slot after {@code slotIndex} was decided before a request that has {@code sequence}. */
  public synchronized void confirmBarrier(long sequence, long slotIndex) {
    if (orderedBarrierSequence < Math.min(sequence, requestedBarrierSequence)) {
      orderedBarrierSequence = sequence;
      pendingBarriers.add(new Barrier(sequence, slotIndex));
      completeBarriers();
    }
  }

  private void completeBarriers() {
    while (!pendingBarriers.isEmpty()
        && pendingBarriers.element().slotIndex() <= durableSlotIndex) {
      durableBarrierSequence = pendingBarriers.remove().sequence();
      runEndListener();
    }
  }

  private void runEndListener() {
    Runnable listener = endListener;
    endListener = null;
    if (listener != null) {
      listener.run();
    }
  }

  /** Is empty until this member has a durable slot of a generation with a view. */
  public synchronized Optional<Head> findHead() {
    boolean isCurrent = local.platform().nanoTime() - durableNanos < TIMING.toleratedPauseNanos();
    return state == null || end == null || closed
        ? Optional.empty()
        : Optional.of(new Head(state, end, isCurrent, durableBarrierSequence));
  }

  /**
   * Runs {@code listener} once the end or the barrier is after that of {@code known}. It must not
   * block.
   */
  public synchronized void setEndListener(Head known, Runnable listener) {
    endListener = listener;
    if ((end != null && end.isAfter(known.end()))
        || durableBarrierSequence > known.barrierSequence()) {
      runEndListener();
    }
  }

  /** Returns the members that may hold history. */
  public List<Peer> listSources(GroupState current) {
    return HistorySources.listSources(current, local.self());
  }

  /** Keeps the latest entries in memory for the next 10 s. */
  public synchronized void keepRecentEntries() {
    keepEndNanos = local.platform().nanoTime() + TIMING.getProgressTimeoutNanos();
  }

  /**
   * Returns the parts of an {@link EntryBatch}, or none if its first entry is not in memory. The
   * caller releases them.
   */
  public List<ByteBuf> retainRecentEntries(HistoryCursor.Range range, int maxBytes) {
    List<KeptEntries.Entry> entries;
    synchronized (this) {
      boolean isOwnGeneration =
          state != null
              && state.durability().orElseThrow().identifyGeneration().equals(range.generation());
      entries =
          isOwnGeneration ? recentEntries.retainEntries(createRequest(range, maxBytes)) : List.of();
      if (entries.isEmpty()) {
        return recentReads.retainReply(range);
      }
    }
    ByteBuf header = Unpooled.buffer();
    try {
      KeptEntries.writeHeader(entries, new DataOutputStream(new ByteBufOutputStream(header)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Stream.concat(Stream.of(header), entries.stream().map(it -> it.bytes().duplicate()))
        .toList();
  }

  /**
   * Writes an {@link EntryBatch} to the empty {@code output}, whose content must not change later.
   * Returns false if the disk lacks its first entry. Blocks.
   */
  public boolean readEntries(HistoryCursor.Range range, int maxBytes, ByteBuf output)
      throws IOException {
    HistoryStore store = diskStore;
    if (store == null
        || !store.exportEntries(
            createRequest(range, maxBytes),
            new DataOutputStream(new ByteBufOutputStream(output)))) {
      return false;
    }
    synchronized (this) {
      recentReads.addReply(
          range.generation(),
          output,
          local.platform().nanoTime() + TIMING.getProbationNanos(),
          closed ? 0 : Math.min(MAX_RECENT_BYTES, local.config().retentionBytes() / 4));
    }
    return true;
  }

  /** Returns what this member's directory has of the history of {@code current}. */
  public RetainedHistory getRetainedHistory(GroupState current) {
    return new RetainedHistory(local.platform().getDisk().orElseThrow(), current);
  }

  private static HistoryRequest.Entries createRequest(HistoryCursor.Range range, int maxBytes) {
    return new HistoryRequest.Entries(
        range.generation(), range.getStart(), range.lastSlot(), maxBytes);
  }

  /** Frees the memory for good. */
  synchronized void close() {
    closed = true;
    recentReads.clear();
    recentEntries.trimTo(0);
  }
}
