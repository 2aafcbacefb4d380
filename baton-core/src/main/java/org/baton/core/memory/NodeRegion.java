package org.baton.core.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * What {@link NodeMemory} needs from the operating system, for one member. A region has an array of
 * atomic words, which start as 0, and a sparse data area of entries. An entry is an 8-byte header
 * and a body, at an address that is a multiple of 8. Thread-safe.
 */
public interface NodeRegion {
  int MAX_SLOT_COUNT = 1024;
  int WORD_COUNT = Layout.WORD_COUNT;

  /** Holds about a second of 300,000 FIX messages/s, each with and without its compression. */
  long DEFAULT_LOG_BYTES = 256 << 20;

  /** Returns the size of the data area of a region whose chunks have {@code chunkBytes}. */
  static long getDataBytes(int chunkBytes) {
    return Layout.getChunkAddress(Layout.MAX_CHUNK_COUNT, chunkBytes);
  }

  /** Returns false if no other member can ever attach. */
  boolean isShared();

  /** Returns the unit in which the log reuses its memory. */
  int getChunkBytes();

  /**
   * Returns the size that a new log should have.
   *
   * @throws IOException if the host cannot spare the smallest log
   */
  long computeLogBytes() throws IOException;

  /** Reads a monotonic clock that all members of the node share. */
  long getHostNanos();

  /** All accesses to words are sequentially consistent. */
  long getWord(int index);

  void setWord(int index, long value);

  boolean compareAndSetWord(int index, long expected, long value);

  /** Returns the memory that {@link #allocate} can still get. */
  long readFreeBytes();

  /** Backs a range with memory, and keeps its entries. Returns false if there is not enough. */
  boolean allocate(long address, long byteCount);

  /**
   * Moves an allocated range to huge pages if possible, which count against this process's memory
   * limit. Does not block.
   */
  default void useHugePages(long address, long byteCount) {}

  /**
   * Spares later writes to the log's range their page faults. Does not block, and ignores the calls
   * after the first with any bytes.
   */
  default void prefault(long address, long byteCount) {}

  /** Writes an entry to allocated memory. {@code body} gets a buffer of {@code byteCount} bytes. */
  void writeEntry(long address, long header, int byteCount, Consumer<ByteBuffer> body);

  /**
   * Replaces what follows the first {@code keptBytes} of an entry's body, and sets its header to
   * the new size. Another member may be reading the kept bytes.
   */
  void extendEntry(long address, int keptBytes, byte[] bytes, int offset, int length);

  long readHeader(long address);

  /** Returns a big-endian view, which must not be written. */
  ByteBuffer readBody(long address, int byteCount);

  /** Takes the lowest slot that is not in use, until {@link #close}, and returns its index. */
  int claimSlot() throws IOException;

  /** Returns false only if the slot's last owner can no longer access the region. May be slow. */
  boolean isSlotInUse(int slotIndex);

  /**
   * Starts this member's node thread. It runs {@code task} at once, after each wake-up, and when
   * the nanoseconds that {@code task} returned have passed. A private region has no such thread.
   */
  void startThread(LongSupplier task) throws IOException;

  void stopThread();

  /** Returns false once the node thread of a slot was stopped or killed. */
  boolean isThreadAlive(int slotIndex);

  /**
   * Returns true only if the node thread of a slot is waiting for a wake-up, which the thread of a
   * process that a signal has stopped or killed is not. Wakes nobody.
   */
  boolean isThreadWaiting(int slotIndex);

  void wakeThread(int slotIndex);

  /**
   * Makes this member's delivery thread run {@code task} between its other tasks, after each {@link
   * #wakeOtherDeliveryThreads} until {@link #stopThread}. Runs may be spurious.
   */
  void setDeliveryTask(Runnable task);

  /** Wakes the delivery threads of all other slots below {@code slotCount}. */
  void wakeOtherDeliveryThreads(int slotCount);

  /** Returns the files that the members of this region share. */
  SpoolStorage getSpoolStorage();

  /** Frees the slot. Words stay readable. */
  void close();
}
