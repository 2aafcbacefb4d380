package org.baton.core.member.history;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Sends one request at a time, to one source after another, until one has the data. */
final class HistoryClient {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryClient.class);

  /** Takes over {@code reply}, unless it throws. The next source is then asked. */
  @FunctionalInterface
  interface ReplyHandler {
    void onReply(InputStream reply, long durationNanos) throws IOException;
  }

  private record Call(
      HistoryRequest request, ReplyHandler handler, Consumer<HistoryFailure> onFailure) {}

  /** Of the {@code failureCount} sources before {@code source}, {@code lackCount} lack the data. */
  private record Attempt(
      long id, Call call, Peer source, int failureCount, int lackCount, long startNanos) {}

  private final FileTransfer<HistoryRequest> transfer;
  private final FileTransfer.Priority priority;
  private final Clock clock;

  /** The first is the current source. */
  private final ArrayDeque<Peer> sources = new ArrayDeque<>();

  private @Nullable Attempt current;
  private long lastAttemptId;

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
    if (current != null && sources.remove(current.source())) {
      sources.addFirst(current.source());
    } else if (current != null) {
      startAttempt(current.call(), 0, 0);
    }
  }

  /** {@code onFailure} runs once every source has failed, was busy, or lacks the data. */
  void sendRequest(
      HistoryRequest request, ReplyHandler handler, Consumer<HistoryFailure> onFailure) {
    startAttempt(new Call(request, handler, onFailure), 0, 0);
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

  private void startAttempt(Call call, int failureCount, int lackCount) {
    if (failureCount >= sources.size()) {
      current = null;
      call.onFailure()
          .accept(
              lackCount > 0 && lackCount == failureCount
                  ? HistoryFailure.NOT_RETAINED
                  : HistoryFailure.UNAVAILABLE);
      return;
    }
    var attempt =
        new Attempt(
            ++lastAttemptId, call, sources.element(), failureCount, lackCount, clock.getNanos());
    current = attempt;
    transfer.download(
        attempt.source(),
        call.request(),
        priority,
        reply -> {
          try {
            acceptReply(attempt, reply);
          } catch (IOException e) {
            onFailure(attempt, String.valueOf(e.getMessage()), false);
          }
        },
        reason -> onFailure(attempt, reason, false));
  }

  private void acceptReply(Attempt attempt, InputStream reply) throws IOException {
    try {
      if (!attempt.equals(current) || reply.read() != 1) {
        reply.close();
        onFailure(attempt, "the source does not retain it", true);
        return;
      }
      attempt.call().handler().onReply(reply, clock.getNanos() - attempt.startNanos());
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
      LOG.debug("no {} from {}: {}", attempt.call().request(), attempt.source(), reason);
      selectNextSource();
      startAttempt(
          attempt.call(), attempt.failureCount() + 1, attempt.lackCount() + (lacksData ? 1 : 0));
    }
  }
}
