package org.baton.core.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;

/** The memory of a node inside one process: a private node, or a shared one in the simulator. */
public final class InProcessNode {
  private static final int PRIVATE_CHUNK_BYTES = 1 << 20;
  private static final int PAGE_WORDS = 512;
  private static final byte OVERWRITTEN_BYTE = (byte) 0xDD;

  /** A member's node thread; see {@link NodeRegion#startThread}. By default it never runs. */
  public interface NodeThread {
    NodeThread NONE = new NodeThread() {};

    default void start(LongSupplier task) {}

    default void wake() {}

    default void stop() {}

    /** See {@link NodeRegion#setDeliveryTask}. */
    default void setDeliveryTask(Runnable task) {}

    default void wakeDeliveryThread() {}

    default boolean isWaiting() {
      return false;
    }

    /** Any thread of the member is about to write an entry, or is next to a compare-and-set. */
    default void onStep() {}

    /** Any thread of the member has written an entry of {@code byteCount} bytes. */
    default void onWritten(int byteCount) {}

    /** Any thread of the member has backed {@code byteCount} more bytes with memory. */
    default void onAllocated(long byteCount) {}
  }

  private record Entry(long header, ByteBuffer body) {}

  private final boolean isShared;
  private final int chunkBytes;
  private final @Nullable Function<ByteBuffer, byte[]> interner;
  private final LongSupplier clock;
  private final long[] @Nullable [] wordPages =
      new long[Math.ceilDiv(NodeRegion.WORD_COUNT, PAGE_WORDS)][];
  private final TreeMap<Long, Entry> entries = new TreeMap<>();
  private final Map<Integer, Region> regionsBySlot = new HashMap<>();
  private volatile SpoolStorage spoolStorage = new InProcessSpoolStorage();
  private volatile long logBytes = NodeRegion.DEFAULT_LOG_BYTES;
  private volatile long spareBytes = Long.MAX_VALUE;

  /**
   * Creates a shared node, whose members all read {@code clock}. Without an {@code interner} for
   * the bodies, a late read of an overwritten entry returns wrong bytes, as it does in a file.
   */
  public InProcessNode(
      int chunkBytes, @Nullable Function<ByteBuffer, byte[]> interner, LongSupplier clock) {
    this(true, chunkBytes, interner, clock);
  }

  private InProcessNode(
      boolean isShared,
      int chunkBytes,
      @Nullable Function<ByteBuffer, byte[]> interner,
      LongSupplier clock) {
    this.isShared = isShared;
    this.chunkBytes = chunkBytes;
    this.interner = interner;
    this.clock = clock;
  }

  /** Attaches a member to a new node that no other member can find. */
  public static NodeMemory attachPrivately(long memberId) {
    return attachPrivately(memberId, new InProcessSpoolStorage());
  }

  /** The node takes ownership of {@code storage}. */
  public static NodeMemory attachPrivately(long memberId, SpoolStorage storage) {
    var node = new InProcessNode(false, PRIVATE_CHUNK_BYTES, null, () -> 0);
    node.setSpoolStorage(storage);
    return node.attach(memberId, memberId, NodeThread.NONE);
  }

