package org.baton.core.member.history;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.member.transfer.ChunkWindow;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.service.Clock;
import org.slf4j.Logger;

/**
 * Sends a request to one source after another, until one has the data. If all that may have it are
 * busy, it waits in the shortest of their queues.
 */
final class HistoryClient {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryClient.class);

  /** A wait counts as this much less than a transfer, so only long queues shorten the batches. */
  private static final int WAIT_DIVISOR = 4;

  /** Takes over {@code reply}, unless it throws. The next source is then asked. */
  @FunctionalInterface
  interface ReplyHandler {
    void onReply(InputStream reply, Timing timing) throws IOException;
  }

  /** A download, which has spent {@code queuedNanos} in the queue of its source. */
  record Timing(Peer source, long startNanos, long queuedNanos, long endNanos) {
    long durationNanos() {
      return Math.max(endNanos - startNanos - queuedNanos, queuedNanos / WAIT_DIVISOR);
    }
  }

  private static final class Call {
    final HistoryRequest request;
    final ReplyHandler handler;
    final Consumer<HistoryFailure> onFailure;
    final boolean asksOneSource;
    final Set<Peer> failedSources = new HashSet<>();

    /** The last position in the queue of each busy source. */
    final Map<Peer, Integer> queuePositions = new HashMap<>();

    /** How many of {@link #failedSources} lack the data. */
    int lackCount;

    Call(
        HistoryRequest request,
        ReplyHandler handler,
        Consumer<HistoryFailure> onFailure,
        boolean asksOneSource) {
      this.asksOneSource = asksOneSource;
      this.request = request;
      this.handler = handler;
      this.onFailure = onFailure;
    }
  }

  private static final class Attempt {
    final Call call;
    final Peer source;
    final long startNanos;

    /** When the source last reported on its queue, or Long.MAX_VALUE before the first report. */
    long reportNanos = Long.MAX_VALUE;

    /** From the first report to the last, which is at the latest the attempt's turn. */
    long queuedNanos;

    /** The attempt stays in its source's queue, whatever its position. */
    boolean isCommitted;

    Attempt(Call call, Peer source, long nowNanos) {
      this.call = call;
      this.source = source;
      startNanos = nowNanos;
    }
  }

  private final FileTransfer<HistoryRequest> transfer;
  private final Clock clock;

  /** The first is the current source. */
  private final ArrayDeque<Peer> sources = new ArrayDeque<>();

  /** One for each pending call, oldest first. */
  private final List<Attempt> attempts = new ArrayList<>();

  private final Map<Peer, ChunkWindow> windows = new HashMap<>();

  /** That of the last attempt. */
  private ChunkWindow window;

  private long queuedNanos;
  private long queuedEndNanos = Long.MIN_VALUE;

  HistoryClient(
      Clock clock, FileTransfer<HistoryRequest> transfer, FileTransfer.Priority priority) {
    this.clock = clock;
    this.transfer = transfer;
    window =
        priority == FileTransfer.Priority.FOREGROUND
            ? ChunkWindow.createAdaptive()
            : priority.createWindow();
  }

  /** {@code latest} is in order of preference. A download from one of them continues. */
  void setSources(List<Peer> latest) {
    windows.keySet().retainAll(latest);
    sources.clear();
    sources.addAll(latest);
    if (!attempts.isEmpty() && sources.remove(attempts.getLast().source)) {
      sources.addFirst(attempts.getLast().source);
    }
    for (Attempt attempt : List.copyOf(attempts)) {
      Call call = attempt.call;
      if (!latest.contains(attempt.source) && attempts.remove(attempt)) {
        if (call.asksOneSource) {
          call.onFailure.accept(HistoryFailure.UNAVAILABLE);
        } else {
          sendRequest(call.request, call.handler, call.onFailure);
        }
      }
    }
  }

  /** {@code onFailure} runs once every source has failed, or lacks the data. */
  void sendRequest(
      HistoryRequest request, ReplyHandler handler, Consumer<HistoryFailure> onFailure) {
    startAttempt(new Call(request, handler, onFailure, false));
  }

  /** Asks no other source, and waits in this one's queue. Requires {@link #hasSource}. */
  void sendToCurrentSource(
      HistoryRequest request, ReplyHandler handler, Consumer<HistoryFailure> onFailure) {
    startAttempt(new Call(request, handler, onFailure, true));
  }

  boolean hasSource() {
    return !sources.isEmpty();
  }

  boolean isCurrentSource(Peer source) {
    return source.equals(sources.peek());
  }

  /** Returns the total time that the requests have spent in the queues of busy sources. */
  long getQueuedNanos() {
    return queuedNanos;
  }

  /** No callback of the pending requests runs. */
  void cancelRequests() {
    attempts.clear();
  }

  /** Does nothing unless {@code source} is one of the sources. */
  void selectSource(Peer source) {
    while (sources.contains(source) && !isCurrentSource(source)) {
      selectNextSource();
    }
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
      call.onFailure.accept(
          call.lackCount > 0 && call.lackCount == call.failedSources.size()
              ? HistoryFailure.NOT_RETAINED
              : HistoryFailure.UNAVAILABLE);
      return;
    }
    selectSource(source);
    var attempt = new Attempt(call, source, clock.getNanos());
    attempt.isCommitted = call.asksOneSource || call.queuePositions.containsKey(source);
    attempts.add(attempt);
    window = windows.computeIfAbsent(source, _ -> window.copySize());
    transfer.download(
        source,
        call.request,
        window,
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
    if (!attempts.contains(attempt)) {
      return false;
    }
    if (queuePosition > 0 && !attempt.isCommitted) {
      attempt.call.queuePositions.put(attempt.source, queuePosition);
      if (!findSource(attempt.call).orElseThrow().equals(attempt.source)) {
        attempts.remove(attempt);
        startAttempt(attempt.call);
        return false;
      }
      attempt.isCommitted = true;
    }
    if (attempt.isCommitted) {
      long nowNanos = clock.getNanos();
      long sinceNanos = Math.min(attempt.reportNanos, nowNanos);
      attempt.queuedNanos += nowNanos - sinceNanos;
      attempt.reportNanos = nowNanos;
      queuedNanos += nowNanos - Math.max(sinceNanos, queuedEndNanos);
      queuedEndNanos = nowNanos;
    }
    return true;
  }

  private void acceptReply(Attempt attempt, InputStream reply) throws IOException {
    try {
      if (!attempts.contains(attempt) || reply.read() != 1) {
        reply.close();
        onFailure(attempt, "the source does not retain it", true);
        return;
      }
      attempt.call.handler.onReply(
          reply,
          new Timing(attempt.source, attempt.startNanos, attempt.queuedNanos, clock.getNanos()));
    } catch (IOException e) {
      try (reply) {
        throw e;
      }
    }
    attempts.remove(attempt);
  }

  private void onFailure(Attempt attempt, String reason, boolean lacksData) {
    if (!attempts.remove(attempt)) {
      return;
    }
    Call call = attempt.call;
    LOG.debug("no {} from {}: {}", call.request, attempt.source, reason);
    if (isCurrentSource(attempt.source) && !(call.asksOneSource && lacksData)) {
      selectNextSource();
    }
    if (call.asksOneSource) {
      call.onFailure.accept(lacksData ? HistoryFailure.NOT_RETAINED : HistoryFailure.UNAVAILABLE);
    } else {
      call.failedSources.add(attempt.source);
      call.lackCount += lacksData ? 1 : 0;
      startAttempt(call);
    }
  }
}
