package org.baton.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps released fixed-size buffers on free lists, in front of another allocator. Thread-safe.
 *
 * <p>A checkpoint releases many blocks at once. Netty's pool returns their chunks to the operating
 * system, so the next blocks would pay a page fault for every 4 KiB
 * (journal/decisions/transport-buffers.md).
 */
final class RecyclingAllocator extends AbstractByteBufAllocator implements AutoCloseable {
  private static final int MIN_CLASS_BYTES = 256;
  private static final int MAX_CLASS_BYTES = 1 << 20;

  /** Each doubling of the capacity has four size classes, as in Netty's pool. */
  private static final int CLASS_BITS = 2;

  private final ByteBufAllocator source;
  private final FreeList[] freeLists = new FreeList[getSizeClass(MAX_CLASS_BYTES) + 1];

  private record Memory(ByteBuf owner, ByteBuffer view) {}

  RecyclingAllocator(ByteBufAllocator source) {
    super(true);
    this.source = source;
    Arrays.setAll(freeLists, _ -> new FreeList());
  }

  @Override
  protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
    if (capacity != maxCapacity || capacity > MAX_CLASS_BYTES) {
      return source.directBuffer(capacity, maxCapacity);
    }
    int sizeClass = getSizeClass(capacity);
    FreeList freeList = freeLists[sizeClass];
    Memory memory = freeList.pollMemory();
    if (memory == null) {
      int classBytes = getClassBytes(sizeClass);
      ByteBuf owner = source.directBuffer(classBytes, classBytes);
      memory = new Memory(owner, owner.nioBuffer(0, classBytes));
    }
    return new RecycledBuffer(memory, capacity, freeList);
  }

  @Override
  protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
    return source.heapBuffer(capacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  /** Returns the memory that has stayed free since the previous call to the source. */
  void releaseIdleMemory() {
    for (FreeList freeList : freeLists) {
      freeList.releaseIdleMemory();
    }
  }

  /** Buffers that are still in use stay valid, and return to the source when they are released. */
  @Override
  public void close() {
    for (FreeList freeList : freeLists) {
      freeList.close();
    }
  }

  /** A size class is the exponent and the leading bits of {@code capacity - 1}. */
  private static int getSizeClass(int capacity) {
    int lastIndex = Math.max(capacity, MIN_CLASS_BYTES) - 1;
    int shift = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(lastIndex) - CLASS_BITS;
    return (shift << CLASS_BITS) + (lastIndex >> shift);
  }

  private static int getClassBytes(int sizeClass) {
    int shift = (sizeClass >> CLASS_BITS) - 1;
    return (sizeClass - (shift << CLASS_BITS) + 1) << shift;
  }

  /** Last in, first out, so that a short-lived buffer is reused while it is in the CPU cache. */
  private static final class FreeList {
    private final ArrayDeque<Memory> entries = new ArrayDeque<>();
    private int idleCount;
    private boolean closed;

    synchronized @Nullable Memory pollMemory() {
      Memory memory = entries.pollLast();
      idleCount = Math.min(idleCount, entries.size());
      return memory;
    }

    synchronized void addMemory(Memory memory) {
      if (closed) {
        memory.owner().release();
      } else {
        entries.addLast(memory);
      }
    }

    synchronized void releaseIdleMemory() {
      for (int count = 0; count < idleCount; count++) {
        entries.removeFirst().owner().release();
      }
      idleCount = entries.size();
    }

    synchronized void close() {
      closed = true;
      idleCount = entries.size();
      releaseIdleMemory();
    }
  }

  private final class RecycledBuffer extends UnpooledDirectByteBuf {
    private final Memory memory;
    private final FreeList freeList;

    RecycledBuffer(Memory memory, int capacity, FreeList freeList) {
      super(RecyclingAllocator.this, memory.view().limit(capacity), capacity);
      this.memory = memory;
      this.freeList = freeList;
      clear();
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      freeList.addMemory(memory);
    }
  }
}
