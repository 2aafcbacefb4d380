package org.baton.simulator.platform;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/**
 * Counts the buffers that have not been released. It overwrites a released buffer, so a later read
 * through a {@code ByteBuffer} view breaks payload integrity instead of passing unnoticed.
 */
final class TrackingAllocator extends AbstractByteBufAllocator {
  private static final byte RELEASED_BYTE = (byte) 0xDD;

  private int liveBufferCount;
  private long liveBytes;

  int getLiveBufferCount() {
    return liveBufferCount;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Counts the buffer like any other, but never overwrites {@code sharedBytes}. */
  ByteBuf wrapShared(byte[] sharedBytes) {
    countBuffers(1, sharedBytes.length);
    return new UnpooledHeapByteBuf(this, sharedBytes, sharedBytes.length) {
      @Override
      protected void deallocate() {
        countBuffers(-1, sharedBytes.length);
        super.deallocate();
      }
    };
  }

  private void countBuffers(int change, int byteCount) {
    liveBufferCount += change;
    liveBytes += (long) change * byteCount;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    countBuffers(1, initialCapacity);
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected void deallocate() {
        countBuffers(-1, initialCapacity);
        super.deallocate();
      }

      @Override
      protected void freeArray(byte[] array) {
        Arrays.fill(array, RELEASED_BYTE);
      }
    };
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }
}
