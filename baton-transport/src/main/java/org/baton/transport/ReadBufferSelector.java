package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Chooses where a plaintext connection reads. A large frame goes from the socket straight into its
 * own buffer. Small frames arrive many to a system call in a shared buffer that stays in the CPU
 * cache, and are copied from there. Measurements: journal/transport-buffers.md.
 */
final class ReadBufferSelector extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int SHARED_BUFFER_BYTES = 128 << 10;

  /** From this size on, a system call per frame costs less than a copy. */
  private static final int LARGE_FRAME_BYTES = 32 << 10;

  /** After a large frame another is likely, so only its first bytes are read to be copied. */
  private static final int FIRST_READ_BYTES = 2 << 10;

  /** A connection yields after this much, so that a bulk stream cannot delay control frames. */
  private static final int MAX_BYTES_PER_POLL = 256 << 10;

  private static final int MAX_READS_PER_POLL = 16;

  private final FrameDecoder decoder;
  private final ByteBuf sharedBuffer;

  ReadBufferSelector(FrameDecoder decoder, ByteBuf sharedBuffer) {
    super(MAX_READS_PER_POLL);
    this.decoder = decoder;
    this.sharedBuffer = sharedBuffer;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return selectBuffer().retain();
      }

      @Override
      public int guess() {
        return SHARED_BUFFER_BYTES;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
        return totalBytesRead() < MAX_BYTES_PER_POLL && super.continueReading(hasMoreData);
      }
    };
  }

  private ByteBuf selectBuffer() {
    if (decoder.getFrameLength() < LARGE_FRAME_BYTES) {
      return sharedBuffer.clear();
    }
    ByteBuf partialFrame = decoder.getPartialFrame();
    int start = SHARED_BUFFER_BYTES - FIRST_READ_BYTES;
    return partialFrame != null ? partialFrame : sharedBuffer.setIndex(start, start);
  }
}
