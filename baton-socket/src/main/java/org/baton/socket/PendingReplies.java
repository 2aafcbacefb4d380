package org.baton.socket;

import java.net.ProtocolException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.baton.api.ReadBarrierException;

/** Answers the calls of a client that wait for the group. Thread-safe. */
final class PendingReplies {
  private static final int MAX_PENDING_COUNT = 1024;

  private final FrameWriter output;
  private final AtomicInteger pendingCount = new AtomicInteger();

  PendingReplies(FrameWriter output) {
    this.output = output;
  }

  /** Answers with the frame of {@code encoder}, or with {@link FrameType#CALL_FAILED}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  <T> void replyWhenComplete(
      long requestId, CompletableFuture<T> result, Function<T, FrameBuilder> encoder)
      throws ProtocolException {
    output.requireReplyCapacity();
    if (pendingCount.incrementAndGet() > MAX_PENDING_COUNT) {
      throw new ProtocolException("over " + MAX_PENDING_COUNT + " calls are unanswered");
    }
    result.whenComplete(
        (value, failure) -> {
          pendingCount.decrementAndGet();
          output.addResult(
              failure == null ? encoder.apply(value) : encodeFailure(requestId, failure));
        });
  }

  private static FrameBuilder encodeFailure(long requestId, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    String code =
        switch (cause) {
          case ReadBarrierException error -> error.getReason().name();
          case IllegalArgumentException _ -> "INVALID_ARGUMENT";
          default -> "FAILED";
        };
    return new FrameBuilder(FrameType.CALL_FAILED)
        .putLong(requestId)
        .putString(code)
        .putString(String.valueOf(cause.getMessage()));
  }
}
