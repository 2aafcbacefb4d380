package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.baton.transport.Counters.Counter;
import org.baton.transport.TransportSettings.QueueLimits;
import org.jspecify.annotations.Nullable;

/** The bounded queue of frames to one peer at one priority. */
final class FrameQueue {
  /** What a queued frame costs in memory, however short it is. */
  private static final int MIN_CHARGED_BYTES = 64;

  private static final ByteBuffer NO_BODY = ByteBuffer.allocateDirect(0);

  private final ArrayDeque<Frame> frames = new ArrayDeque<>(2);
  private final Budget budget;
  private final Counters counters;
  private long queuedBytes;

  /** The limits that all queues of one priority share. */
  static final class Budget {
    private final QueueLimits limits;
    private long usedBytes;

    Budget(QueueLimits limits) {
      this.limits = limits;
    }

    /** The last quarter is for short queues, so that stalled peers do not starve the others. */
    private boolean hasRoom(long queuedBytes, int frameBytes) {
      boolean isShort = queuedBytes <= limits.peerBytes() / 64;
      long totalLimit = isShort ? limits.totalBytes() : limits.totalBytes() / 4 * 3;
      return queuedBytes + frameBytes <= limits.peerBytes() && usedBytes + frameBytes <= totalLimit;
    }
  }

  /** {@code owner} keeps the memory of {@code body} allocated. */
  private record Frame(
      byte[] header, ByteBuffer body, @Nullable ByteBuf owner, int byteCount, long queuedNanos) {
    void release() {
      if (owner != null) {
        owner.release();
      }
    }
  }

  FrameQueue(Budget budget, Counters counters) {
    this.budget = budget;
    this.counters = counters;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** Appends a frame, or drops and counts it if it would exceed a limit. */
  void addFrame(byte[] header, @Nullable ByteBuf body) {
    ByteBuffer view = body == null ? NO_BODY : body.nioBuffer();
    int byteCount = FrameDecoder.PREFIX_BYTES + header.length + view.remaining();
    if (budget.hasRoom(queuedBytes, byteCount)) {
      ByteBuf owner = body == null ? null : body.retain();
      frames.addLast(new Frame(header, view, owner, byteCount, System.nanoTime()));
      addQueuedBytes(Math.max(byteCount, MIN_CHARGED_BYTES));
    } else {
      counters.add(Counter.FRAMES_DROPPED, 1);
    }
  }

  /** Writes frames until the socket of {@code channel} is full, and returns their byte count. */
  long drainTo(FrameEncoder encoder, Channel channel) throws IOException {
    long byteCount = 0;
    while (!frames.isEmpty() && channel.isWritable()) {
      Frame frame = removeFrame(Counter.FRAMES_SENT);
      counters.add(Counter.BYTES_SENT, frame.byteCount());
      byteCount += frame.byteCount();
      try {
        encoder.writeFrame(frame.header(), frame.body());
      } finally {
        frame.release();
      }
    }
    encoder.flushBatch();
    return byteCount;
  }

  void discardAll() {
    discardOlderThan(-1);
  }

  void discardOlderThan(long maxAgeNanos) {
    long nowNanos = System.nanoTime();
    while (!frames.isEmpty() && nowNanos - frames.getFirst().queuedNanos() > maxAgeNanos) {
      removeFrame(Counter.FRAMES_DISCARDED).release();
    }
  }

  private Frame removeFrame(Counter frameCounter) {
    Frame frame = frames.removeFirst();
    counters.add(frameCounter, 1);
    addQueuedBytes(-Math.max(frame.byteCount(), MIN_CHARGED_BYTES));
    return frame;
  }

  private void addQueuedBytes(long amount) {
    queuedBytes += amount;
    budget.usedBytes += amount;
    counters.add(Counter.QUEUED_BYTES, amount);
  }
}
