package org.baton.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.core.platform.SharedMemory;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class MappedSharedMemoryTest {
  /** Three entries fill a segment. */
  private static final int ENTRY_BYTES = 1_200_000;

  @TempDir Path parent;

  @Test
  void entryIsFoundOnlyOnItsHostAndUnderItsKey() throws IOException {
    try (var writer = open("a");
        var reader = open("a");
        var otherHost = open("b")) {
      publish(writer, 1).release();

      assertThat(reader.getId()).isEqualTo(writer.getId()).isNotEqualTo(otherHost.getId());
      verifyAndRelease(reader.find(createKey(1)), 1);
      assertThat(reader.find(createKey(2))).isNull();
      assertThat(reader.find(new SharedMemory.Key(4, createKey(1).block()))).isNull();
      assertThat(otherHost.find(createKey(1))).isNull();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readerHasNoWritableMappingOfASegment() throws IOException {
    try (var reader = open("a")) {
      try (var writer = open("a")) {
        publish(writer, 1).release();
      }
      verifyAndRelease(reader.find(createKey(1)), 1);

      assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
          .filteredOn(line -> line.contains("segment-" + Long.toHexString(reader.getId())))
          .singleElement()
          .asString()
          .contains(" r--s ");
    }
  }

  @Test
  void releasedSegmentsAreReusedAndHeldOnesAreNot() throws IOException {
    try (var writer = open("a");
        var reader = open("a")) {
      publish(writer, 1).release();
      ByteBuf held = reader.find(createKey(1));

      LongStream.rangeClosed(2, 60).forEach(sequence -> publish(writer, sequence).release());

      assertThat(listFiles("segment")).hasSize(2);
      assertThat(reader.find(createKey(10))).isNull();
      verifyAndRelease(held, 1);
    }
  }

  @Test
  void bufferOfAStoppedMemberSurvivesEvictionAndTheWriter() throws IOException {
    ByteBuf held;
    try (var writer = open("a");
        var stopped = open("a")) {
      publish(writer, 1).release();
      held = stopped.find(createKey(1));

      writer.evictUnchanged();
      writer.evictUnchanged();
      assertThat(listFiles("segment")).isEmpty();
      LongStream.rangeClosed(2, 9).forEach(sequence -> publish(writer, sequence).release());
      verifyAndRelease(stopped.find(createKey(9)), 9);
    }

    assertThat(parent).isEmptyDirectory();
    verifyAndRelease(held, 1);
  }

  @Test
  void incompleteEntryIsInvisibleAndDelaysNoOtherWriter() throws IOException {
    try (var paused = open("a");
        var other = open("a")) {
      ByteBuf late =
          paused.publish(
              createKey(1),
              ENTRY_BYTES,
              target -> {
                assertThat(other.find(createKey(1))).isNull();
                other.evictUnchanged();
                other.evictUnchanged();
                publish(other, 2).release();
                fill(target, 1);
              });

      assertThat(late).isNull();
      verifyAndRelease(paused.find(createKey(2)), 2);
    }
  }

  @Test
  void publishReturnsNullWhenNoFileCanBeCreated() throws IOException {
    try (var member = open("a")) {
      Path directory = listFiles("baton").getFirst();
      Files.move(directory, parent.resolve("moved"));

      assertThat(publish(member, 1)).isNull();
    }
  }

  @Test
  void directoryThatOthersCanReadIsRefused() throws IOException {
    Path directory;
    try (var _ = open("a")) {
      directory = listFiles("baton").getFirst();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
          .isEqualTo("rwx------");
    }
    Files.setPosixFilePermissions(
        Files.createDirectory(directory), PosixFilePermissions.fromString("rwxr-xr-x"));

    assertThatThrownBy(() -> open("a")).hasMessageContaining("mode 700");
  }

  @Test
  void interruptedOpenDeletesTheDirectory() {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> open("a")).isInstanceOf(IOException.class);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }

    assertThat(parent).isEmptyDirectory();
  }

  @Test
  void interruptedCloseDeletesTheDirectory() throws IOException {
    try (var _ = open("a")) {
      Thread.currentThread().interrupt();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }

    assertThat(parent).isEmptyDirectory();
  }

  @Test
  void entriesStayIntactWhileAnotherProcessWritesEvictsAndIsKilled() throws Exception {
    try (var reader = open("a")) {
      String java = ProcessHandle.current().info().command().orElseThrow();
      Process writer =
          new ProcessBuilder(
                  java,
                  "-cp",
                  System.getProperty("java.class.path"),
                  EndlessWriter.class.getName(),
                  parent.toString())
              .start();
      try {
        int foundCount = 0;
        for (long attempt = 0; foundCount < 500; attempt++) {
          assertThat(writer.isAlive()).isTrue();
          long sequence = attempt % EndlessWriter.KEY_COUNT;
          ByteBuf bytes = reader.find(createKey(sequence));
          if (bytes != null) {
            verifyAndRelease(bytes, sequence);
            foundCount++;
          }
        }
      } finally {
        writer.destroyForcibly().waitFor();
      }
      verifyAndRelease(publish(reader, 1), 1);
    }

    assertThat(parent).isEmptyDirectory();
  }

  /** Overwrites and evicts segments until its parent process kills it or exits. */
  static final class EndlessWriter {
    static final int KEY_COUNT = 16;

    public static void main(String[] arguments) throws IOException {
      var memory = MappedSharedMemory.open(Path.of(arguments[0]), "group", "a");
      ProcessHandle parentProcess = ProcessHandle.current().parent().orElseThrow();
      for (long count = 0; parentProcess.isAlive(); count++) {
        publish(memory, count % KEY_COUNT).release();
        if (count % 50 == 0) {
          memory.evictUnchanged();
          memory.evictUnchanged();
        }
      }
    }
  }

  private MappedSharedMemory open(String host) throws IOException {
    return MappedSharedMemory.open(parent, "group", host);
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(parent)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  private static SharedMemory.Key createKey(long sequence) {
    return new SharedMemory.Key(3, new BlockId(7, sequence));
  }

  private static ByteBuf publish(SharedMemory memory, long sequence) {
    return memory.publish(createKey(sequence), ENTRY_BYTES, target -> fill(target, sequence));
  }

  private static ByteBuffer fill(ByteBuffer target, long sequence) {
    byte[] bytes = new byte[ENTRY_BYTES];
    Arrays.fill(bytes, (byte) sequence);
    return target.put(bytes).flip();
  }

  private static void verifyAndRelease(ByteBuf bytes, long sequence) {
    assertThat(bytes.nioBuffer().mismatch(fill(ByteBuffer.allocate(ENTRY_BYTES), sequence)))
        .isEqualTo(-1);
    bytes.release();
  }
}
