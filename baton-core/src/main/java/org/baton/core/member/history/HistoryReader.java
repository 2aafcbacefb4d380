package org.baton.core.member.history;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.memory.NodeSpool;
import org.baton.core.platform.Platform;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.system.LocalMember;
import org.jspecify.annotations.Nullable;

/**
 * Reads durable slots from whichever archives or keepers have them, in batches that suit the path.
 * It reads ahead, so that background threads decompress several batches at once. The protocol
 * thread uses it, for one read at a time.
 */
public final class HistoryReader {
  /** Stands for the generation of a memory-only group. */
  public static final Generation MEMORY_ONLY = new Generation(0, 0);

  static final int MAX_BATCH_BYTES = 4 << 20;

  /** A batch takes at most about this many times its limit once it is decompressed. */
  static final int MAX_EXPANSION = 4;

  /** A reader's and a backlog's batches then stay below {@code retentionBytes}. */
  private static final int RETENTION_DIVISOR = 32;

  /** A reader and a backlog hold up to five batches, which then take a quarter of the heap. */
  private static final int HEAP_DIVISOR = 20;

  /**
   * Suffices for {@link HistoryPipeline#MIN_BATCH_BYTES} of entries with one small message each.
   */
  private static final int MIN_BATCH_HEAP_BYTES = 2 << 20;

  /**
   * One thread decompresses too little for a member that catches up with the main job's traffic.
   */
  private static final int MAX_READ_AHEAD_COUNT = 3;

  private record Callbacks(
      Consumer<List<HistoryEntry>> onFetched, Consumer<HistoryFailure> onFailure) {}

  /** Runs in the background, and may block. */
  @FunctionalInterface
  private interface ReplyOpener {
    EntryBatch openReply() throws IOException;
  }

  private static final class Batch {
    final HistoryStart start;
    ArchivePosition end;
    boolean isSpooled;

    /** {@link #abandonStuckSpoolRead} has seen it without its entries. */
    boolean isOverdue;

    /** Null while they are being decompressed. */
    @Nullable List<HistoryEntry> entries;

    Batch(HistoryStart start, ArchivePosition end) {
      this.start = start;
      this.end = end;
    }

    void releaseEntries() {
      Optional.ofNullable(entries).ifPresent(it -> it.forEach(HistoryEntry::release));
    }
  }

  private final HistoryPipeline pipeline;
  private final EntryWorker worker;
  private final ByteBufAllocator allocator;
  private final Platform platform;
  private final int maxBatchBytes;

  /**
   * The last call found the reading ahead complete, so more than one batch would only take memory.
   */
  private boolean isCallerSlower;

  private volatile boolean decompresses = true;

  /** The consecutive batches that nobody has taken yet. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** What follows {@link #batches}. Null ends the reading ahead. */
  private @Nullable HistoryStart nextStart;

  private Generation generation = MEMORY_ONLY;
  private long lastSlot;
  private boolean isDownloading;
  private boolean wasSpooled;
  private @Nullable Callbacks callbacks;
  private @Nullable SpoolReader spool;

  /** Asks {@link HistorySources#listSpoolHolders}: in a memory-only group first, otherwise last. */
  private @Nullable HistoryClient spoolClient;

  private boolean prefersRemoteSpools;

  HistoryReader(LocalMember local, HistoryClient client, EntryWorker worker) {
    this.worker = worker;
    platform = local.platform();
    allocator = local.platform().getNetwork().getAllocator();
    maxBatchBytes =
        Math.clamp(
            local.config().retentionBytes() / RETENTION_DIVISOR,
            HistoryPipeline.MIN_BATCH_BYTES,
            MAX_BATCH_BYTES);
    pipeline = new HistoryPipeline(local, client, maxBatchBytes);
  }

  void setSources(List<Peer> sources) {
    pipeline.setSources(sources);
  }

  void setState(GroupState state) {
    pipeline.setState(state);
  }

