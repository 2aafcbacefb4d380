package org.baton.runtime.memory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.NodeRegion;
import org.baton.core.memory.PinnedRecords;
import org.baton.core.memory.Reserve;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class NodeDirectoryTest {
  private final List<NodeDirectory> members = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeMembers() {
    members.forEach(NodeDirectory::close);
  }

  @Test
  void sharedMemoryIdNamesTheDirectoryTheGroupAndTheHost() throws IOException {
    Path alias = Files.createSymbolicLink(directory.resolve("alias"), directory);
    Path other = Files.createDirectory(directory.resolve("other"));

    assertThat(NodeDirectory.computeSharedMemoryId(directory, "group", "host"))
        .isEqualTo(NodeDirectory.computeSharedMemoryId(alias, "group", "host"))
        .isNotIn(
            0L,
            NodeDirectory.computeSharedMemoryId(other, "group", "host"),
            NodeDirectory.computeSharedMemoryId(directory, "other", "host"),
            NodeDirectory.computeSharedMemoryId(directory, "group", "other"));
    Files.delete(other);
    assertThat(NodeDirectory.computeSharedMemoryId(other, "group", "host")).isZero();
  }

  @Test
  void mappingsOfOneOffsetShareTheirBytesAndAreAlignedForHugePages() throws IOException {
    NodeFile file = NodeFile.create(directory.resolve("node"));
    long offset = 3 << 16;
    MemorySegment writable = file.map(FileChannel.MapMode.READ_WRITE, offset, 5 << 20);
    MemorySegment readable = file.map(FileChannel.MapMode.READ_ONLY, offset + 4096, 5 << 20);

    writable.asByteBuffer().putLong(4096, 17);

    assertThat(readable.asByteBuffer().getLong(0)).isEqualTo(17);
    assertThat(readable.isReadOnly()).isTrue();
    assertThat(writable.address() % NodeFile.HUGE_PAGE_BYTES).isEqualTo(offset);
    assertThat(readable.address() % NodeFile.HUGE_PAGE_BYTES).isEqualTo(offset + 4096);
    file.close();
  }

  @Test
  void recordIsSplitOverTheOnlyTwoFreeChunks() {
    NodeMemory first = addMember().createNode();
    NodeMemory second = addMember().attachToNode(1).orElseThrow();
    LogWriter writer = requireNonNull(first.tryTakeOver(0));
    int chunkBytes = first.getChunkBytes();
    while (writer.measureSpace().freeBytes() > 0) {
      writer.append(1, chunkBytes - 24, _ -> {});
    }
    writer.commit();
    List<PinnedRecords> pins =
        List.of(
            requireNonNull(first.tryPinRecords(0, chunkBytes / 2)),
            requireNonNull(second.tryPinRecords(5L * chunkBytes / 2, 5L * chunkBytes / 2 + 8)),
            requireNonNull(second.tryPinRecords(9L * chunkBytes / 2, writer.getEnd())));
    writer.truncate(writer.getEnd());
    writer.commit();
    assertThat(writer.measureSpace().freeBytes()).isEqualTo(2L * chunkBytes);
    byte[] body = new byte[1_500_001];
    new Random(1).nextBytes(body);

    long position = writer.tryAppend(2, body.length, Reserve.NONE, buffer -> buffer.put(body));

    assertThat(writer.read(position)).isEqualTo(ByteBuffer.wrap(body));
    assertThat(writer.read(position).isDirect()).isTrue();
    pins.forEach(PinnedRecords::close);
    writer.close();
  }

  @Test
  void logContinuesBeyondPositionsOf32Bits() {
    NodeMemory first = addMember().createNode();
    NodeMemory second = addMember().attachToNode(1).orElseThrow();
    LogWriter writer = requireNonNull(first.tryTakeOver(0));
    LogReader reader = requireNonNull(second.openReader());
    int byteCount = 1_500_000;

    for (int term = 1; writer.getEnd() < 5L << 30; term++) {
      for (int count = 0; count < 500; count++) {
        long end = writer.getEnd();
        long position =
            writer.append(1, byteCount, body -> body.putLong(byteCount - Long.BYTES, end));
        writer.truncate(position);
        assertThat(writer.commit()).isTrue();
        assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
        assertThat(reader.read(position).getLong(byteCount - Long.BYTES)).isEqualTo(end);
        reader.release(position);
      }
      writer.close();
      writer = requireNonNull((term % 2 == 0 ? first : second).tryTakeOver(term));
    }

    writer.close();
    reader.close();
  }

  @ParameterizedTest(name = "{0} MiB free, a memory limit of {1} MiB")
  @CsvSource({
    "64000, 128000, 256",
    "1024, 2048, 256",
    "512, 128000, 128",
    "250, 128000, 64",
    "64000, 1024, 128",
    "64000, 512, 64"
  })
  void logFitsTheFileSystemAndTheMemoryLimit(long free, long limit, long expected)
      throws IOException {
    assertThat(MappedRegion.computeLogBytes(free << 20, limit << 20)).isEqualTo(expected << 20);
  }

  @ParameterizedTest(name = "{0} MiB free, a memory limit of {1} MiB")
  @CsvSource({"64, 128000", "64000, 256"})
  void hostWithTooLittleMemoryGetsNoLog(long free, long limit) {
    assertThatThrownBy(() -> MappedRegion.computeLogBytes(free << 20, limit << 20))
        .hasMessageContaining("they are %d and %d MiB", free, limit);
  }

  @Test
  void secondMemberAllocatesTheLogWithinItsLimit() {
    NodeMemory creator = addMember().createNode();
    assertThat(creator.getLogCapacityBytes()).isZero();
    members.add(
        new NodeDirectory(
            Optional.of(directory),
            24 << 20,
            2,
            Thread.ofPlatform().daemon().factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory())));

    assertThat(members.getLast().attachToNode(1)).isPresent();
    assertThat(addMember().attachToNode(1)).isPresent();

    assertThat(creator.getLogCapacityBytes()).isEqualTo(24 << 20);
  }

  @Test
  void followerReadsARecordInTheExtensionOfTheLog() {
    LogWriter writer = requireNonNull(addMember().createNode().tryTakeOver(0));
    members.add(
        new NodeDirectory(
            Optional.of(directory),
            10 << 20,
            2,
            Thread.ofPlatform().daemon().factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory())));
    LogReader reader = requireNonNull(members.getLast().attachToNode(1).orElseThrow().openReader());
    byte[] bytes = new byte[3 << 20];
    new Random(1).nextBytes(bytes);
    assertThat(writer.tryAppend(1, bytes.length, Reserve.NONE, body -> body.put(bytes)))
        .isEqualTo(NodeMemory.NO_POSITION);

    assertThat(writer.tryExtendLog(bytes.length)).isTrue();
    long position = writer.tryAppend(1, bytes.length, Reserve.NONE, body -> body.put(bytes));
    writer.commit();

    assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
    assertThat(reader.read(position)).isEqualTo(ByteBuffer.wrap(bytes));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerWakesTheThreadOfEachFollowerThatIsFree(boolean isDelivering)
      throws InterruptedException {
    LogWriter writer = requireNonNull(addMember().createNode().tryTakeOver(0));
    List<CountDownLatch> readRecords = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      NodeMemory follower = addMember().attachToNode(1).orElseThrow();
      CountDownLatch hasRun = new CountDownLatch(1);
      CountDownLatch hasRead = new CountDownLatch(1);
      Runnable task = () -> (follower.getState().end() == 0 ? hasRun : hasRead).countDown();
      follower.setDelivering(isDelivering);
      if (isDelivering) {
        follower.setNodeThreadTask(
            () -> {
              task.run();
              return Long.MAX_VALUE;
            });
      } else {
        follower.setDeliveryTask(task);
      }
      assertThat(hasRun.await(30, SECONDS)).isTrue();
      readRecords.add(hasRead);
    }

    writer.append(1, new byte[1]);
    writer.commit();
    writer.wakeFollowers();

    for (CountDownLatch hasRead : readRecords) {
      assertThat(hasRead.await(30, SECONDS)).isTrue();
    }
  }

  @Test
  void recordsAreReadThroughAReadOnlyMapping() throws IOException {
    LogWriter writer = requireNonNull(addMember().createNode().tryTakeOver(0));
    assertThat(addMember().attachToNode(1)).isPresent();

    long address = MemorySegment.ofBuffer(writer.read(writer.append(1, new byte[8]))).address();

    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .map(line -> line.split("[- ]", 3))
        .filteredOn(fields -> Long.parseUnsignedLong(fields[0], 16) <= address)
        .filteredOn(fields -> address < Long.parseUnsignedLong(fields[1], 16))
        .map(fields -> fields[2].substring(0, 4))
        .containsExactly("r--s");
  }

  @Test
  void logContinuesAfterItsFileIsDeleted() throws IOException {
    LogWriter writer = requireNonNull(addMember().createNode().tryTakeOver(0));
    LogReader reader = requireNonNull(addMember().attachToNode(1).orElseThrow().openReader());
    Files.delete(getFile());

    long position = writer.append(1, 20 << 20, body -> body.putLong(19 << 20, 42));
    writer.commit();

    assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
    assertThat(reader.read(position).getLong(19 << 20)).isEqualTo(42);
    assertThat(addMember().attachToNode(1)).isEmpty();
  }

  @Test
  void fileIsDeletedWithTheLastView() {
    LogWriter writer = requireNonNull(addMember().createNode().tryTakeOver(0));
    assertThat(addMember().attachToNode(1)).isPresent();
    ByteBuffer body = writer.read(writer.append(1, new byte[] {42}));

    closeMembers();

    assertThat(addMember().attachToNode(1)).isEmpty();
    assertThat(body.get(0)).isEqualTo((byte) 42);
    Thread.currentThread().interrupt();
    writer.close();
    assertThat(Thread.interrupted()).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void fileThatOthersCanReadIsRefused() throws IOException {
    addMember().createNode();
    Files.setPosixFilePermissions(getFile(), PosixFilePermissions.fromString("rw-r--r--"));

    assertThat(addMember().attachToNode(1)).isEmpty();
  }

  @Test
  void nodeIsPrivateIfItsFileCannotBeCreated() throws IOException {
    Files.delete(directory);

    assertThat(addMember().createNode().isShared()).isFalse();
  }

  @Test
  void interruptedCreationLeavesNoFile() {
    Thread.currentThread().interrupt();
    addMember().createNode();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  private NodeDirectory addMember() {
    members.add(
        new NodeDirectory(
            Optional.of(directory),
            NodeRegion.DEFAULT_LOG_BYTES,
            members.size() + 1L,
            Thread.ofPlatform().daemon().factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory())));
    return members.getLast();
  }

  private Path getFile() {
    return directory.resolve("baton-node-1");
  }
}
