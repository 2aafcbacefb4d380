package org.baton.core.storage.record;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.storage.segment.RecordFiles;
import org.jspecify.annotations.Nullable;

/**
 * The last slot that a group's only archive has synced. It has its own file, because a truncated
 * segment looks like one that ended there, and no other archive would show the difference.
 *
 * @param lastIndex the index of the last message in or before that slot
 * @param slotIndex 0 in a mark of an early build of 0.3.0, which lacks this field
 */
public record EndMark(Generation generation, long lastIndex, long slotIndex) {
  private static final String FILE_NAME = "end";
  private static final String TEMPORARY_NAME = FILE_NAME + ".tmp";
  private static final int FIELD_BYTES = 4 * Long.BYTES;
  private static final int MARK_BYTES = FIELD_BYTES + Long.BYTES;
  private static final int MAX_FILE_BYTES = 4096;
  private static final int MARKS_PER_FILE = MAX_FILE_BYTES / MARK_BYTES;

  /** Returns the last intact mark. The checksums tell the two layouts apart. Blocks. */
  public static Optional<EndMark> read(Disk disk) throws IOException {
    try (Disk.File file = disk.openFile(FILE_NAME)) {
      Optional<EndMark> mark = readLastMark(file, FIELD_BYTES);
      return mark.isPresent() ? mark : readLastMark(file, FIELD_BYTES - Long.BYTES);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Deletes the marks if the last one is of the generation with {@code number}. Blocks. */
  public static void deleteMarks(Disk disk, long number) throws IOException {
    if (read(disk).filter(it -> it.generation().number() == number).isPresent()) {
      RecordFiles.delete(disk, FILE_NAME);
    }
  }

  public boolean isAfter(ArchivePosition position) {
    return slotIndex > position.slotIndex() || lastIndex > position.lastIndex();
  }

  private static Optional<EndMark> readLastMark(Disk.File file, int fieldBytes) throws IOException {
    int markBytes = fieldBytes + Long.BYTES;
    for (long index = Math.min(file.getSize(), MAX_FILE_BYTES) / markBytes - 1;
        index >= 0;
        index--) {
      ByteBuffer bytes = ByteBuffer.allocate(markBytes);
      file.read(index * markBytes, bytes);
      if (bytes.flip().getLong(fieldBytes) == computeChecksum(bytes, fieldBytes)) {
        return Optional.of(
            new EndMark(
                new Generation(bytes.getLong(), bytes.getLong()),
                bytes.getLong(),
                fieldBytes == FIELD_BYTES ? bytes.getLong() : 0));
      }
    }
    return Optional.empty();
  }

  private ByteBuffer encode() {
    ByteBuffer bytes =
        ByteBuffer.allocate(MARK_BYTES)
            .putLong(generation.number())
            .putLong(generation.founderId())
            .putLong(lastIndex)
            .putLong(slotIndex);
    return bytes.putLong(computeChecksum(bytes, FIELD_BYTES)).flip();
  }

  private static long computeChecksum(ByteBuffer bytes, int fieldBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(0, fieldBytes));
    return checksum.getValue();
  }

  /**
   * Appends marks, and replaces the file when it is full. Blocks, and is unusable after a failure.
   */
  public static final class Writer implements Closeable {
    private final Disk disk;
    private Disk.@Nullable File file;
    private long markCount;

    public Writer(Disk disk) {
      this.disk = disk;
    }

    /** Returns once {@code mark} is durable. */
    public void writeMark(EndMark mark) throws IOException {
      // A backup by hard links lacks the later segments, so it must not get their marks.
      boolean startsFile = markCount++ % MARKS_PER_FILE == 0 || disk.hasOtherLinks(FILE_NAME);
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
