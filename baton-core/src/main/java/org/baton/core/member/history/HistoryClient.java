package org.baton.core.member.history;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Sends one request at a time, to one source after another, until one has the data. If all that may
 * have it are busy, it waits in the shortest of their queues.
 */
final class HistoryClient {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryClient.class);

  /** A wait counts as this much less than a transfer, so only long queues shorten the batches. */
  private static final int WAIT_DIVISOR = 4;

  /** Takes over {@code reply}, unless it throws. The next source is then asked. */
  @FunctionalInterface
  interface ReplyHandler {
    void onReply(InputStream reply, long durationNanos) throws IOException;
  }

  private static final class Call {
    final HistoryRequest request;
    final ReplyHandler handler;
    final Consumer<HistoryFailure> onFailure;
    final Set<Peer> failedSources = new HashSet<>();

    /** The last position in the queue of each busy source. */
    final Map<Peer, Integer> queuePositions = new HashMap<>();

    /** How many of {@link #failedSources} lack the data. */
    int lackCount;

    Call(HistoryRequest request, ReplyHandler handler, Consumer<HistoryFailure> onFailure) {
      this.request = request;
      this.handler = handler;
      this.onFailure = onFailure;
    }
  }

  private static final class Attempt {
    final Call call;
    final Peer source;
    final long startNanos;

    /** When the source last reported on its queue, which is at the latest the attempt's turn. */
    long turnNanos;

    /** The attempt stays in its source's queue, whatever its position. */
    boolean isCommitted;

    Attempt(Call call, Peer source, long nowNanos) {
      this.call = call;
      this.source = source;
      startNanos = nowNanos;
      turnNanos = nowNanos;
    }
  }

  private final FileTransfer<HistoryRequest> transfer;
  private final FileTransfer.Priority priority;
  private final Clock clock;

  /** The first is the current source. */
  private final ArrayDeque<Peer> sources = new ArrayDeque<>();

  private @Nullable Attempt current;
  private long queuedNanos;

  HistoryClient(
      Clock clock, FileTransfer<HistoryRequest> transfer, FileTransfer.Priority priority) {
    this.clock = clock;
    this.transfer = transfer;
    this.priority = priority;
  }

  /** {@code latest} is in order of preference. A download from one of them continues. */
  void setSources(List<Peer> latest) {
    sources.clear();
    sources.addAll(latest);
    if (current != null && sources.remove(current.source)) {
      sources.addFirst(current.source);
    } else if (current != null) {
      sendRequest(current.call.request, current.call.handler, current.call.onFailure);
    }
  }

  /** {@code onFailure} runs once every source has failed, or lacks the data. */
  void sendRequest(
      HistoryRequest request, ReplyHandler handler, Consumer<HistoryFailure> onFailure) {
    startAttempt(new Call(request, handler, onFailure));
  }

  /** Returns the total time that the requests have spent in the queues of busy sources. */
  long getQueuedNanos() {
    return queuedNanos;
  }

  /** No callback of the current request runs. */
  void cancelRequest() {
    current = null;
  }

  void selectNextSource() {
    if (!sources.isEmpty()) {
      sources.add(sources.remove());
    }
  }

  /** Returns the first source that was not asked, or else the one with the shortest queue. */
  private Optional<Peer> findSource(Call call) {
    return sources.stream()
        .filter(it -> !call.failedSources.contains(it))
        .min(Comparator.comparingInt(it -> call.queuePositions.getOrDefault(it, 0)));
  }

  private void startAttempt(Call call) {
    Peer source = findSource(call).orElse(null);
    if (source == null) {
      current = null;
      call.onFailure.accept(
          call.lackCount > 0 && call.lackCount == call.failedSources.size()
              ? HistoryFailure.NOT_RETAINED
              : HistoryFailure.UNAVAILABLE);
      return;
    }
    while (!sources.element().equals(source)) {
      selectNextSource();
    }
    var attempt = new Attempt(call, source, clock.getNanos());
    attempt.isCommitted = call.queuePositions.containsKey(source);
    current = attempt;
    transfer.download(
        source,
        call.request,
        priority,
        reply -> {
          try {
            acceptReply(attempt, reply);
          } catch (IOException e) {
            onFailure(attempt, String.valueOf(e.getMessage()), false);
          }
        },
        reason -> onFailure(attempt, reason, false),
        position -> shouldKeepWaiting(attempt, position));
  }

  private boolean shouldKeepWaiting(Attempt attempt, int queuePosition) {
    if (!attempt.equals(current)) {
      return false;
    }
    if (queuePosition > 0 && !attempt.isCommitted) {
      attempt.call.queuePositions.put(attempt.source, queuePosition);
      if (!findSource(attempt.call).orElseThrow().equals(attempt.source)) {
        startAttempt(attempt.call);
        return false;
      }
      attempt.isCommitted = true;
    }
    if (attempt.isCommitted) {
      queuedNanos += clock.getNanos() - attempt.turnNanos;
      attempt.turnNanos = clock.getNanos();
    }
    return true;
  }

  private void acceptReply(Attempt attempt, InputStream reply) throws IOException {
    try {
      if (!attempt.equals(current) || reply.read() != 1) {
        reply.close();
        onFailure(attempt, "the source does not retain it", true);
        return;
      }
      long waitNanos = attempt.turnNanos - attempt.startNanos;
      attempt.call.handler.onReply(
          reply, Math.max(clock.getNanos() - attempt.turnNanos, waitNanos / WAIT_DIVISOR));
    } catch (IOException e) {
      try (reply) {
        throw e;
      }
    }
    // The handler may have sent the next request.
    if (attempt.equals(current)) {
      current = null;
    }
  }

  private void onFailure(Attempt attempt, String reason, boolean lacksData) {
    if (attempt.equals(current)) {
      LOG.debug("no {} from {}: {}", attempt.call.request, attempt.source, reason);
      attempt.call.failedSources.add(attempt.source);
      attempt.call.lackCount += lacksData ? 1 : 0;
      selectNextSource();
      startAttempt(attempt.call);
    }
  }
}
