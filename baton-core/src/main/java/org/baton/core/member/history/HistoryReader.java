package org.baton.core.member.history;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.core.state.Generation;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Reads durable slots from whichever archives or keepers have them, in batches that suit the path.
 * It downloads the next batch while a background thread decompresses the last one. The protocol
 * thread uses it, for one read at a time.
 */
public final class HistoryReader {
  static final int MAX_BATCH_BYTES = 4 << 20;

  /** A batch takes at most about this many times its limit once it is decompressed. */
  static final int MAX_EXPANSION = 4;

  private static final int MIN_BATCH_BYTES = 128 << 10;

  /** A reader's batches then take about a quarter of {@code retentionBytes} at most. */
  private static final int RETENTION_DIVISOR = 32;

  /** A batch is readable only once it is complete, and occupies its source until then. */
  private static final long TARGET_BATCH_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private record Callbacks(
      Consumer<List<HistoryEntry>> onFetched, Consumer<HistoryFailure> onFailure) {}

  private final HistoryClient client;
  private final EntryWorker worker;
  private final ByteBufAllocator allocator;
  private final int maxBatchBytes;
  private int batchBytes = MIN_BATCH_BYTES;
  private boolean wasEnlarged;

  /** The request that is in progress, or whose {@link #reply} nobody has asked for yet. */
  private HistoryRequest.@Nullable Entries request;

  private @Nullable EntryBatch reply;
  private @Nullable Callbacks callbacks;

  HistoryReader(LocalMember local, HistoryClient client, EntryWorker worker) {
    this.client = client;
    this.worker = worker;
    allocator = local.platform().getNetwork().getAllocator();
    maxBatchBytes =
        Math.clamp(
            local.config().retentionBytes() / RETENTION_DIVISOR, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  void resetBatchSize() {
    batchBytes = MIN_BATCH_BYTES;
  }

  /**
   * Fetches the next entries from {@code start}, at most up to the durable {@code lastSlot}. One of
   * the callbacks runs later. {@code onFetched} takes over at least one entry. They can end early,
   * as where their source's part of the history does.
   */
  public void fetchEntries(
      Generation generation,
      HistoryStart start,
      long lastSlot,
      Consumer<List<HistoryEntry>> onFetched,
      Consumer<HistoryFailure> onFailure) {
    callbacks = new Callbacks(onFetched, onFailure);
    if (request == null
        || !request.generation().equals(generation)
        || !request.start().equals(start)
        || request.lastSlot() > lastSlot) {
      sendRequest(generation, start, lastSlot);
    } else {
      decodeReply(lastSlot);
    }
  }

  private void sendRequest(Generation generation, HistoryStart start, long lastSlot) {
    discardReply();
    request = new HistoryRequest.Entries(generation, start, lastSlot, batchBytes);
    client.sendRequest(
        request,
        (input, durationNanos) -> {
          reply = new EntryBatch(input, start);
          adaptBatchSize(durationNanos, reply.getEnd().slotIndex() < lastSlot);
          decodeReply(lastSlot);
        },
        failure -> {
          Callbacks waiting = callbacks;
          callbacks = null;
          request = null;
          if (waiting != null) {
            waiting.onFailure().accept(failure);
          }
        });
  }

  /** Does nothing until there is both a reply and a caller that waits for it. */
  private void decodeReply(long lastSlot) {
    EntryBatch batch = reply;
    Callbacks waiting = callbacks;
    if (request == null || batch == null || waiting == null) {
      return;
    }
    Generation generation = request.generation();
    request = null;
    reply = null;
    callbacks = null;
    List<HistoryEntry> entries = new ArrayList<>();
    worker.run(
        entries,
        () -> {
          try (batch) {
            batch.readEntries(entries, allocator, (MAX_EXPANSION - 1L) * maxBatchBytes);
          }
        },
        _ -> {
          if (entries.isEmpty()) {
            client.selectNextSource();
            waiting.onFailure().accept(HistoryFailure.UNAVAILABLE);
          } else {
            waiting.onFetched().accept(entries);
          }
        });
    if (batch.getEnd().slotIndex() < lastSlot) {
      sendRequest(generation, HistoryStart.after(batch.getEnd()), lastSlot);
    }
  }

  private void discardReply() {
    try (EntryBatch _ = reply) {
      reply = null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A doubled batch may take twice the target without showing that its source is slow. */
  private void adaptBatchSize(long durationNanos, boolean isFull) {
    int previousBytes = batchBytes;
    if (durationNanos > TARGET_BATCH_NANOS) {
      batchBytes = Math.max(batchBytes / 2, MIN_BATCH_BYTES);
    } else if (isFull) {
      batchBytes = Math.min(2 * batchBytes, maxBatchBytes);
    }
    if (durationNanos > (wasEnlarged ? 2 : 1) * TARGET_BATCH_NANOS) {
      client.selectNextSource();
    }
    wasEnlarged = batchBytes > previousBytes;
  }
}
