package org.baton.core.member.history;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.platform.Platform;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the consecutive batches of one {@link HistoryReader}, with enough requests in flight to
 * fill the path.
 *
 * <p>A <b>search</b> asks one source after another for a batch of a certain size. Its reply shows
 * the size of a slot, so the next requests name <b>ranges</b> of slots, and need not wait for each
 * other. They ask only the current source. If one fails, or its reply does not continue the
 * previous one, all are discarded, and another search follows.
 */
final class HistoryPipeline {
  static final int MIN_BATCH_BYTES = 128 << 10;

  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** A batch is readable only once it is complete, and occupies its source until then. */
  private static final long TARGET_BATCH_NANOS = TIMING.getGracePeriodNanos();

  /** After a longer wait in a source's queue, a search compares the queues. */
  private static final long MAX_QUEUED_NANOS = TIMING.getHeartbeatIntervalNanos();

  /** The source reads one range while it sends the other. */
  private static final int MIN_RANGE_COUNT = 2;

  private static final int MAX_RANGE_COUNT = 8;

  /** A range's expected part of the batch size. The rest allows for slots that exceed the mean. */
  private static final double RANGE_FRACTION = 0.375;

  /** The replies that wait here take at most about this part of the heap. */
  private static final int HEAP_DIVISOR = 16;

  private record Callbacks(Consumer<EntryBatch> onReply, Consumer<HistoryFailure> onFailure) {}

  private static final class Request {
    final HistoryRequest.Entries message;
    final boolean isSearch;

    /** The requests in flight when it was sent, including itself. */
    final int depth;

    @Nullable EntryBatch reply;
    @Nullable HistoryFailure failure;

    Request(HistoryRequest.Entries message, boolean isSearch, int depth) {
      this.message = message;
      this.isSearch = isSearch;
      this.depth = depth;
    }

    boolean isPending() {
      return reply == null && failure == null;
    }

    /** The source may lack the range's slots. The next reply tells. */
    boolean mayBeEmpty() {
      return !isSearch && failure == HistoryFailure.NOT_RETAINED;
    }
  }

  private final HistoryClient client;
  private final Platform platform;
  private final SourceComparison<Peer> comparison;
  private final String ownHost;
  private final int maxBatchBytes;

  /** The requests whose replies nobody has taken, in the order of their slots. */
  private final ArrayDeque<Request> requests = new ArrayDeque<>();

  /** The shortest duration of a download, which approximates the round trip. */
  private final Map<Peer, Long> latenciesNanos = new HashMap<>();

  private List<Peer> sources = List.of();
  private @Nullable GroupState state;
  private @Nullable Callbacks callbacks;
  private Generation generation = HistoryReader.MEMORY_ONLY;

  /** What follows the last reply that was taken. */
  private HistoryStart nextStart = new HistoryStart(0, 0);

  private long lastSlot;
  private int batchLimitBytes;
  private int batchBytes = MIN_BATCH_BYTES;
  private int rangeCount = MIN_RANGE_COUNT;
  private long latencyNanos = Long.MAX_VALUE;
  private boolean isFast;

  /** 0 makes the next request a search. */
  private double bytesPerSlot;

  HistoryPipeline(LocalMember local, HistoryClient client, int maxBatchBytes) {
    this.client = client;
    this.maxBatchBytes = maxBatchBytes;
    batchLimitBytes = maxBatchBytes;
    platform = local.platform();
    ownHost = local.self().host();
    comparison = new SourceComparison<>(platform.getRandom());
  }

  /** {@code latest} is a result of {@link HistorySources#listSources}. */
  void setSources(List<Peer> latest) {
    sources = latest;
    latenciesNanos.keySet().retainAll(latest);
    client.setSources(latest);
  }

  void setState(GroupState value) {
    state = value;
  }

  /** See {@link HistoryClient#getQueuedNanos}. */
  long getQueuedNanos() {
    return client.getQueuedNanos();
  }

