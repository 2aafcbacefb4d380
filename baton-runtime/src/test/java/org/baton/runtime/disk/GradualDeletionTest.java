package org.baton.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.baton.core.platform.Disk;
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

    GradualDeletion.deleteIfExists(Files.createLink(directory.resolve("hard"), backup));
    GradualDeletion.deleteIfExists(Files.createSymbolicLink(directory.resolve("soft"), target));
    awaitTruncationOfAnotherFile();

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("backup", "target");
    assertThat(backup).hasSize(FILE_BYTES);
    assertThat(target).hasSize(FILE_BYTES);
  }

  @Test
  @Timeout(120)
  void keepsAFileCompleteThatIsLinkedDuringItsDeletion() throws Exception {
    Path backup = directory.resolve("backup");
    for (int round = 0; round < 2000; round++) {
      Path segment = directory.resolve("segment");
      try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.setLength(FILE_BYTES);
      }
      var started = new CountDownLatch(1);
      var isLinked = new FutureTask<>(() -> linkUntilDeleted(segment, backup, started));
      Thread.ofPlatform().start(isLinked);
      started.await();

      GradualDeletion.deleteIfExists(segment);

      if (isLinked.get()) {
        assertThat(backup).hasSize(FILE_BYTES);
        Files.delete(backup);
      }
    }
  }

  /** Returns whether {@code link} existed when {@code path} was deleted. */
  private static boolean linkUntilDeleted(Path path, Path link, CountDownLatch started)
      throws IOException {
    try {
      while (true) {
        Files.createLink(link, path);
        if (Files.notExists(path)) {
          return true;
        }
        Files.delete(link);
        started.countDown();
      }
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Test
  @Timeout(60)
  void keepsAFileCompleteUntilItsLastReaderCloses() throws IOException, InterruptedException {
    Path path = createFile("snapshot");
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File reader = disk.openFile("snapshot")) {
      disk.openFile("snapshot").close();

      disk.deleteFile("snapshot");
      awaitTruncationOfAnotherFile();

      assertThat(path).doesNotExist();
      assertThat(reader.getSize()).isEqualTo(FILE_BYTES);
    }
  }

  @Test
  @Timeout(60)
  void keepsAFileCompleteForAReaderInAnotherProcess() throws IOException, InterruptedException {
    Path path = createFile("snapshot");
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SizePrinter.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader sizes = reader.inputReader(UTF_8)) {
      assertThat(sizes.readLine()).asInt().isEqualTo(FILE_BYTES);

      GradualDeletion.deleteIfExists(path);
      awaitTruncationOfAnotherFile();
      reader.getOutputStream().close();

      assertThat(sizes.readLine()).asInt().isEqualTo(FILE_BYTES);
    } finally {
      reader.destroy();
    }
  }

  /** Prints the size of an open file before and after the end of its standard input. */
  static final class SizePrinter {
    private SizePrinter() {}

    static void main(String[] arguments) throws IOException {
      try (FileDisk disk = FileDisk.openReadOnly(Path.of(arguments[0]));
          Disk.File file = disk.openFile("snapshot")) {
        // A second reader must not release the lock of the first.
        disk.openFile("snapshot").close();
        System.out.println(file.getSize());
        System.in.readAllBytes();
        System.out.println(file.getSize());
      }
    }
  }

  /** One thread truncates all files, so earlier deletions have had their steps by then. */
  private void awaitTruncationOfAnotherFile() throws IOException, InterruptedException {
    Path segment = createFile("segment");
    try (FileChannel deleted = FileChannel.open(segment)) {
      GradualDeletion.deleteIfExists(segment);
      assertThat(segment).doesNotExist();
      while (deleted.size() > FILE_BYTES / 4) {
        Thread.sleep(10);
      }
    }
  }

  private Path createFile(String name) throws IOException {
    return Files.write(directory.resolve(name), new byte[FILE_BYTES]);
  }
}
