package org.baton.runtime.disk;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Creates the temporary files of transfers and jars. If {@code temporaryDirectory} fails, they go
 * to the data directory, because a restart may need a file that only this member can send. Until
 * then, the data directory is not accessed, because it may be read-only or hung.
 */
public record SpoolFiles(Path temporaryDirectory, Optional<Path> dataDirectory) {
  /** Opens an empty file, whose name is removed afterwards. */
  @FunctionalInterface
  public interface Opener<T> {
    T openFile(Path path) throws IOException;
  }

  public SpoolFiles(Optional<Path> dataDirectory) {
    this(Path.of(System.getProperty("java.io.tmpdir")), dataDirectory);
  }

  /** The file moves to the data directory when a write fails. */
  public SeekableByteChannel createFile() throws IOException {
    Opener<SeekableByteChannel> opener =
        path -> Files.newByteChannel(path, READ, WRITE, DELETE_ON_CLOSE);
    SeekableByteChannel file = createFile(opener);
    return dataDirectory.isEmpty()
        ? file
        : new FallbackChannel(file, () -> createFileIn(dataDirectory.get(), opener));
  }

  /** Repeats {@code opener} in the data directory if it throws. */
  public <T> T createFile(Opener<T> opener) throws IOException {
    try {
      return createFileIn(temporaryDirectory, opener);
    } catch (IOException e) {
      Path fallbackDirectory = dataDirectory.orElseThrow(() -> e);
      try {
        return createFileIn(fallbackDirectory, opener);
      } catch (IOException fallbackFailure) {
        e.addSuppressed(fallbackFailure);
        throw e;
      }
    }
  }

  private static <T> T createFileIn(Path directory, Opener<T> opener) throws IOException {
    Path path = Files.createTempFile(directory, "baton-", ".spool");
    try {
      return opener.openFile(path);
    } finally {
      Files.deleteIfExists(path);
    }
  }
}