  /** Tells whether the last batch had the full size, and took less than the target time. */
  boolean isFast() {
    return isFast;
  }

  void resetBatchSize() {
    batchBytes = MIN_BATCH_BYTES;
  }

  void limitBatchSize(long maxBytes) {
    batchLimitBytes = Math.clamp(maxBytes, MIN_BATCH_BYTES, maxBatchBytes);
    batchBytes = Math.min(batchBytes, batchLimitBytes);
  }

  /** Call it after {@link #discardRequests}. */
  void selectNextSource() {
    client.selectNextSource();
  }

  /**
   * Fetches one batch from {@code start}, and starts to fetch the later ones up to {@code endSlot}.
   * One of the callbacks runs, possibly during this call. {@code onReply} closes its argument.
   */
  void fetchBatch(
      Generation requested,
      HistoryStart start,
      long endSlot,
      Consumer<EntryBatch> onReply,
      Consumer<HistoryFailure> onFailure) {
    if (!requested.equals(generation)
        || !start.equals(nextStart)
        || (!requests.isEmpty() && endSlot < requests.getLast().message.lastSlot())) {
      discardRequests();
    }
    generation = requested;
    nextStart = start;
    lastSlot = endSlot;
    callbacks = new Callbacks(onReply, onFailure);
    continueFetching();
  }

  /** No callback of the last {@link #fetchBatch} runs. */
  void discardRequests() {
    for (Request request : requests) {
      try {
        if (request.reply != null) {
          request.reply.close();
        }
      } catch (IOException e) {
        PlainTextLogger.getLogger(HistoryPipeline.class).warn("cannot close a reply", e);
      }
    }
    requests.clear();
    client.cancelRequests();
    callbacks = null;
    bytesPerSlot = 0;
  }

  private void continueFetching() {
    Callbacks waiting = callbacks;
    if (waiting != null && requests.isEmpty()) {
      requestRanges();
    }
    Request first = requests.stream().filter(it -> !it.mayBeEmpty()).findFirst().orElse(null);
    if (waiting == null || (first != null && first.isPending())) {
      return;
    }
    EntryBatch reply = first == null ? null : first.reply;
    if (reply != null && nextStart.skips(reply.getStart())) {
      while (requests.element().mayBeEmpty()) {
        requests.remove();
      }
      requests.remove();
      callbacks = null;
      nextStart = HistoryStart.after(reply.getEnd());
      requestRanges();
      waiting.onReply().accept(reply);
      return;
    }
    discardRequests();
    if (first != null && first.isSearch && first.failure != null) {
      waiting.onFailure().accept(first.failure);
    } else {
      callbacks = waiting;
      sendRequest(nextStart, lastSlot, true);
    }
  }

  private void requestRanges() {
    if (bytesPerSlot == 0 || !client.hasSource()) {
      return;
    }
    long slotCount = Math.clamp((long) (RANGE_FRACTION * batchBytes / bytesPerSlot), 1, 1 << 20);
    double maxBytes =
        Math.min(
            MAX_RANGE_COUNT * RANGE_FRACTION * batchBytes,
            (double) platform.getMaxHeapBytes() / HEAP_DIVISOR);
    long maxCount = Math.clamp((long) (maxBytes / (slotCount * bytesPerSlot)), 1, rangeCount);
    long afterSlot =
        requests.isEmpty() ? nextStart.afterSlot() : requests.getLast().message.lastSlot();
    for (; requests.size() < maxCount && afterSlot < lastSlot; afterSlot += slotCount) {
      sendRequest(new HistoryStart(afterSlot, 0), Math.min(afterSlot + slotCount, lastSlot), false);
    }
  }

