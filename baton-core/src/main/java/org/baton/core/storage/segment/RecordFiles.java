package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;

/** Small files that are replaced as a whole. After a power loss, one has its old or new content. */
public final class RecordFiles {
  /** Bounds the reads of one {@link #verify}. */
  private static final int MIN_RECORD_COST_BYTES = 256;

  private RecordFiles() {}

  /** Returns once {@code content} is durable. Two threads must not write one name at once. */
  public static void write(Disk disk, String name, byte[] content) throws IOException {
    try (var output = new AtomicOutputStream(disk, name, ArchivePosition.ORIGIN)) {
      output.write(content);
      output.commit();
    }
  }

  /**
   * Returns the content, or empty if there is no such file.
   *
   * @throws CorruptFileException if the file exists but is damaged
   */
  public static Optional<byte[]> read(Disk disk, String name) throws IOException {
    try (InputStream input = openStream(disk, name)) {
      return Optional.of(input.readAllBytes());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** The stream throws {@link CorruptFileException} instead of returning a wrong byte. */
  public static InputStream openStream(Disk disk, String name) throws IOException {
    return new VerifyingInputStream(RecordReader.open(disk, name));
  }

  /** The records before {@code offset} are intact. */
  public record Progress(long offset, boolean isComplete) {}

  /**
   * Verifies about {@code maxBytes} of any file of records, as they are on the device. A segment
   * may be growing, or end with an incomplete write.
   *
   * @param offset 0, or that of the previous result
   * @throws CorruptFileException if a record that was synced is damaged
   */
  public static Progress verify(Disk disk, String name, long offset, long maxBytes)
      throws IOException {
    String originalName =
        HistoryFile.parseName(name)
            .map(it -> new Archive(disk, it.archiveName()).getSegmentName(it.start()))
            .orElse(name);
    disk.dropCache(name, offset, maxBytes);
    try (RecordReader reader = RecordReader.open(disk, name, originalName)) {
      reader.skipTo(offset);
      for (long byteCount = 0; byteCount < maxBytes; ) {
        RecordReader.FileRecord next = reader.readRecord();
        if (next == null
            && (!originalName.endsWith(Archive.SEGMENT) || reader.hasLaterSyncProof())) {
          throw reader.createInvalidRecordError();
        }
        if (next == null || next.kind() == RecordHeader.RecordKind.END) {
          return new Progress(reader.getOffset(), true);
        }
        byteCount +=
            Math.max(RecordHeader.BYTES + next.payload().remaining(), MIN_RECORD_COST_BYTES);
      }
      return new Progress(reader.getOffset(), false);
    }
  }

  /** Returns once the deletion is durable. */
  public static void delete(Disk disk, String name) throws IOException {
    disk.deleteFile(name);
    disk.syncDirectory();
  }
}
