package org.baton.core.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.baton.core.platform.Disk;
import org.baton.core.state.Generation;
import org.jspecify.annotations.Nullable;

/**
 * The last message that a group's only archive has synced. It has its own file, because a truncated
 * segment looks like one that ended there, and no other archive would show the difference.
 */
public record EndMark(Generation generation, long lastIndex) {
  private static final String FILE_NAME = "end";
  private static final String TEMPORARY_NAME = FILE_NAME + ".tmp";
  private static final int FIELD_BYTES = 3 * Long.BYTES;
  private static final int MARK_BYTES = FIELD_BYTES + Long.BYTES;
  private static final int MARKS_PER_FILE = 128;

  /** Returns the last intact mark. Blocks. */
  public static Optional<EndMark> read(Disk disk) throws IOException {
    try (Disk.File file = disk.openFile(FILE_NAME)) {
      for (long index = Math.min(file.getSize() / MARK_BYTES, MARKS_PER_FILE) - 1;
          index >= 0;
          index--) {
        ByteBuffer bytes = ByteBuffer.allocate(MARK_BYTES);
        file.read(index * MARK_BYTES, bytes);
        EndMark mark =
            new EndMark(new Generation(bytes.flip().getLong(), bytes.getLong()), bytes.getLong());
        if (mark.encode().equals(bytes.rewind())) {
          return Optional.of(mark);
        }
      }
      return Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private ByteBuffer encode() {
    ByteBuffer bytes =
        ByteBuffer.allocate(MARK_BYTES)
            .putLong(generation.number())
            .putLong(generation.founderId())
            .putLong(lastIndex);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, FIELD_BYTES);
    return bytes.putLong(checksum.getValue()).flip();
  }

  /**
   * Appends marks, and replaces the file when it is full. Blocks, and is unusable after a failure.
   */
  static final class Writer implements Closeable {
    private final Disk disk;
    private Disk.@Nullable File file;
    private long markCount;

    Writer(Disk disk) {
      this.disk = disk;
    }

    /** Returns once {@code mark} is durable. */
    void writeMark(EndMark mark) throws IOException {
      boolean startsFile = markCount++ % MARKS_PER_FILE == 0;
      if (file == null || startsFile) {
        close();
        disk.deleteFile(TEMPORARY_NAME);
        file = disk.createFile(TEMPORARY_NAME);
      }
      file.append(mark.encode());
      file.sync();
      if (startsFile) {
        disk.renameFile(TEMPORARY_NAME, FILE_NAME);
        disk.syncDirectory();
      }
    }

    @Override
    public void close() throws IOException {
      if (file != null) {
        file.close();
      }
    }
  }
}
