package org.baton.checker.history;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a history in a mapped file, so that every completed store survives SIGKILL. The file is a
 * sequence of segments, each with a header of magic number, format version and length.
 */
public final class FileHistorySink implements HistorySink {
  private static final int MAGIC = 0x42544e48;
  private static final int VERSION = 2;
  private static final int HEADER_BYTES = 16;

  private final Path file;
  private long fileLength;

  /** Creates {@code file}, which must not exist, and its parent directories. */
  public FileHistorySink(Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    this.file = Files.createFile(file);
  }

  @Override
  public synchronized ByteBuffer allocateSegment(int byteCount) {
    // A pending interrupt would close the channel and lose the record.
    boolean interrupted = Thread.interrupted();
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      ByteBuffer segment =
          output
              .getChannel()
              .map(FileChannel.MapMode.READ_WRITE, fileLength, HEADER_BYTES + byteCount);
      fileLength += HEADER_BYTES + byteCount;
      segment.putInt(4, VERSION).putInt(8, byteCount);
      VarHandle.storeStoreFence();
      return segment.putInt(0, MAGIC).slice(HEADER_BYTES, byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot extend the history file " + file, e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Maps {@code file}. Returns empty if its process died before the first record. */
  public static Optional<History> readHistory(Path file) throws IOException {
    List<ByteBuffer> segments = readSegments(file);
    return History.hasStarted(segments) ? Optional.of(new History(segments)) : Optional.empty();
  }

  static List<ByteBuffer> readSegments(Path file) throws IOException {
    List<ByteBuffer> segments = new ArrayList<>();
    try (FileChannel channel = FileChannel.open(file)) {
      var content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      long offset = 0;
      while (offset < content.byteSize()) {
        long available = content.byteSize() - offset - HEADER_BYTES;
        if (available < 0) {
          throw new IOException(file + " is truncated at offset " + offset);
        }
        ByteBuffer header = content.asSlice(offset, HEADER_BYTES).asByteBuffer();
        if (header.getInt(0) == 0) {
          break;
        }
        if (header.getInt(0) != MAGIC || header.getInt(4) != VERSION) {
          throw new IOException(file + " is not a history of format version " + VERSION);
        }
        int byteCount = header.getInt(8);
        if (byteCount < 0 || byteCount > available) {
          throw new IOException(file + " is truncated at offset " + offset);
        }
        segments.add(content.asSlice(offset + HEADER_BYTES, byteCount).asByteBuffer());
        offset += HEADER_BYTES + byteCount;
      }
    }
    return segments;
  }
}
