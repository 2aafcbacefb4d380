package org.baton.socket;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.baton.api.Snapshot;
import org.baton.core.member.transfer.SnapshotDelay;
import org.jspecify.annotations.Nullable;

/**
 * Passes a client's snapshot to the member in bounded memory. {@link #writeTo} returns normally
 * only if it has written the whole snapshot. Thread-safe.
 */
final class SnapshotPipe implements Snapshot {
  private static final int CAPACITY_BYTES = 1 << 20;

  /** More than a socket buffers, also of empty chunks. */
  private static final int ENLARGED_CAPACITY_BYTES = 16 << 20;

  private static final int CHUNK_OVERHEAD_BYTES = 32;

  /** A client that has not reached the request by then may hang, which must not be excused. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CAPTURE_TIMEOUT = Duration.ofNanos(SnapshotDelay.MAX_NANOS);
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  /** A member that no longer needs a snapshot drops it without calling {@link #writeTo}. */
  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(5);

  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
  private long chunkNanos = System.nanoTime() - MEMBER_TIMEOUT.toNanos();
  private int capacityBytes = CAPACITY_BYTES;
  private int queuedBytes;
  private boolean started;
  private boolean captured;
  private boolean complete;
  private @Nullable String failure;

  /** Waits while the pipe is full. Discards {@code chunk} if the snapshot has failed. */
  synchronized void addChunk(byte[] chunk) {
    markCaptured();
    chunkNanos = System.nanoTime();
    waitOrFail(() -> queuedBytes < capacityBytes, MEMBER_TIMEOUT, "the member read");
    if (failure == null) {
      chunks.add(chunk);
      queuedBytes += CHUNK_OVERHEAD_BYTES + chunk.length;
      notifyAll();
    }
  }

  /** Tells whether chunks are flowing. Their speed is the member's, and the client waits for it. */
  synchronized boolean isReceivingChunks() {
    return failure == null && System.nanoTime() - chunkNanos < MEMBER_TIMEOUT.toNanos();
  }

  synchronized void enlargeCapacity() {
    capacityBytes = ENLARGED_CAPACITY_BYTES;
    notifyAll();
  }

  /** Waits while the client captures its state. After a timeout, the snapshot can still succeed. */
  synchronized void awaitCapture() {
    if (waitUntil(() -> started, START_TIMEOUT)) {
      var _ = waitUntil(() -> captured, CAPTURE_TIMEOUT);
    }
  }

  synchronized void markStarted() {
    started = true;
    notifyAll();
  }

  synchronized void markCaptured() {
    captured = true;
    markStarted();
  }

  synchronized void markComplete() {
    complete = true;
    markCaptured();
  }

  synchronized void markFailed(String cause) {
    if (failure == null) {
      failure = cause;
      chunks.clear();
      notifyAll();
    }
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    try {
      for (byte[] chunk = takeChunk(); chunk != null; chunk = takeChunk()) {
        output.write(chunk);
      }
    } finally {
      markFailed("the member has stopped reading the snapshot");
    }
  }

  /** Returns null after the last chunk. */
  private synchronized byte @Nullable [] takeChunk() throws IOException {
    waitOrFail(() -> complete || !chunks.isEmpty(), CLIENT_TIMEOUT, "the client sent");
    if (failure != null) {
      throw new IOException(failure);
    }
    notifyAll();
    byte[] chunk = chunks.poll();
    queuedBytes -= chunk == null ? 0 : CHUNK_OVERHEAD_BYTES + chunk.length;
    return chunk;
  }

  /** Returns when {@code condition} holds or the snapshot has failed. */
  private void waitOrFail(BooleanSupplier condition, Duration timeout, String stalledAction) {
    if (!waitUntil(condition, timeout)) {
      markFailed(stalledAction + " no snapshot chunk for " + timeout.toSeconds() + " s");
    }
  }

  /** Returns false after {@code timeout}, or if the snapshot has failed. */
  private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (failure == null && !condition.getAsBoolean()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          return false;
        }
        NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      markFailed("the snapshot was interrupted");
    }
    return failure == null;
  }
}
