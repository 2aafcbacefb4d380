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

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    liveBufferCount++;
    liveBytes += initialCapacity;
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected void deallocate() {
        liveBufferCount--;
        liveBytes -= initialCapacity;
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