  /**
   * Asks the sources only for what {@code value} lacks. A batch of the spool is read to its end,
   * even beyond a read's {@code lastSlot}.
   */
  void setSpools(SpoolReader value, HistoryClient client) {
    spool = value;
    spoolClient = client;
  }

  /** Leaves the blocks of later entries as their source has them. */
  void disableDecompression() {
    decompresses = false;
  }

  /** See {@link HistoryClient#getQueuedNanos}. */
  long getQueuedNanos() {
    return pipeline.getQueuedNanos();
  }

  void resetBatchSize() {
    pipeline.resetBatchSize();
  }

  /**
   * Fetches the next entries from {@code start}, at most up to the durable {@code lastSlot}. One of
   * the callbacks runs, possibly during this call. {@code onFetched} takes over at least one entry.
   * They can end early, as where their source's part of the history does.
   */
  public void fetchEntries(
      Generation generation,
      HistoryStart start,
      long lastSlot,
      Consumer<List<HistoryEntry>> onFetched,
      Consumer<HistoryFailure> onFailure) {
    if (!generation.equals(this.generation)
        || lastSlot < this.lastSlot
        || !start.equals(batches.isEmpty() ? nextStart : batches.element().start)) {
      discardBatches();
      nextStart = start;
    }
    this.generation = generation;
    this.lastSlot = lastSlot;
    callbacks = new Callbacks(onFetched, onFailure);
    isCallerSlower =
        !batches.isEmpty() && batches.stream().allMatch(it -> it.entries != null) && !isDownloading;
    continueReading();
  }

  /** Frees what was read ahead. Not for use while a caller waits, except at the termination. */
  public void discardBatches() {
    batches.forEach(Batch::releaseEntries);
    batches.clear();
    nextStart = null;
    discardRequests();
  }

  /** Tells whether the next entries wait for a file of the spool. */
  boolean isReadingSpool() {
    return !batches.isEmpty() && batches.element().isSpooled && batches.element().entries == null;
  }

  /** Asks the sources instead, if the last call has found the same read of the spool unfinished. */
  void abandonStuckSpoolRead() {
    if (!isReadingSpool()) {
      return;
    }
    Batch batch = batches.element();
    if (batch.isOverdue) {
      requireNonNull(spool).recordTimeout();
      discardBatches();
      nextStart = batch.start;
      continueReading();
    }
    batch.isOverdue = true;
  }

  private void continueReading() {
    Callbacks waiting = callbacks;
    List<HistoryEntry> entries =
        waiting == null || batches.isEmpty() ? null : batches.element().entries;
    if (entries != null) {
      callbacks = null;
      ArchivePosition end = batches.remove().end;
      if (entries.isEmpty() || end.isAfter(entries.getLast().position())) {
        // The source's copy is damaged, or this member has run out of memory.
        discardBatches();
        pipeline.selectNextSource();
        Optional.ofNullable(spoolClient).ifPresent(HistoryClient::selectNextSource);
      }
    }
    if (!isDownloading
        && nextStart != null
        && batches.size() < getReadAheadCount()
        && (nextStart.afterSlot() < lastSlot || (callbacks != null && batches.isEmpty()))) {
      downloadBatch(nextStart);
    }
    if (entries != null && entries.isEmpty()) {
      requireNonNull(waiting).onFailure().accept(HistoryFailure.UNAVAILABLE);
    } else if (entries != null) {
      requireNonNull(waiting).onFetched().accept(entries);
    }
  }

  /** On a slower link, more than one batch ahead could waste it. */
  private int getReadAheadCount() {
    boolean isFast = wasSpooled ? maxBatchBytes == MAX_BATCH_BYTES : pipeline.isFast();
    return isFast && !isCallerSlower ? MAX_READ_AHEAD_COUNT : 1;
  }

