package org.baton.runtime.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;
import org.baton.core.memory.NodeRegion;
import org.jspecify.annotations.Nullable;

/**
 * This member's node thread, and its access to the node threads and delivery threads of the others.
 *
 * <p>Each node thread has its own futex. The delivery threads of 32 slots share one, with one bit
 * of its mask each, so one call wakes one thread or many. Each slot also has a robust futex with
 * its thread's id, which the kernel clears when the thread dies. That takes a millisecond, whereas
 * a file lock is released only after the heap is unmapped.
 */
final class FutexThreads {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int DELIVERY_FUTEXES_OFFSET = NodeRegion.MAX_SLOT_COUNT * CACHE_LINE_BYTES;
  private static final int THREAD_IDS_OFFSET =
      DELIVERY_FUTEXES_OFFSET + NodeRegion.MAX_SLOT_COUNT / Integer.SIZE * CACHE_LINE_BYTES;
  static final int BYTES = THREAD_IDS_OFFSET + NodeRegion.MAX_SLOT_COUNT * Integer.BYTES;

  private static final int FUTEX_TID_MASK = 0x3FFF_FFFF;
  private static final long NANOS_PER_SECOND = SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NANOS = DAYS.toNanos(1);
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final ByteBuffer memory;
  private final long address;
  private final DeliveryThread deliveryThread;
  private volatile boolean stopped;
  private volatile DeliveryThread.@Nullable Source deliverySource;

  FutexThreads(MemorySegment segment, DeliveryThread deliveryThread) {
    this.deliveryThread = deliveryThread;
    memory = segment.asByteBuffer();
    address = segment.address();
  }

  /** Returns once the others see the thread as alive. */
  void start(int slotIndex, ThreadFactory factory, LongSupplier task) throws IOException {
    CompletableFuture<Boolean> isRegistered = new CompletableFuture<>();
    factory.newThread(() -> runThread(slotIndex, task, isRegistered)).start();
    if (!isRegistered.join()) {
      throw new IOException("the kernel refused set_robust_list");
    }
  }

  void stop(int slotIndex) {
    stopped = true;
    deliveryThread.removeSource(deliverySource);
    INTS.setVolatile(memory, getThreadIdOffset(slotIndex), 0);
    wake(slotIndex);
  }

  boolean isAlive(int slotIndex) {
    return ((int) INTS.getVolatile(memory, getThreadIdOffset(slotIndex)) & FUTEX_TID_MASK) != 0;
  }

  boolean isWaiting(int slotIndex) {
    return Linux.hasFutexWaiter(address + getFutexOffset(slotIndex));
  }

  void wake(int slotIndex) {
    wakeFutex(getFutexOffset(slotIndex), ~0);
  }

  void setDeliveryTask(int slotIndex, Runnable task) {
    int offset = getDeliveryFutexOffset(slotIndex);
    var source =
        new DeliveryThread.Source() {
          @Override
          public int poll() {
            int wakeCount = (int) INTS.getVolatile(memory, offset);
            task.run();
            return wakeCount;
          }

          @Override
          public void await(int wakeCount) {
            Linux.waitOnFutex(address + offset, wakeCount, getMask(slotIndex), MemorySegment.NULL);
          }

          @Override
          public void wake() {
            wakeFutex(offset, getMask(slotIndex));
          }
        };
    deliverySource = source;
    deliveryThread.setSource(source);
  }

  void wakeOtherDeliveryThreads(int ownSlotIndex, int slotCount) {
    for (int first = 0; first < slotCount && slotCount > 1; first += Integer.SIZE) {
      int offset = getDeliveryFutexOffset(first);
      wakeFutex(
          offset, offset == getDeliveryFutexOffset(ownSlotIndex) ? ~getMask(ownSlotIndex) : ~0);
    }
  }

  private void wakeFutex(int offset, int mask) {
    int _ = (int) INTS.getAndAdd(memory, offset, 1);
    Linux.wakeFutex(address + offset, mask);
  }

  private void runThread(
      int slotIndex, LongSupplier task, CompletableFuture<Boolean> isRegistered) {
    int threadIdOffset = getThreadIdOffset(slotIndex);
    int threadId = Linux.getThreadId();
    Linux.requestShortTimeSlice();
    try (Arena arena = Arena.ofConfined()) {
      try {
        if (Linux.setRobustList(createRobustList(arena, address + threadIdOffset))) {
          INTS.setVolatile(memory, threadIdOffset, threadId);
          isRegistered.complete(true);
          MemorySegment deadline = arena.allocate(JAVA_LONG, 2);
          ByteBuffer deadlineFields = deadline.asByteBuffer().order(ByteOrder.nativeOrder());
          while (!stopped) {
            runTaskAndWait(slotIndex, task, deadline, deadlineFields);
          }
        }
      } finally {
        isRegistered.complete(false);
        INTS.compareAndSet(memory, threadIdOffset, threadId, 0);
        Linux.setRobustList(MemorySegment.NULL);
        Reference.reachabilityFence(memory);
      }
    }
  }

  private void runTaskAndWait(
      int slotIndex, LongSupplier task, MemorySegment deadline, ByteBuffer deadlineFields) {
    int wakeCount = (int) INTS.getVolatile(memory, getFutexOffset(slotIndex));
    long timeoutNanos = stopped ? 0 : task.getAsLong();
    if (timeoutNanos > 0) {
      long deadlineNanos = System.nanoTime() + Math.min(timeoutNanos, MAX_TIMEOUT_NANOS);
      deadlineFields
          .putLong(0, deadlineNanos / NANOS_PER_SECOND)
          .putLong(Long.BYTES, deadlineNanos % NANOS_PER_SECOND);
      Linux.waitOnFutex(address + getFutexOffset(slotIndex), wakeCount, ~0, deadline);
    }
  }

  /** Returns a robust_list_head, followed by the only entry of its circular list. */
  private static MemorySegment createRobustList(Arena arena, long futexAddress) {
    MemorySegment list = arena.allocate(Linux.ROBUST_LIST_HEAD_BYTES + Long.BYTES, Long.BYTES);
    long entryAddress = list.address() + Linux.ROBUST_LIST_HEAD_BYTES;
    list.asByteBuffer()
        .order(ByteOrder.nativeOrder())
        .putLong(entryAddress)
        .putLong(futexAddress - entryAddress)
        .putLong(Linux.ROBUST_LIST_HEAD_BYTES, list.address());
    return list;
  }

  private static int getFutexOffset(int slotIndex) {
    return slotIndex * CACHE_LINE_BYTES;
  }

  private static int getDeliveryFutexOffset(int slotIndex) {
    return DELIVERY_FUTEXES_OFFSET + slotIndex / Integer.SIZE * CACHE_LINE_BYTES;
  }

  private static int getMask(int slotIndex) {
    return 1 << (slotIndex % Integer.SIZE);
  }

  private static int getThreadIdOffset(int slotIndex) {
    return THREAD_IDS_OFFSET + slotIndex * Integer.BYTES;
  }
}
