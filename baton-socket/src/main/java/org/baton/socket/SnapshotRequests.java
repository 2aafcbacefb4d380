package org.baton.socket;

import java.net.ProtocolException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The snapshots that a client has been asked to take or restore, and has not finished. Thread-safe.
 */
final class SnapshotRequests {
  private static final int MAX_PENDING_REQUESTS = 256;
  private static final String DISCONNECTED = "the client has disconnected";

  private final FrameWriter output;
  private final NavigableMap<Long, SnapshotPipe> pipes = new TreeMap<>();
  private long lastRequestId;
  private boolean closed;
  private CompletableFuture<Boolean> restored = CompletableFuture.completedFuture(true);

  SnapshotRequests(FrameWriter output) {
    this.output = output;
  }

  /** Requests the client's state after the events that are queued so far. */
  SnapshotPipe requestSnapshot() {
    var pipe = new SnapshotPipe();
    output.addEvent(new FrameBuilder(FrameType.SNAPSHOT_REQUEST).putLong(addPipe(pipe)));
    return pipe;
  }

  synchronized boolean isClientBusy() {
    return pipes.values().stream().anyMatch(SnapshotPipe::isReceivingChunks);
  }

  /** Returns a future that the client's {@link FrameType#RESTORED} completes. */
  synchronized CompletableFuture<?> expectRestored() {
    restored = new CompletableFuture<>();
    return restored;
  }

  synchronized void onRestored(Frame frame) throws ProtocolException {
    frame.requireEnd();
    if (!restored.complete(true)) {
      throw new ProtocolException("RESTORED answers no RESTORE_END");
    }
  }

  /** The frame may follow the end of its snapshot. */
  synchronized void onProgress(Frame frame, Consumer<SnapshotPipe> update)
      throws ProtocolException {
    long requestId = frame.getLong();
    frame.requireEnd();
    boolean hasEnded = requestId > 0 && requestId <= lastRequestId && !pipes.containsKey(requestId);
    if (!hasEnded) {
      update.accept(getPipe(requestId));
    }
  }

  synchronized void enlargePipes() {
    pipes.values().forEach(SnapshotPipe::enlargeCapacity);
  }

  void onChunk(Frame frame) throws ProtocolException {
    SnapshotPipe pipe = getPipe(frame.getLong());
    byte[] chunk = new byte[frame.body().remaining()];
    frame.body().get(chunk);
    pipe.addChunk(chunk);
  }

  synchronized void onEnd(Frame frame) throws ProtocolException {
    long requestId = frame.getLong();
    frame.requireEnd();
    SnapshotPipe pipe = getPipe(requestId);
    pipe.markComplete();
    pipes.remove(requestId);
  }

  synchronized void onFailed(Frame frame) throws ProtocolException {
    long requestId = frame.getLong();
    String detail = frame.getString();
    frame.requireEnd();
    getPipe(requestId).markFailed("the client's snapshot failed: %.1000s".formatted(detail));
    pipes.remove(requestId);
  }

  /** Fails the pending requests and all later ones. Their remaining chunks are discarded. */
  synchronized void close() {
    closed = true;
    pipes.values().forEach(pipe -> pipe.markFailed(DISCONNECTED));
  }

  private synchronized long addPipe(SnapshotPipe pipe) {
    if (closed) {
      throw new IllegalStateException(DISCONNECTED);
    }
    if (pipes.size() == MAX_PENDING_REQUESTS) {
      throw new IllegalStateException(
          "the client has not answered " + MAX_PENDING_REQUESTS + " snapshot requests");
    }
    pipes.put(++lastRequestId, pipe);
    return lastRequestId;
  }

  private synchronized SnapshotPipe getPipe(long requestId) throws ProtocolException {
    SnapshotPipe pipe = pipes.get(requestId);
    if (pipe == null) {
      throw new ProtocolException("snapshot request " + requestId + " is not pending");
    }
    return pipe;
  }
}
