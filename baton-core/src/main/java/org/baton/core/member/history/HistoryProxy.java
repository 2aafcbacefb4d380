package org.baton.core.member.history;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.baton.api.Snapshot;
import org.baton.core.platform.Platform;
import org.baton.core.state.Generation;
import org.baton.core.storage.segment.ArchiveReader.Entry;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Fetches slots for all lagging members of this member's node, so that they cross the host's link
 * once. It serves the lowest position first. The members therefore converge, and then read the same
 * cached batches.
 */
final class HistoryProxy {
  private static final long MAX_CACHED_BYTES = 2 * HistoryReader.MAX_BATCH_BYTES;
  private static final int HEAP_DIVISOR = 16;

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

  private record CachedBatch(Generation generation, List<Entry> entries, long byteCount) {}

  private final Clock clock;
  private final Executor protocolExecutor;
  private final Platform platform;
  private final HistoryReader reader;
  private final Timer timer;
  private final List<Request> requests = new ArrayList<>();
  private final ArrayDeque<CachedBatch> cache = new ArrayDeque<>();
  private boolean isFetching;
  private long lastRequestNanos;

  // Until this time, the link is kept for the next request of the member that reads up to this
  // slot.
  private long reservedEndSlot;
  private long reservedUntilNanos = Long.MIN_VALUE;

  HistoryProxy(
      ModuleContext context, Platform platform, Executor protocolExecutor, HistoryReader reader) {
    this.clock = context.require(Clock.SERVICE);
    this.protocolExecutor = protocolExecutor;
    this.platform = platform;
    this.reader = reader;
    this.timer = new Timer(context, this::expireRequests);
  }

  CompletionStage<Snapshot> requestEntries(HistoryRequest.ProxiedEntries range) {
    lastRequestNanos = clock.getNanos();
    var request = new Request(range, lastRequestNanos, new CompletableFuture<>());
    if (!tryAnswer(request)) {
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
      List<Entry> entries =
          batch.entries().stream()
              .dropWhile(entry -> entry.position().slotIndex() <= request.getAfterSlot())
              .takeWhile(entry -> entry.position().slotIndex() <= request.range().lastSlot())
              .toList();
      if (!entries.isEmpty()) {
        request
            .reply()
            .complete(output -> EntryBatch.writeReply(entries, new DataOutputStream(output)));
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
        first.range().lastSlot(),
        batch ->
            platform
                .getBackgroundExecutor()
                .execute(
                    () -> {
                      List<Entry> entries = readEntries(batch);
                      protocolExecutor.execute(() -> finishFetch(first, entries, startNanos));
                    }),
        _ -> finishFetch(first, List.of(), startNanos));
  }

  /** Blocks. The result is empty if the spool fails. */
  private static List<Entry> readEntries(EntryBatch batch) {
    List<Entry> entries = new ArrayList<>();
    try (batch) {
      while (batch.hasNext()) {
        entries.add(batch.readEntry());
      }
      return entries;
    } catch (IOException _) {
      return List.of();
    }
  }

  private void finishFetch(Request first, List<Entry> entries, long startNanos) {
    isFetching = false;
    if (!entries.isEmpty()) {
      long byteCount = entries.stream().mapToLong(EntryBatch::countBytes).sum();
      cache.add(new CachedBatch(first.range().generation(), entries, byteCount));
      requests.removeIf(this::tryAnswer);
      long maxBytes = Math.min(MAX_CACHED_BYTES, platform.getMaxHeapBytes() / HEAP_DIVISOR);
      while (cache.size() > 1
          && cache.stream().mapToLong(CachedBatch::byteCount).sum() > maxBytes) {
        cache.remove();
      }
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
    if (lastRequestNanos < minNanos) {
      cache.clear();
    } else {
      timer.scheduleIfIdle(TICK_NANOS);
    }
  }
}
