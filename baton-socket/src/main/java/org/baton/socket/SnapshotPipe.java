package org.baton.socket;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.baton.api.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Passes a client's snapshot to the member in bounded memory. {@link #writeTo} returns normally
 * only if it has written the whole snapshot. Thread-safe.
 */
final class SnapshotPipe implements Snapshot {
  private static final int MAX_QUEUED_CHUNKS = 4;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  /** A member that no longer needs a snapshot drops it without calling {@link #writeTo}. */
  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(5);

  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
  private boolean complete;
  private @Nullable String failure;

  /** Waits while the pipe is full. Discards {@code chunk} if the snapshot has failed. */
  synchronized void addChunk(byte[] chunk) {
    waitUntil(() -> chunks.size() < MAX_QUEUED_CHUNKS, MEMBER_TIMEOUT, "the member read");
    if (failure == null) {
      chunks.add(chunk);
      notifyAll();
    }
  }

  synchronized void markComplete() {
    complete = true;
    notifyAll();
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
    waitUntil(() -> complete || !chunks.isEmpty(), CLIENT_TIMEOUT, "the client sent");
    if (failure != null) {
      throw new IOException(failure);
    }
    notifyAll();
    return chunks.poll();
  }

  /** Returns when {@code condition} holds or the snapshot has failed. */
  private void waitUntil(BooleanSupplier condition, Duration timeout, String stalledAction) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (failure == null && !condition.getAsBoolean()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          markFailed(stalledAction + " no snapshot chunk for " + timeout.toSeconds() + " s");
        }
        NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      markFailed("the snapshot was interrupted");
    }
  }
}
