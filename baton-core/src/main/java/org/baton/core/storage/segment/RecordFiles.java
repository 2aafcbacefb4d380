package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;

/** Small files that are replaced as a whole. After a power loss, one has its old or new content. */
public final class RecordFiles {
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

  /** Returns once the deletion is durable. */
  public static void delete(Disk disk, String name) throws IOException {
    disk.deleteFile(name);
    disk.syncDirectory();
  }
}
