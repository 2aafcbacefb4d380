package org.baton.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class GradualDeletionTest {
  private static final int FILE_BYTES = 4 << 20;

  @TempDir private Path directory;

  @Test
  @Timeout(60)
  void truncatesOnlyAFileWithoutAnotherName() throws IOException, InterruptedException {
    Path backup = createFile("backup");
    Path target = createFile("target");
    Path segment = createFile("segment");

    GradualDeletion.deleteIfExists(Files.createLink(directory.resolve("hard"), backup));
    GradualDeletion.deleteIfExists(Files.createSymbolicLink(directory.resolve("soft"), target));
    try (FileChannel deleted = FileChannel.open(segment)) {
      GradualDeletion.deleteIfExists(segment);
      assertThat(directory.toFile().list()).containsExactlyInAnyOrder("backup", "target");
      while (deleted.size() > FILE_BYTES / 4) {
        Thread.sleep(10);
      }
    }

    assertThat(backup).hasSize(FILE_BYTES);
    assertThat(target).hasSize(FILE_BYTES);
  }

  private Path createFile(String name) throws IOException {
    return Files.write(directory.resolve(name), new byte[FILE_BYTES]);
  }
}
