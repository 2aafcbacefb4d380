package org.baton.runtime.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.baton.core.platform.SharedMemory;
import org.jspecify.annotations.Nullable;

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

  private final Path path;
  private final int number;
  private final int version;
  private final Arena arena = Arena.ofShared();
  private final ByteBuffer memory;

  /** Only {@link #clear} and {@link #append} use it, so no payload has a writable address. */
  private @Nullable ByteBuffer writableMemory;

  /** Maps an existing file read-only. */
  Segment(Path path, int number, int version) throws IOException {
    this.path = path;
    this.number = number;
    this.version = version;
    memory = mapFile(FileChannel.MapMode.READ_ONLY, READ);
  }

  /**
   * The buffer has the global scope: in the arena's, each checksum of a payload would cost two
   * atomic updates. Only the kernel enforces {@code mode}, because Netty does not wrap a read-only
   * buffer.
   */
  @SuppressWarnings("restricted")
  private ByteBuffer mapFile(FileChannel.MapMode mode, OpenOption... options) throws IOException {
    try (FileChannel file = FileChannel.open(path, options)) {
      return MemorySegment.ofAddress(file.map(mode, 0, FILE_BYTES, arena).address())
          .reinterpret(FILE_BYTES)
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

  /** Removes all entries, and prepares for {@link #append}. The caller has claimed the segment. */
  void clear() throws IOException {
    if (writableMemory == null) {
      writableMemory = mapFile(FileChannel.MapMode.READ_WRITE, READ, WRITE);
    }
    INTS.setVolatile(writableMemory, 0, 0);
  }

  boolean hasSpace(int byteCount) {
    return getEntryCount() < MAX_ENTRY_COUNT && byteCount <= FILE_BYTES - getEnd();
  }

  /** Returns the index of the new entry, which readers see only once it is complete. */
  int append(SharedMemory.Key key, int byteCount, Consumer<ByteBuffer> writer) {
    int entryIndex = getEntryCount();
    int start = getEnd();
    ByteBuffer output = requireNonNull(writableMemory);
    writer.accept(output.slice(start, byteCount));
    int offset = getEntryOffset(entryIndex);
    output
        .putLong(offset, key.namespace())
        .putLong(offset + 8, key.block().writerId())
        .putLong(offset + 16, key.block().sequence())
        .putInt(offset + 24, start)
        .putInt(offset + 28, start + byteCount);
    INTS.setVolatile(output, 0, entryIndex + 1);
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