  private void sendRequest(HistoryStart start, long endSlot, boolean isSearch) {
    var request =
        new Request(
            new HistoryRequest.Entries(generation, start, endSlot, batchBytes),
            isSearch,
            1 + (int) requests.stream().filter(Request::isPending).count());
    requests.add(request);
    HistoryClient.ReplyHandler handler = (input, timing) -> acceptReply(request, input, timing);
    Consumer<HistoryFailure> onFailure =
        failure -> {
          request.failure = failure;
          continueFetching();
        };
    if (isSearch) {
      client.sendRequest(request.message, handler, onFailure);
    } else {
      client.sendToCurrentSource(request.message, handler, onFailure);
    }
  }

  private void acceptReply(Request request, InputStream input, HistoryClient.Timing timing)
      throws IOException {
    int byteCount = input.available();
    var reply = new EntryBatch(input, request.message.start());
    request.reply = reply;
    adaptBatchSize(request, timing.durationNanos(), reply.getEnd().slotIndex() < lastSlot);
    adaptRangeCount(request, timing);
    if (timing.queuedNanos() > MAX_QUEUED_NANOS
        || state == null
        || !HistorySources.queuesRequests(state)) {
      bytesPerSlot = 0;
    } else if (request.isSearch || bytesPerSlot > 0) {
      double sample =
          (double) byteCount / (reply.getEnd().slotIndex() - reply.getStart().slotIndex());
      bytesPerSlot = request.isSearch ? sample : (bytesPerSlot + sample) / 2;
    }
    if (client.isCurrentSource(timing.source())) {
      compareSources(request, byteCount, timing);
    }
    continueFetching();
  }

  private void adaptBatchSize(Request request, long durationNanos, boolean isFull) {
    int requestedBytes = request.message.maxBytes();
    if (durationNanos > TARGET_BATCH_NANOS) {
      batchBytes = Math.clamp(requestedBytes / 2, MIN_BATCH_BYTES, batchBytes);
    } else if (isFull && requestedBytes == batchBytes) {
      batchBytes = Math.min(2 * batchBytes, batchLimitBytes);
    }
    isFast = durationNanos < TARGET_BATCH_NANOS && batchBytes == maxBatchBytes;
  }

  /** Adds the ranges that arrive in one round trip, by Little's law. */
  private void adaptRangeCount(Request request, HistoryClient.Timing timing) {
    if (request.isSearch && !latenciesNanos.containsKey(timing.source())) {
      // Small batches measure the latency. The source of a trial has to match its predecessor's.
      latencyNanos = Long.MAX_VALUE;
      batchBytes = Math.min(batchBytes, 2 * MIN_BATCH_BYTES);
    }
    latencyNanos =
        Math.min(
            latenciesNanos.getOrDefault(timing.source(), latencyNanos), timing.durationNanos());
    latenciesNanos.put(timing.source(), latencyNanos);
    long extraCount =
        batchBytes < batchLimitBytes
            ? 0
            : request.depth * latencyNanos / Math.max(timing.durationNanos(), 1);
    rangeCount = (int) Math.min(MIN_RANGE_COUNT + extraCount, MAX_RANGE_COUNT);
  }

  /** A source on this host uses no link, so a trial would only delay the live traffic. */
  private List<Peer> listTrialSources(Peer current) {
    return state == null || current.host().equals(ownHost)
        ? List.of()
        : sources.stream().filter(HistorySources.matchPreferred(state)).toList();
  }

  private void compareSources(Request request, int byteCount, HistoryClient.Timing timing) {
    // A doubled batch may take twice the target without showing that its source is slow.
    int slowFactor = request.message.maxBytes() > MIN_BATCH_BYTES ? 2 : 1;
    Optional<Peer> next =
        comparison.recordReply(
            timing.source(),
            byteCount,
            timing.startNanos(),
            timing.endNanos(),
            () -> listTrialSources(timing.source()));
    if (next.isPresent()) {
      client.selectSource(next.get());
    } else if (timing.durationNanos() > slowFactor * TARGET_BATCH_NANOS) {
      client.selectNextSource();
    }
  }
}
