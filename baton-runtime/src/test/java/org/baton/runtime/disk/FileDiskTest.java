package org.baton.runtime.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.EntryBlock;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir private Path directory;

  @Test
  void interruptedInspectionReportsNoDamage() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      var archive = new Archive(disk, "g1");
      try (var snapshot = archive.createSnapshot(ArchivePosition.ORIGIN)) {
        snapshot.commit();
      }

      Thread.currentThread().interrupt();
      try {
        assertThatThrownBy(archive::inspect).isInstanceOf(ClosedChannelException.class);
      } finally {
        Thread.interrupted();
      }
    }
  }

  @Test
  void openReturnsWhileTheLockHangsAndCallsWaitForIt() throws Exception {
    // Opening a FIFO for writing blocks until it has a reader.
    Path lockPath = directory.resolve("lock");
    assertThat(new ProcessBuilder("mkfifo", lockPath.toString()).start().waitFor()).isZero();
    Files.createFile(directory.resolve("view"));

    try (FileDisk disk =
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> FileDisk.open(directory))) {
      var listing = new FutureTask<>(disk::listFiles);
      Thread.ofPlatform().daemon().start(listing);
      assertThatThrownBy(() -> listing.get(200, MILLISECONDS)).isInstanceOf(TimeoutException.class);

      try (var _ = Files.newInputStream(lockPath)) {
        assertThat(listing.get()).containsExactly("view");
      }
    }
  }

  @Test
  void readOnlyDiskReadsBesideWriter() throws IOException {
    byte[] payload = new byte[300_000];
    new Random(1).nextBytes(payload);
    // More buffers than one writev call takes.
    List<ByteBuffer> parts =
        IntStream.range(0, 3000)
            .mapToObj(index -> ByteBuffer.wrap(payload, index * 100, 100))
            .toList();
    List<EntryBlock> blocks =
        IntStream.range(0, parts.size())
            .mapToObj(index -> new EntryBlock(new BlockId(1, index), 2, 1, () -> parts.get(index)))
            .toList();
    Path nested = directory.resolve("missing/data");

    try (FileDisk disk = FileDisk.open(nested);
        ArchiveWriter writer = new Archive(disk, "g1").createWriter(ArchivePosition.ORIGIN, 1)) {
      writer.append(new ArchivePosition(1, 5), blocks, ByteBuffer.allocate(0));
      writer.append(new ArchivePosition(2, 9), blocks, ByteBuffer.allocate(0));
      writer.sync();
      RecordFiles.write(disk, "view", new byte[] {1});
      RecordFiles.write(disk, "view", payload);

      FileDisk readOnly = FileDisk.openReadOnly(nested);
      try (ArchiveReader reader = new Archive(readOnly, "g1").readFromIndex(1)) {
        assertThat(reader.readNext().blocks()).isEqualTo(parts);
        assertThat(reader.readNext().blocks()).isEqualTo(parts);
        assertThat(reader.readNext()).isNull();
      }
      assertThat(RecordFiles.read(readOnly, "view")).contains(payload);
      assertThat(readOnly.listFiles()).hasSize(3);
      assertThatThrownBy(() -> readOnly.deleteFile("view")).hasMessageContaining("read-only");
    }
    assertThat(Files.getPosixFilePermissions(nested))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void lockExcludesThisAndOtherProcessesUntilClosed() throws Exception {
    Path data = directory.resolve("data");
    try (FileDisk _ = FileDisk.open(data)) {
      Path alias = Files.createSymbolicLink(directory.resolve("alias"), data);
      assertThatThrownBy(() -> FileDisk.open(alias))
          .hasMessage("data directory " + alias + " is in use by another member");
      assertThat(openInOtherProcess(data)).contains("is in use by another member");
    }
    assertThat(openInOtherProcess(data)).isEqualTo("opened");
    FileDisk.open(data).close();
  }

  @Test
  void deletedDirectoryIsCreatedAndLockedAgain() throws Exception {
    Path data = directory.resolve("data");
    try (FileDisk disk = FileDisk.open(data)) {
      Files.delete(data.resolve("lock"));
      Files.delete(data);

      RecordFiles.write(disk, "view", new byte[] {1});

      assertThat(openInOtherProcess(data)).contains("is in use by another member");
    }
  }

  @Test
  void replacedLockFileIsLockedAgain() throws Exception {
    try (FileDisk disk = FileDisk.open(directory)) {
      Files.delete(directory.resolve("lock"));
      Files.createFile(directory.resolve("lock"));

      assertThat(disk.listFiles()).isEmpty();

      assertThat(openInOtherProcess(directory)).contains("is in use by another member");
    }
  }

  @Test
  void appendDoesNotHideTruncation() throws IOException {
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File file = disk.createFile("log")) {
      file.append(ByteBuffer.allocate(100));
      Files.write(directory.resolve("log"), new byte[0]);
      file.append(ByteBuffer.allocate(10));
      assertThat(file.getSize()).isEqualTo(10);
    }
  }

  @Test
  void syncOfTruncatedSegmentFails() throws IOException {
    try (FileDisk disk = FileDisk.open(directory);
        ArchiveWriter writer = new Archive(disk, "g1").createWriter(ArchivePosition.ORIGIN)) {
      writer.append(new ArchivePosition(1, 1), List.of(), ByteBuffer.allocate(100));
      Files.write(directory.resolve(disk.listFiles().getFirst()), new byte[0]);
      assertThatThrownBy(writer::sync).hasMessageContaining("has 0 bytes");
    }
  }

  @Test
  void noWriteFollowsClose() throws Exception {
    FileDisk disk = FileDisk.open(directory);
    Disk.File file = disk.createFile("log");
    var started = new CountDownLatch(1);
    var writes =
        new FutureTask<Void>(
            () -> {
              while (true) {
                file.append(ByteBuffer.allocate(4096));
                started.countDown();
              }
            });
    Thread.ofPlatform().daemon().start(writes);
    started.await();

    disk.close();
    long sizeAtClose = Files.size(directory.resolve("log"));

    assertThatThrownBy(writes::get).hasMessageEndingWith("is closed");
    assertThat(directory.resolve("log")).hasSize(sizeAtClose);
    assertThatThrownBy(() -> disk.renameFile("log", "view")).hasMessageEndingWith("is closed");
  }

  @Test
  void namesUnusablePath() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> FileDisk.open(file)).hasMessageEndingWith("is not a directory");
    assertThatThrownBy(() -> FileDisk.openReadOnly(directory.resolve("absent")))
        .hasMessageEndingWith("absent does not exist");
    assertThatThrownBy(() -> FileDisk.openReadOnly(directory).openFile("../file"))
        .hasMessage("'../file' is not a data file name");
  }

  private static String openInOtherProcess(Path data) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                OpenProcess.class.getName(),
                data.toString())
            .start();
    String output = process.inputReader().readLine();
    process.waitFor();
    return output;
  }

  static final class OpenProcess {
    static void main(String[] arguments) {
      try (FileDisk _ = FileDisk.open(Path.of(arguments[0]))) {
        System.out.println("opened");
      } catch (IOException e) {
        System.out.println(e.getMessage());
      }
    }
  }
}
