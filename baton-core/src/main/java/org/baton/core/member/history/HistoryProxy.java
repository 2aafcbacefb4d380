package org.baton.core.member.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.baton.api.Snapshot;
import org.baton.core.memory.NodeCache;
import org.baton.core.state.Generation;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Fetches slots for all lagging members of this member's node, so that they cross the host's link
 * and are decompressed once. Its replies refer to the {@link NodeCache}. It serves the lowest
 * position first. The members therefore converge, and then read the same cached batches.
 */
final class HistoryProxy {
  /** The consecutive entries that a reply lists. */
  record Reply(List<SharedEntry> entries) {}

  static final Codec<Reply> REPLY_CODEC = Codec.of(Reply.class);

  private static final long MAX_WRITE_BYTES =
      (long) HistoryReader.MAX_EXPANSION * HistoryReader.MAX_BATCH_BYTES;

  /**
   * A member that waits longer gets no entries, so that it fetches a few itself and is not evicted.
   */
  private static final long MAX_WAIT_NANOS = TimingConfig.DEFAULT.getProgressTimeoutNanos() / 5;

  private static final long TICK_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  private static final Snapshot NO_ENTRIES = output -> output.write(0);

  private record Request(
      HistoryRequest.ProxiedEntries range, long receivedNanos, CompletableFuture<Snapshot> reply) {
    long getAfterSlot() {
      return range.position().slotIndex();
    }
  }

  private record CachedBatch(Generation generation, List<SharedEntry> entries) {}

  private final Clock clock;
  private final EntryWorker worker;
  private final Supplier<NodeCache> nodeCacheSupplier;
  private final HistoryReader reader;
  private final Timer timer;
  private final List<Request> requests = new ArrayList<>();
  private final ArrayDeque<CachedBatch> cache = new ArrayDeque<>();
  private boolean isFetching;
  private long lastRequestNanos;

  /** The highest durable slot that a request has named. */
  private long lastSlot;

  /** After the node's cache has refused a batch, each member fetches its own until this time. */
  private long suspendedUntilNanos = Long.MIN_VALUE;

  // Until this time, the link is kept for the next request of the member that reads up to this
  // slot.
  private long reservedEndSlot;
  private long reservedUntilNanos = Long.MIN_VALUE;

  HistoryProxy(
      ModuleContext context,
      HistoryReader reader,
      EntryWorker worker,
      Supplier<NodeCache> nodeCacheSupplier) {
    this.clock = context.require(Clock.SERVICE);
    this.worker = worker;
    this.nodeCacheSupplier = nodeCacheSupplier;
    this.reader = reader;
    this.timer = new Timer(context, this::expireRequests);
  }

  CompletionStage<Snapshot> requestEntries(HistoryRequest.ProxiedEntries range) {
    lastRequestNanos = clock.getNanos();
    lastSlot = Math.max(lastSlot, range.lastSlot());
    var request = new Request(range, lastRequestNanos, new CompletableFuture<>());
    if (lastRequestNanos < suspendedUntilNanos) {
      request.reply().complete(NO_ENTRIES);
    } else if (!tryAnswer(request)) {
      requests.add(request);
      fetchNextBatch();
    }
    timer.scheduleIfIdle(TICK_NANOS);
    return request.reply();
  }

  private boolean tryAnswer(Request request) {
    for (CachedBatch batch : cache.reversed()) {
      if (!batch.generation().equals(request.range().generation())
          || batch.entries().getFirst().previous().slotIndex() > request.getAfterSlot()) {
        continue;
      }
      List<SharedEntry> entries =
          batch.entries().stream()
              .dropWhile(entry -> entry.position().slotIndex() <= request.getAfterSlot())
              .takeWhile(entry -> entry.position().slotIndex() <= request.range().lastSlot())
              .toList();
      if (!entries.isEmpty()) {
        request
            .reply()
            .complete(
                output -> {
                  output.write(1);
                  output.write(REPLY_CODEC.encode(new Reply(entries)));
                });
        return true;
      }
    }
    return false;
  }

  private void fetchNextBatch() {
    Request first =
        requests.stream().min(Comparator.comparingLong(Request::getAfterSlot)).orElse(null);
    long startNanos = clock.getNanos();
    if (isFetching
        || first == null
        || (first.getAfterSlot() > reservedEndSlot && startNanos < reservedUntilNanos)) {
      return;
    }
    isFetching = true;
    reader.fetchEntries(
        first.range().generation(),
        HistoryStart.after(first.range().position()),
        lastSlot,
        entries -> shareEntries(first, entries, startNanos),
        _ -> finishFetch(first, List.of(), startNanos));
  }

  private void shareEntries(Request first, List<HistoryEntry> entries, long startNanos) {
    NodeCache nodeCache = nodeCacheSupplier.get();
    List<SharedEntry> shared = new ArrayList<>();
    worker.run(
        entries,
        () -> shared.addAll(SharedEntry.writeAll(entries, nodeCache)),
        _ -> {
          entries.forEach(HistoryEntry::release);
          if (shared.isEmpty()) {
            suspendedUntilNanos = clock.getNanos() + MAX_WAIT_NANOS;
          }
          finishFetch(first, shared, startNanos);
        });
  }

  private void finishFetch(Request first, List<SharedEntry> entries, long startNanos) {
    isFetching = false;
    if (!entries.isEmpty()) {
      cache.add(new CachedBatch(first.range().generation(), entries));
      requests.removeIf(this::tryAnswer);
      cache.removeIf(
          it ->
              !nodeCacheSupplier
                  .get()
                  .outlastsWrite(it.entries().getFirst().header(), MAX_WRITE_BYTES));
      reservedEndSlot = entries.getLast().position().slotIndex();
      long nowNanos = clock.getNanos();
      reservedUntilNanos = nowNanos + Math.clamp(nowNanos - startNanos, TICK_NANOS, MAX_WAIT_NANOS);
    }
    requests.remove(first);
    first.reply().complete(NO_ENTRIES);
    timer.scheduleIfIdle(TICK_NANOS);
    fetchNextBatch();
  }

  private void expireRequests() {
    long minNanos = clock.getNanos() - MAX_WAIT_NANOS;
    while (!requests.isEmpty() && requests.getFirst().receivedNanos() < minNanos) {
      requests.removeFirst().reply().complete(NO_ENTRIES);
    }
    fetchNextBatch();
    if (lastRequestNanos < minNanos && !isFetching) {
      cache.clear();
      reader.discardBatches();
    } else {
      timer.scheduleIfIdle(TICK_NANOS);
    }
  }
}
