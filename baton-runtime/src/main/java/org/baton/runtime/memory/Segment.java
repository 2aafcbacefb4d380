package org.baton.runtime.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.baton.core.platform.SharedMemory;

/**
 * A mapped file to which one member at a time appends. It is unmapped with its last reference.
 *
 * <pre>
 * offset   field, in native order
 *      0   entry count (4)
 *     32   per entry: namespace (8), writer id (8), sequence (8), start (4), end (4)
 * 32,768   the entries' bytes
 * </pre>
 */
final class Segment extends AbstractReferenceCounted {
  static final int MAX_ENTRY_COUNT = 1023;

  private static final int FILE_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 32;
  private static final int DATA_OFFSET = ENTRY_BYTES * (1 + MAX_ENTRY_COUNT);
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final int number;
  private final int version;
  private final Arena arena = Arena.ofShared();
  private final ByteBuffer memory;

  /** Maps an existing file. */
  @SuppressWarnings("restricted")
  Segment(Path path, int number, int version) throws IOException {
    this.number = number;
    this.version = version;
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      // In the shared arena's own scope, each checksum of a payload would cost two atomic updates.
      memory =
          file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, arena)
              .reinterpret(Arena.global(), null)
              .asByteBuffer()
              .order(ByteOrder.nativeOrder());
    }
  }

  /** Writes every page, so that a full file system is an exception here and not a SIGBUS later. */
  static void createFile(Path path) throws IOException {
    byte[] zeros = new byte[64 << 10];
    try (OutputStream output = Files.newOutputStream(path, CREATE_NEW)) {
      for (int offset = 0; offset < FILE_BYTES; offset += zeros.length) {
        output.write(zeros);
      }
    }
  }

  int getNumber() {
    return number;
  }

  int getVersion() {
    return version;
  }

  void clear() {
    INTS.setVolatile(memory, 0, 0);
  }

  boolean hasSpace(int byteCount) {
    return getEntryCount() < MAX_ENTRY_COUNT && byteCount <= FILE_BYTES - getEnd();
  }

  /** Returns the index of the new entry, which readers see only once it is complete. */
  int append(SharedMemory.Key key, int byteCount, Consumer<ByteBuffer> writer) {
    int entryIndex = getEntryCount();
    int start = getEnd();
    writer.accept(memory.slice(start, byteCount));
    int offset = getEntryOffset(entryIndex);
    memory
        .putLong(offset, key.namespace())
        .putLong(offset + 8, key.block().writerId())
        .putLong(offset + 16, key.block().sequence())
        .putInt(offset + 24, start)
        .putInt(offset + 28, start + byteCount);
    INTS.setVolatile(memory, 0, entryIndex + 1);
    return entryIndex;
  }

  boolean contains(int entryIndex, SharedMemory.Key key) {
    int offset = getEntryOffset(entryIndex);
    return entryIndex < getEntryCount()
        && memory.getLong(offset) == key.namespace()
        && memory.getLong(offset + 8) == key.block().writerId()
        && memory.getLong(offset + 16) == key.block().sequence();
  }

  ByteBuffer sliceEntry(int entryIndex) {
    int start = memory.getInt(getEntryOffset(entryIndex) + 24);
    return memory.slice(start, memory.getInt(getEntryOffset(entryIndex) + 28) - start);
  }

  @Override
  public ReferenceCounted touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    arena.close();
  }

  private int getEntryCount() {
    return (int) INTS.getVolatile(memory, 0);
  }

  private int getEnd() {
    int entryCount = getEntryCount();
    return entryCount == 0 ? DATA_OFFSET : memory.getInt(getEntryOffset(entryCount - 1) + 28);
  }

  private static int getEntryOffset(int entryIndex) {
    return ENTRY_BYTES * (1 + entryIndex);
  }
}