  private void downloadBatch(HistoryStart start) {
    SpoolReader local = spool;
    NodeSpool.Batch spooled = local == null ? null : local.findBatch(start.afterSlot());
    wasSpooled = spooled != null;
    if (local != null && spooled != null) {
      var end = new ArchivePosition(spooled.lastSlot(), spooled.lastIndex());
      nextStart = HistoryStart.after(end);
      var batch = new Batch(start, end);
      batch.isSpooled = true;
      decodeBatch(batch, () -> local.openBatch(spooled, start));
      return;
    }
    long holeEndSlot = local == null ? lastSlot : local.findHoleEnd(start.afterSlot());
    requestBatch(start, Math.min(lastSlot, holeEndSlot));
  }

  private void requestBatch(HistoryStart start, long endSlot) {
    isDownloading = true;
    if (hasSpoolHolders() && (prefersRemoteSpools || generation.equals(MEMORY_ONLY))) {
      requestFromSpools(start, endSlot, _ -> requestFromSources(start, endSlot));
    } else {
      requestFromSources(start, endSlot);
    }
  }

  private boolean hasSpoolHolders() {
    return spoolClient != null && spoolClient.hasSource();
  }

  private void requestFromSources(HistoryStart start, long endSlot) {
    pipeline.fetchBatch(
        generation,
        start,
        endSlot,
        reply -> acceptReply(start, reply),
        failure -> {
          if (failure == HistoryFailure.NOT_RETAINED
              && hasSpoolHolders()
              && !generation.equals(MEMORY_ONLY)) {
            requestFromSpools(start, endSlot, this::reportFailure);
          } else {
            reportFailure(failure);
          }
        });
  }

  private void requestFromSpools(
      HistoryStart start, long endSlot, Consumer<HistoryFailure> onFailure) {
    prefersRemoteSpools = false;
    requireNonNull(spoolClient)
        .sendRequest(
            new HistoryRequest.Entries(generation, start, endSlot, maxBatchBytes),
            (input, _) -> {
              var reply = new EntryBatch(input, start);
              prefersRemoteSpools = true;
              acceptReply(start, reply);
            },
            onFailure);
  }

  private void acceptReply(HistoryStart start, EntryBatch reply) {
    isDownloading = false;
    nextStart = HistoryStart.after(reply.getEnd());
    decodeBatch(new Batch(start, reply.getEnd()), () -> reply);
    continueReading();
  }

  private void reportFailure(HistoryFailure failure) {
    isDownloading = false;
    nextStart = null;
    Callbacks waiting = callbacks;
    if (waiting != null && batches.isEmpty()) {
      callbacks = null;
      waiting.onFailure().accept(failure);
    }
  }

  private void decodeBatch(Batch batch, ReplyOpener opener) {
    var opened = new AtomicReference<EntryBatch>();
    batches.add(batch);
    List<HistoryEntry> entries = new ArrayList<>();
    long maxHeapBytes = Math.max(platform.getMaxHeapBytes() / HEAP_DIVISOR, MIN_BATCH_HEAP_BYTES);
    worker.run(
        entries,
        () -> {
          try (EntryBatch reply = opener.openReply()) {
            opened.set(reply);
            reply.readEntries(
                entries,
                allocator,
                decompresses ? (MAX_EXPANSION - 1L) * maxBatchBytes : 0,
                maxHeapBytes);
          }
        },
        _ -> {
          if (batches.contains(batch)) {
            batch.entries = entries;
            EntryBatch reply = opened.get();
            if (reply != null) {
              pipeline.limitBatchSize(reply.estimateFittingBytes(maxHeapBytes / 4 * 3));
              if (reply.isTruncated()) {
                truncateAt(batch, entries.getLast().position());
              }
            }
            continueReading();
          } else {
            entries.forEach(HistoryEntry::release);
          }
        });
  }

  /** Ends {@code batch} at {@code end}, and fetches all later entries again. */
  private void truncateAt(Batch batch, ArchivePosition end) {
    while (!batches.getLast().equals(batch)) {
      batches.removeLast().releaseEntries();
    }
    batch.end = end;
    nextStart = HistoryStart.after(end);
    discardRequests();
  }

  private void discardRequests() {
    isDownloading = false;
    pipeline.discardRequests();
    Optional.ofNullable(spoolClient).ifPresent(HistoryClient::cancelRequests);
  }
}
