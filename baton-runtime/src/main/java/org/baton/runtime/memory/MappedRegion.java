package org.baton.runtime.memory;

import static java.nio.channels.FileChannel.MapMode.READ_ONLY;
import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static org.baton.runtime.memory.NodeFile.HUGE_PAGE_BYTES;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.core.memory.NodeRegion;
import org.baton.core.memory.SpoolStorage;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * A node's file, mapped completely: the futexes, the words, and the data area. Entries are read
 * through a second, read-only mapping, so a stray write to a payload crashes only its own process.
 */
final class MappedRegion implements NodeRegion {
  private static final Logger LOG = PlainTextLogger.getLogger(MappedRegion.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long MIN_LOG_BYTES = 64 << 20;
  private static final int MAX_COLLAPSE_FAILURES = 5;
  private static final long COLLAPSE_RETRY_NANOS = 10_000_000;
  private static final int WORDS_BYTES = WORD_COUNT * Long.BYTES;
  static final long DATA_OFFSET =
      Math.ceilDiv(FutexThreads.BYTES + WORDS_BYTES, 64 << 10) * (64L << 10);
  static final long DATA_BYTES = NodeRegion.getDataBytes(CHUNK_BYTES);
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final NodeFile file;
  private final long maxLogBytes;
  private final ThreadFactory threadFactory;
  private final FutexThreads threads;
  private final ByteBuffer words;
  private final Mapping readableData;
  private final Mapping writableData;

  private final AtomicBoolean isPrefaulted = new AtomicBoolean();

  private int ownSlotIndex;

  /** Takes ownership of {@code file}. */
  MappedRegion(
      NodeFile file, long maxLogBytes, ThreadFactory threadFactory, DeliveryThread deliveryThread)
      throws IOException {
    this.file = file;
    this.maxLogBytes = maxLogBytes;
    this.threadFactory = threadFactory;
    try {
      if (!file.allocateRange(0, DATA_OFFSET)) {
        throw new IOException("cannot allocate " + DATA_OFFSET + " bytes");
      }

      MemorySegment header = file.map(READ_WRITE, 0, DATA_OFFSET);
      threads = new FutexThreads(header.asSlice(0, FutexThreads.BYTES), deliveryThread);
      words = header.asSlice(FutexThreads.BYTES, WORDS_BYTES).asByteBuffer();
      writableData = new Mapping(file.map(READ_WRITE, DATA_OFFSET, DATA_BYTES));
      readableData = new Mapping(file.map(READ_ONLY, DATA_OFFSET, DATA_BYTES));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public int getChunkBytes() {
    return CHUNK_BYTES;
  }

  /** The library reads the limit of this process's control group, under either version. */
  @Override
  public long computeLogBytes() throws IOException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return Math.min(
        computeLogBytes(file.readFreeBytes(), system.getTotalMemorySize()), maxLogBytes);
  }

  /**
   * The log leaves most of the file system to the rings and to other nodes. Its pages count against
   * the memory limit of the process that allocates them, where a shortage kills a process.
   */
  static long computeLogBytes(long freeBytes, long memoryLimitBytes) throws IOException {
    if (freeBytes < 2 * MIN_LOG_BYTES || memoryLimitBytes < 8 * MIN_LOG_BYTES) {
      throw new IOException(
          ("a node's log needs %d MiB free in the shared memory directory and a memory limit of"
                  + " %d MiB, but they are %d and %d MiB")
              .formatted(
                  (2 * MIN_LOG_BYTES) >> 20,
                  (8 * MIN_LOG_BYTES) >> 20,
                  freeBytes >> 20,
                  memoryLimitBytes >> 20));
    }
    return Math.clamp(
        Math.min(freeBytes / 4, memoryLimitBytes / 8), MIN_LOG_BYTES, DEFAULT_LOG_BYTES);
  }

  @Override
  public long getHostNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWord(int index) {
    return (long) LONGS.getVolatile(words, index * Long.BYTES);
  }

  @Override
  public void setWord(int index, long value) {
    LONGS.setVolatile(words, index * Long.BYTES, value);
  }

  @Override
  public boolean compareAndSetWord(int index, long expected, long value) {
    return LONGS.compareAndSet(words, index * Long.BYTES, expected, value);
  }

  @Override
  public long readFreeBytes() {
    return file.readFreeBytes();
  }

  @Override
  public boolean allocate(long address, long byteCount) {
    return file.allocateRange(DATA_OFFSET + address, byteCount);
  }

  /**
   * Each member reads all of the log, and saves a tenth of that time with huge pages. See
   * journal/decisions/huge-pages.md.
   */
  @Override
  public void useHugePages(long address, long byteCount) {
    MemorySegment range = writableData.segment.asSlice(address, byteCount);
    Thread.ofPlatform().name("baton-huge-pages").daemon().start(() -> collapseRange(range));
  }

  /** Another member may be mapping or writing a page, so a few attempts may fail. */
  private void collapseRange(MemorySegment range) {
    long offset = Math.floorMod(-range.address(), HUGE_PAGE_BYTES);
    int failureCount = 0;
    while (offset + HUGE_PAGE_BYTES <= range.byteSize() && failureCount < MAX_COLLAPSE_FAILURES) {
      if (file.collapsePages(range.asSlice(offset, HUGE_PAGE_BYTES))) {
        offset += HUGE_PAGE_BYTES;
        failureCount = 0;
      } else {
        failureCount++;
        LockSupport.parkNanos(COLLAPSE_RETRY_NANOS);
      }
    }
  }

  /** A first write to a page costs three to six times as much as a later one. */
  @Override
  public void prefault(long address, long byteCount) {
    if (byteCount == 0 || isPrefaulted.getAndSet(true)) {
      return;
    }
    Thread.ofPlatform()
        .name("baton-prefault")
        .daemon()
        .start(
            () -> {
              long offset = address;
              while (offset < address + byteCount
                  && file.populatePages(writableData.segment.asSlice(offset, CHUNK_BYTES))) {
                offset += CHUNK_BYTES;
              }
            });
  }

  @Override
  public void writeEntry(long address, long header, int byteCount, Consumer<ByteBuffer> body) {
    // Readers that validate a copy rely on earlier writes of words becoming visible first.
    VarHandle.storeStoreFence();
    writableData.putLong(address, header);
    body.accept(writableData.slice(address + Long.BYTES, byteCount));
  }

  @Override
  public void extendEntry(long address, int keptBytes, byte[] bytes, int offset, int length) {
    VarHandle.storeStoreFence();
    writableData.putBytes(address + Long.BYTES + keptBytes, bytes, offset, length);
    writableData.putLong(address, (long) keptBytes + length);
  }

  @Override
  public long readHeader(long address) {
    return readableData.getLong(address);
  }

  @Override
  public ByteBuffer readBody(long address, int byteCount) {
    return readableData.slice(address + Long.BYTES, byteCount);
  }

  @Override
  public int claimSlot() throws IOException {
    while (!file.tryLockSlot(ownSlotIndex)) {
      if (++ownSlotIndex == MAX_SLOT_COUNT) {
        throw new IOException("the node has " + MAX_SLOT_COUNT + " members already");
      }
    }
    return ownSlotIndex;
  }

  @Override
  public boolean isSlotInUse(int slotIndex) {
    return slotIndex == ownSlotIndex || file.isSlotLocked(slotIndex);
  }

  @Override
  public void startThread(LongSupplier task) throws IOException {
    threads.start(ownSlotIndex, threadFactory, task);
  }

  @Override
  public void stopThread() {
    threads.stop(ownSlotIndex);
  }

  @Override
  public boolean isThreadAlive(int slotIndex) {
    return threads.isAlive(slotIndex);
  }

  @Override
  public boolean isThreadWaiting(int slotIndex) {
    return threads.isWaiting(slotIndex);
  }

  @Override
  public void wakeThread(int slotIndex) {
    threads.wake(slotIndex);
  }

  @Override
  public void setDeliveryTask(Runnable task) {
    threads.setDeliveryTask(ownSlotIndex, task);
  }

  @Override
  public void wakeOtherDeliveryThreads(int slotCount) {
    threads.wakeOtherDeliveryThreads(ownSlotIndex, slotCount);
  }

  @Override
  public SpoolStorage getSpoolStorage() {
    return file.getSpoolDirectory();
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      LOG.warn("cannot delete the file of a node: {}", e.toString());
    }
  }

  /**
   * A mapping as overlapping buffers, which are fast without the optimizing compiler too. They have
   * the global scope: in an arena's, each checksum of a payload would cost two atomic updates.
   */
  private static final class Mapping {
    private static final long WINDOW_STRIDE_BYTES = 1 << 30;

    /** Keeps the file mapped. */
    private final MemorySegment segment;

    private final ByteBuffer[] windows;

    @SuppressWarnings("restricted")
    Mapping(MemorySegment segment) {
      this.segment = segment;
      windows = new ByteBuffer[(int) Math.ceilDiv(segment.byteSize(), WINDOW_STRIDE_BYTES)];
      for (int index = 0; index < windows.length; index++) {
        long offset = index * WINDOW_STRIDE_BYTES;
        windows[index] =
            MemorySegment.ofAddress(segment.address() + offset)
                .reinterpret(Math.min(segment.byteSize() - offset, WINDOW_STRIDE_BYTES * 3 / 2))
                .asByteBuffer();
      }
    }

    long getLong(long address) {
      return getWindow(address).getLong(getOffset(address));
    }

    void putLong(long address, long value) {
      getWindow(address).putLong(getOffset(address), value);
    }

    void putBytes(long address, byte[] bytes, int offset, int length) {
      getWindow(address).put(getOffset(address), bytes, offset, length);
    }

    ByteBuffer slice(long address, int byteCount) {
      return getWindow(address).slice(getOffset(address), byteCount);
    }

    private ByteBuffer getWindow(long address) {
      return windows[(int) (address / WINDOW_STRIDE_BYTES)];
    }

    private static int getOffset(long address) {
      return (int) (address % WINDOW_STRIDE_BYTES);
    }
  }
}
