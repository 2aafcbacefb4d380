package org.baton.core.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.spi.service.Channel;
import org.jspecify.annotations.Nullable;

/** The receiver's window over one content from one source. */
final class Download {
  /** Bounds the chunks that are in flight or on their way to the disk. */
  static final int WINDOW_CHUNKS = 8;

  private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_BACKOFF_SHIFT = 2;

  enum Failure {
    REFUSED,
    STALLED,
    UNREACHABLE
  }

  /** Learns that the source did not supply the content, whose stored chunks remain valid. */
  @FunctionalInterface
  interface FailureHandler {
    void onFailure(Failure failure, String reason);
  }

  private final long id;
  private final Content content;
  private final Peer source;
  private final long stallTimeoutNanos;
  private final FailureHandler failureHandler;

  /** The source's own key for the content. Until it is known, the window is one chunk. */
  private @Nullable ContentKey resolvedKey;

  private int requestedEnd;
  private int retryCount;
  private boolean answered;
  private long progressNanos;
  private long retryNanos;

  Download(
      long id,
      Content content,
      Peer source,
      long stallTimeoutNanos,
      FailureHandler failureHandler,
      long nowNanos) {
    this.id = id;
    this.content = content;
    this.source = source;
    this.stallTimeoutNanos = stallTimeoutNanos;
    this.failureHandler = failureHandler;
    restartTimeouts(nowNanos);
  }

  long getId() {
    return id;
  }

  Content getContent() {
    return content;
  }

  Peer getSource() {
    return source;
  }

  /**
   * A repeated first request can resolve to a second snapshot, whose chunks must not be mixed in.
   */
  boolean expectsChunk(ContentKey key, int chunkIndex) {
    return (resolvedKey == null || resolvedKey.equals(key))
        && chunkIndex >= 0
        && chunkIndex < Math.min(requestedEnd, content.getChunkCount())
        && !content.isReceived(chunkIndex);
  }

  void recordProgress(ContentKey key, long nowNanos) {
    resolvedKey = key;
    answered = true;
    restartTimeouts(nowNanos);
  }

  /** The source has no chunk yet, but is preparing the content. */
  void recordAnswer(long nowNanos) {
    answered = true;
    progressNanos = nowNanos;
  }

  boolean isAnswered() {
    return answered;
  }

  boolean isStalled(long nowNanos) {
    return nowNanos - progressNanos >= stallTimeoutNanos;
  }

  void requestNewChunks(Channel<ChunkTransfer.Control> channel) {
    int start = Math.max(requestedEnd, content.getStoredPrefix());
    int windowEnd = content.getStoredPrefix() + (resolvedKey == null ? 1 : WINDOW_CHUNKS);
    requestedEnd = Math.max(requestedEnd, windowEnd);
    requestMissingChunks(channel, start, WINDOW_CHUNKS);
  }

  /** The first retry is for one chunk, so that a slow link is not flooded with duplicates. */
  void repeatRequestsIfDue(Channel<ChunkTransfer.Control> channel, long nowNanos) {
    if (nowNanos >= retryNanos) {
      requestMissingChunks(channel, content.getStoredPrefix(), retryCount == 0 ? 1 : WINDOW_CHUNKS);
      retryNanos = nowNanos + (MIN_RETRY_NANOS << Math.min(retryCount++, MAX_BACKOFF_SHIFT));
    }
  }

  void reportFailure(Failure failure, String reason) {
    failureHandler.onFailure(failure, reason);
  }

  private void requestMissingChunks(
      Channel<ChunkTransfer.Control> channel, int start, int maxCount) {
    List<Integer> chunkIndices =
        IntStream.range(start, Math.min(requestedEnd, content.getChunkCount()))
            .filter(chunkIndex -> !content.isReceived(chunkIndex))
            .limit(maxCount)
            .boxed()
            .toList();
    if (!chunkIndices.isEmpty()) {
      ContentKey key = resolvedKey != null ? resolvedKey : content.getKey();
      channel.send(source, new ChunkTransfer.Request(id, key, chunkIndices));
    }
  }

  private void restartTimeouts(long nowNanos) {
    progressNanos = nowNanos;
    retryNanos = nowNanos + MIN_RETRY_NANOS;
    retryCount = 0;
  }
}
