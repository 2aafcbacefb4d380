package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Chooses where a connection reads. A large plaintext frame goes from the socket straight into its
 * own buffer. Small frames arrive many to a system call in a shared buffer that stays in the CPU
 * cache, and are copied from there. Measurements: journal/decisions/transport-buffers.md.
 */
final class ReadBufferSelector extends DefaultMaxMessagesRecvByteBufAllocator {
  enum Mode {
    /** For Netty's TLS handler, which keeps a buffer that ends in an incomplete record. */
    NEW_BUFFERS,
    CIPHERTEXT,
    PLAINTEXT
  }

  private static final int NEW_BUFFER_BYTES = 32 << 10;

  /** From this size on, a system call per frame costs less than a copy. */
  private static final int LARGE_FRAME_BYTES = 32 << 10;

  /** After a large frame another is likely, so only its first bytes are read to be copied. */
  private static final int FIRST_READ_BYTES = 2 << 10;

  /** A connection yields after this much, so that a bulk stream cannot delay control frames. */
  private static final int MAX_BYTES_PER_POLL = 256 << 10;

  private static final int MAX_READS_PER_POLL = 16;

  private final FrameDecoder decoder;
  private final ByteBuf sharedBuffer;
  private Mode mode = Mode.NEW_BUFFERS;

  ReadBufferSelector(FrameDecoder decoder, ByteBuf sharedBuffer) {
    super(MAX_READS_PER_POLL);
    this.decoder = decoder;
    this.sharedBuffer = sharedBuffer;
  }

  void setMode(Mode value) {
    mode = value;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return switch (mode) {
          case NEW_BUFFERS -> allocator.directBuffer(NEW_BUFFER_BYTES);
          case CIPHERTEXT -> sharedBuffer.clear().retain();
          case PLAINTEXT -> selectBuffer().retain();
        };
      }

      @Override
      public int guess() {
        return sharedBuffer.capacity();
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
    int start = sharedBuffer.capacity() - FIRST_READ_BYTES;
    return partialFrame != null ? partialFrame : sharedBuffer.setIndex(start, start);
  }
}
