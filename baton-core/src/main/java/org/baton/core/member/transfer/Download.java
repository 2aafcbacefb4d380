package org.baton.core.member.transfer;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.Channel;
import org.jspecify.annotations.Nullable;

/** The receiver's window over one content from one source. */
final class Download {
  static final int MAX_WINDOW_CHUNKS = 8;

  private static final long PROBE_DELAY_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /**
   * The limits of one download.
   *
   * @param silenceTimeoutNanos applies instead while the source answers no probe
   * @param window bounds the chunks that are in flight or on their way to the disk
   */
  record Limits(long stallTimeoutNanos, long silenceTimeoutNanos, ChunkWindow window) {
    Limits(long stallTimeoutNanos) {
      this(stallTimeoutNanos, stallTimeoutNanos, ChunkWindow.createFixed(MAX_WINDOW_CHUNKS));
    }
  }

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
  private final Limits limits;
  private final Backoff backoff = new Backoff(TimingConfig.DEFAULT.getGracePeriodNanos());
  private final FailureHandler failureHandler;

  /** The first request of each chunk in the window, by its index modulo the length. */
  private final long[] requestTimesNanos = new long[MAX_WINDOW_CHUNKS];

  /** The source's own key for the content. Until it is known, only a file has its window. */
  private @Nullable ContentKey resolvedKey;

  private Consumer<ChunkTransfer.Preparing> waitListener = _ -> {};
  private int requestedEnd;
  private int requestCount;
  private boolean answered;
  private boolean reachable;
  private long progressNanos;
  private long probeNanos;

  Download(
      long id,
      Content content,
      Peer source,
      Limits limits,
      FailureHandler failureHandler,
      long nowNanos) {
    this.id = id;
    this.content = content;
    this.source = source;
    this.limits = limits;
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

  void recordChunk(ContentKey key, int chunkIndex, boolean isLast, long nowNanos) {
    if (!isLast) {
      limits.window().recordChunk(requestTimesNanos[chunkIndex % MAX_WINDOW_CHUNKS], nowNanos);
    }
    resolvedKey = key;
    answered = true;
    restartTimeouts(nowNanos);
  }

  /** {@code listener} learns of each request to wait that precedes the first chunk. */
  void setWaitListener(Consumer<ChunkTransfer.Preparing> listener) {
    waitListener = listener;
  }

  /** The source is preparing the content, or has queued this download. */
  void recordAnswer(ChunkTransfer.Preparing answer, long nowNanos) {
    answered = true;
    progressNanos = nowNanos;
    if (resolvedKey == null) {
      waitListener.accept(answer);
    }
  }

  boolean isAnswered() {
    return answered;
  }

  void markReachable() {
    reachable = true;
  }

  /** Tells whether the source has answered a probe since its last chunk. */
  boolean isReachable() {
    return reachable;
  }

  boolean isStalled(long nowNanos) {
    return nowNanos - progressNanos
        >= (reachable ? limits.stallTimeoutNanos() : limits.silenceTimeoutNanos());
  }

  void requestNewChunks(Channel<ChunkTransfer.Control> channel, long nowNanos) {
    int start = Math.max(requestedEnd, content.getStoredPrefix());
    boolean hasWindow = resolvedKey != null || content.getKey() instanceof ContentKey.File;
    int windowEnd = content.getStoredPrefix() + (hasWindow ? limits.window().getChunkCount() : 1);
    requestedEnd = Math.max(requestedEnd, windowEnd);
    for (int chunkIndex = start; chunkIndex < requestedEnd; chunkIndex++) {
      requestTimesNanos[chunkIndex % MAX_WINDOW_CHUNKS] = nowNanos;
    }
    requestMissingChunks(channel, start);
  }

  void sendProbeIfDue(Channel<ChunkTransfer.Control> channel, long nowNanos) {
    if (nowNanos >= probeNanos) {
      channel.send(source, new ChunkTransfer.Probe(id, requestCount));
      probeNanos = nowNanos + backoff.recordAttempt(PROBE_DELAY_NANOS);
    }
  }

  /** An answered probe says nothing about the chunks that were requested after it. */
  void repeatLostRequests(Channel<ChunkTransfer.Control> channel, ChunkTransfer.Probe probe) {
    if (probe.requestCount() == requestCount) {
      requestMissingChunks(channel, content.getStoredPrefix());
    }
  }

  void reportFailure(Failure failure, String reason) {
    failureHandler.onFailure(failure, reason);
  }

  private void requestMissingChunks(Channel<ChunkTransfer.Control> channel, int start) {
    List<Integer> chunkIndices =
        IntStream.range(start, Math.min(requestedEnd, content.getChunkCount()))
            .filter(chunkIndex -> !content.isReceived(chunkIndex))
            .boxed()
            .toList();
    if (!chunkIndices.isEmpty()) {
      ContentKey key = resolvedKey != null ? resolvedKey : content.getKey();
      requestCount++;
      channel.send(source, new ChunkTransfer.Request(id, key, chunkIndices, true));
    }
  }

  private void restartTimeouts(long nowNanos) {
    progressNanos = nowNanos;
    probeNanos = nowNanos + PROBE_DELAY_NANOS;
    backoff.reset();
    reachable = false;
  }
}
