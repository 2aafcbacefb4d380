package org.baton.runtime;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * Creates the temporary files of transfers. If {@code temporaryDirectory} is nearly full, they go
 * to the data directory, because a restart may need a file that only this member can send.
 */
record SpoolFiles(Path temporaryDirectory, Optional<Path> dataDirectory) {
  /** A few segments. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** On POSIX systems the file is unlinked at once, so even a crash leaves nothing behind. */
  SeekableByteChannel createFile() throws IOException {
    long freeBytes = temporaryDirectory.toFile().getUsableSpace();
    Path parent =
        dataDirectory
            .filter(it -> freeBytes < MIN_FREE_BYTES && it.toFile().getUsableSpace() > freeBytes)
            .orElse(temporaryDirectory);
    return Files.newByteChannel(
        Files.createTempFile(parent, "baton-", ".spool"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }
}