  public NodeMemory attach(long nodeId, long memberId, NodeThread thread) {
    try {
      return NodeMemory.attach(openRegion(thread), nodeId, memberId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isAttachable() {
    return NodeMemory.isAttachable(openRegion(NodeThread.NONE));
  }

  /**
   * Sets the size of the log. If that is 0, no second member can attach. A script may also resize a
   * log that is allocated, before it puts load on the node.
   */
  public synchronized void setLogCapacityBytes(long byteCount) {
    logBytes = byteCount;
    NodeRegion region = openRegion(NodeThread.NONE);
    if (region.getWord(Layout.LOG_CHUNK_COUNT) > 0) {
      region.setWord(Layout.LOG_CHUNK_COUNT, byteCount / chunkBytes);
    }
  }

  /** Limits the size of each extension of the log, like the free space of a directory. */
  public void setSpareBytes(long byteCount) {
    spareBytes = byteCount;
  }

  /** Precedes the first attachment. The default has no capacity. */
  public void setSpoolStorage(SpoolStorage storage) {
    spoolStorage = storage;
  }

  /** Returns the size of the entries that have not been overwritten. */
  public synchronized long countStoredBytes() {
    return entries.values().stream().mapToLong(entry -> entry.body().capacity()).sum();
  }

  NodeRegion openRegion(NodeThread thread) {
    return new Region(thread);
  }

  private void closeSpoolStorage() {
    try {
      spoolStorage.close();
    } catch (IOException e) {
      PlainTextLogger.getLogger(InProcessNode.class).warn("cannot close a node's spool", e);
    }
  }

  private long[] getWordPage(int index) {
    long[] page = wordPages[index / PAGE_WORDS];
    if (page == null) {
      page = new long[PAGE_WORDS];
      wordPages[index / PAGE_WORDS] = page;
    }
    return page;
  }

  private synchronized Entry getEntry(long address) {
    Entry entry = entries.get(address);
    if (entry == null) {
      throw new IllegalStateException("there is no entry at address " + address);
    }
    return entry;
  }

  private synchronized void removeEntries(long address, long byteCount) {
    Map<Long, Entry> range = entries.subMap(address, address + byteCount);
    range.values().forEach(this::overwriteBody);
    range.clear();
  }

  @SuppressWarnings("ByteBufferBackingArray") // A body wraps a whole array.
  private void overwriteBody(Entry entry) {
    if (interner == null) {
      Arrays.fill(entry.body().array(), OVERWRITTEN_BYTE);
    }
  }

  private synchronized @Nullable Region findRegion(int slotIndex) {
    return regionsBySlot.get(slotIndex);
  }

  private final class Region implements NodeRegion {
    private final NodeThread thread;
    private int ownSlotIndex;
    private volatile boolean isThreadRunning;

    Region(NodeThread thread) {
      this.thread = thread;
    }

    @Override
    public boolean isShared() {
      return isShared;
    }

    @Override
    public int getChunkBytes() {
      return chunkBytes;
    }

    @Override
    public long computeLogBytes() throws IOException {
      if (logBytes == 0) {
        throw new IOException("the host has no memory for a log");
      }
      return logBytes;
    }

    @Override
    public long getHostNanos() {
      return clock.getAsLong();
    }

    @Override
    public long getWord(int index) {
      synchronized (InProcessNode.this) {
        return getWordPage(index)[index % PAGE_WORDS];
      }
    }

    @Override
    public void setWord(int index, long value) {
      synchronized (InProcessNode.this) {
        getWordPage(index)[index % PAGE_WORDS] = value;
      }
    }

    @Override
    public boolean compareAndSetWord(int index, long expected, long value) {
      thread.onStep();
      boolean isExpected;
      synchronized (InProcessNode.this) {
        isExpected = getWord(index) == expected;
        if (isExpected) {
          setWord(index, value);
        }
      }
      thread.onStep();
      return isExpected;
    }

    @Override
    public long readFreeBytes() {
      return spareBytes;
    }

    @Override
    public boolean allocate(long address, long byteCount) {
      thread.onAllocated(byteCount);
      return true;
    }

    @Override
    public void writeEntry(long address, long header, int byteCount, Consumer<ByteBuffer> body) {
      thread.onStep();
      ByteBuffer bytes = ByteBuffer.allocate(byteCount);
      body.accept(bytes.duplicate());
      thread.onWritten(byteCount);
      Entry entry =
          new Entry(header, interner == null ? bytes : ByteBuffer.wrap(interner.apply(bytes)));
      synchronized (InProcessNode.this) {
        removeEntries(address, Layout.getEntryBytes(byteCount));
        entries.put(address, entry);
      }
    }

    @Override
    public void extendEntry(long address, int keptBytes, byte[] bytes, int offset, int length) {
      ByteBuffer kept = readBody(address, keptBytes);
      int byteCount = keptBytes + length;
      writeEntry(address, byteCount, byteCount, body -> body.put(kept).put(bytes, offset, length));
    }

    @Override
    public long readHeader(long address) {
      return getEntry(address).header();
    }

    @Override
    public ByteBuffer readBody(long address, int byteCount) {
      return getEntry(address).body().slice(0, byteCount);
    }

    @Override
    public int claimSlot() {
      synchronized (InProcessNode.this) {
        while (regionsBySlot.putIfAbsent(ownSlotIndex, this) != null) {
          ownSlotIndex++;
        }
        return ownSlotIndex;
      }
    }

    @Override
    public boolean isSlotInUse(int slotIndex) {
      return findRegion(slotIndex) != null;
    }

    @Override
    public void startThread(LongSupplier task) {
      isThreadRunning = true;
      thread.start(task);
    }

    @Override
    public void stopThread() {
      isThreadRunning = false;
      thread.stop();
    }

    @Override
    public boolean isThreadAlive(int slotIndex) {
      Region region = findRegion(slotIndex);
      return region != null && region.isThreadRunning;
    }

    @Override
    public boolean isThreadWaiting(int slotIndex) {
      Region region = findRegion(slotIndex);
      return region != null && region.isThreadRunning && region.thread.isWaiting();
    }

    @Override
    public void wakeThread(int slotIndex) {
      Region region = findRegion(slotIndex);
      if (region != null && region.isThreadRunning) {
        region.thread.wake();
      }
    }

    @Override
    public void setDeliveryTask(Runnable task) {
      thread.setDeliveryTask(task);
    }

    @Override
    public void wakeOtherDeliveryThreads(int slotCount) {
      for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
        Region region = findRegion(slotIndex);
        if (slotIndex != ownSlotIndex && region != null && region.isThreadRunning) {
          region.thread.wakeDeliveryThread();
        }
      }
    }

    @Override
    public SpoolStorage getSpoolStorage() {
      return spoolStorage;
    }

    @Override
    public void close() {
      synchronized (InProcessNode.this) {
        regionsBySlot.remove(ownSlotIndex, this);
        if (regionsBySlot.isEmpty()) {
          removeEntries(0, Long.MAX_VALUE);
          closeSpoolStorage();
        }
      }
    }
  }
}
