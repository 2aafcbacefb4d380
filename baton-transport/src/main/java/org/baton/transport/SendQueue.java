package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.baton.transport.Counters.Counter;
import org.baton.transport.TransportSettings.QueueLimits;
import org.jspecify.annotations.Nullable;

/** The bounded queue of frames to one peer at one priority. */
final class SendQueue {
  /** A smaller body is copied next to its header, which is cheaper than a buffer of its own. */
  private static final int MIN_SHARED_BODY_BYTES = 1 << 10;

  private static final int MAX_SEGMENT_BYTES = 16 << 10;

  private final ArrayDeque<Segment> segments = new ArrayDeque<>(2);
  private final Budget budget;
  private final ByteBufAllocator allocator;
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

  /** Whole frames: copied bytes, then at most one shared body, which ends the last frame. */
  private static final class Segment {
    final ByteBuf copiedBytes;
    @Nullable ByteBuf sharedBody;
    int frameCount;
    int byteCount;

    Segment(ByteBuf copiedBytes) {
      this.copiedBytes = copiedBytes;
    }
  }

  SendQueue(Budget budget, ByteBufAllocator allocator, Counters counters) {
    this.budget = budget;
    this.allocator = allocator;
    this.counters = counters;
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Appends a frame, or drops and counts it if it would exceed a limit. */
  void addFrame(byte[] header, ByteBuf body) {
    int bodyLength = body.readableBytes();
    int frameBytes = FrameDecoder.PREFIX_BYTES + header.length + bodyLength;
    if (!budget.hasRoom(queuedBytes, frameBytes)) {
      counters.add(Counter.FRAMES_DROPPED, 1);
      return;
    }
    boolean shareBody = bodyLength >= MIN_SHARED_BODY_BYTES;
    Segment segment = reserveSegment(shareBody ? frameBytes - bodyLength : frameBytes);
    ByteBuf sharedBody = shareBody ? body.retainedSlice() : null;
    segment.copiedBytes.writeInt(header.length + bodyLength).writeBytes(header);
    if (sharedBody == null && bodyLength > 0) {
      segment.copiedBytes.writeBytes(body, body.readerIndex(), bodyLength);
    }
    segment.sharedBody = sharedBody;
    segment.frameCount++;
    segment.byteCount += frameBytes;
    addQueuedBytes(frameBytes);
  }

  private Segment reserveSegment(int byteCount) {
    Segment last = segments.peekLast();
    if (last != null
        && last.sharedBody == null
        && last.byteCount + byteCount <= MAX_SEGMENT_BYTES) {
      last.copiedBytes.ensureWritable(byteCount);
      return last;
    }
    Segment segment = new Segment(allocator.directBuffer(byteCount));
    segments.addLast(segment);
    return segment;
  }

  /** Writes frames until the socket's buffer is full, with one flush per water mark. */
  void drainTo(Channel channel) {
    while (!segments.isEmpty() && channel.isActive() && channel.isWritable()) {
      do {
        Segment segment = removeSegment(Counter.FRAMES_SENT);
        counters.add(Counter.BYTES_SENT, segment.byteCount);
        channel.write(segment.copiedBytes, channel.voidPromise());
        if (segment.sharedBody != null) {
          channel.write(segment.sharedBody, channel.voidPromise());
        }
      } while (!segments.isEmpty() && channel.isWritable());
      channel.flush();
    }
  }

  void discardAll() {
    while (!segments.isEmpty()) {
      Segment segment = removeSegment(Counter.FRAMES_DISCARDED);
      segment.copiedBytes.release();
      if (segment.sharedBody != null) {
        segment.sharedBody.release();
      }
    }
  }

  private Segment removeSegment(Counter frameCounter) {
    Segment segment = segments.removeFirst();
    counters.add(frameCounter, segment.frameCount);
    addQueuedBytes(-segment.byteCount);
    return segment;
  }

  private void addQueuedBytes(long amount) {
    queuedBytes += amount;
    budget.usedBytes += amount;
    counters.add(Counter.QUEUED_BYTES, amount);
  }
}
