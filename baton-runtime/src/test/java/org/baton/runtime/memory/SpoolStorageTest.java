package org.baton.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.baton.core.memory.NodeRegion;
import org.baton.core.memory.NodeSpool;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Isolated("one case changes java.io.tmpdir")
class SpoolStorageTest {
  private static final int BATCH_BYTES = 3 << 20;

  /** Names the spool's directory, which concurrent runs of this test must not share. */
  private final long nodeId = new SplittableRandom().nextLong(1, Long.MAX_VALUE / 2);

  private final Path spoolPath =
      SpoolDirectory.getTemporaryDirectory()
          .resolve("baton-node-" + Long.toHexString(nodeId) + ".spool");
  private final List<NodeDirectory> members = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeMembers() {
    members.forEach(NodeDirectory::close);
  }

  @Test
  void memberReadsTheBatchesOfOneThatHasLeftAndTheLastDeletesThem() throws IOException {
    NodeSpool writer = addMember(true).createNode().getSpool();
    NodeSpool reader = addMember(true).attachToNode(nodeId).orElseThrow().getSpool();
    addBatches(writer, 3);

    members.getFirst().close();

    assertBatchesAreReadable(reader, 3);
    members.getLast().close();
    assertThat(spoolPath).doesNotExist();
  }

  @Test
  @KnownIssue(
      value = "O61: a former delegate's files stay in a temporary directory of its own",
      failure = "(?s).*Expecting path:.*\\.spool.*not to exist.*")
  void delegateWithItsOwnTemporaryDirectoryLeavesNoFiles(@TempDir Path ownDirectory)
      throws IOException {
    String sharedDirectory = System.setProperty("java.io.tmpdir", ownDirectory.toString());
    try {
      addBatches(addMember(true).createNode().getSpool(), 3);
    } finally {
      System.setProperty("java.io.tmpdir", sharedDirectory);
    }
    assertThat(addMember(true).attachToNode(nodeId)).isPresent();

    members.forEach(NodeDirectory::close);

    assertThat(ownDirectory.resolve(spoolPath.getFileName())).doesNotExist();
  }

  @Test
  void directoryExistsOnlyWhileItHasBatches() throws IOException {
    NodeSpool spool = addMember(true).createNode().getSpool();
    addBatches(spool, 3);

    spool.deleteBatches(2);
    assertBatchesAreReadable(spool, 1);
    spool.deleteBatches(3);

    assertThat(spoolPath).doesNotExist();
  }

  @Test
  void changedAndTruncatedFilesAreRefused() throws IOException {
    NodeSpool spool = addMember(true).createNode().getSpool();
    addBatches(spool, 2);
    Files.write(spoolPath.resolve("0"), new byte[BATCH_BYTES]);
    Files.write(spoolPath.resolve("1"), new byte[BATCH_BYTES - 1]);
    List<NodeSpool.Batch> batches = spool.listBatchesAfter(0);

    assertThatThrownBy(() -> readBatch(spool, batches.get(0))).hasMessageContaining("checksum");
    assertThatThrownBy(() -> readBatch(spool, batches.get(1))).hasMessageContaining("lacks");
  }

  @Test
  void directoryThatOthersCanReadGetsNoMessage() throws IOException {
    NodeSpool spool = addMember(true).createNode().getSpool();
    Files.createDirectory(spoolPath);
    try {
      Files.setPosixFilePermissions(spoolPath, PosixFilePermissions.fromString("rwxr-xr-x"));

      assertThatThrownBy(() -> addBatches(spool, 1)).hasMessageContaining("mode 700");
      assertThat(spoolPath).isEmptyDirectory();
      assertThat(spool.listBatchesAfter(0)).isEmpty();
    } finally {
      Files.delete(spoolPath);
    }
  }

  /** A call that an interrupt can end makes the interrupting thread wait for a hung device. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptEndsNoReadOrWrite(boolean sharesMemory) throws IOException {
    NodeSpool spool = addMember(sharesMemory).createNode().getSpool();
    Thread.currentThread().interrupt();
    try {
      addBatches(spool, 1);

      assertBatchesAreReadable(spool, 1);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void privateNodeKeepsBatchesAcrossSegments() throws IOException {
    NodeSpool spool = addMember(false).createNode().getSpool();
    addBatches(spool, 25);

    spool.deleteBatches(13);
    assertBatchesAreReadable(spool, 12);
    spool.deleteBatches(25);
    addBatches(spool, 2);

    assertBatchesAreReadable(spool, 2);
  }

  private static void addBatches(NodeSpool spool, int batchCount) throws IOException {
    for (int slotIndex = 1; slotIndex <= batchCount; slotIndex++) {
      ByteBuffer content = createContent(slotIndex);
      List<ByteBuffer> parts = List.of(content.slice(0, 10), content.slice(10, BATCH_BYTES - 10));
      assertThat(spool.hasSpace()).isTrue();
      assertThat(spool.tryAddBatch(slotIndex - 1, slotIndex, 0, parts)).isTrue();
    }
  }

  private static void assertBatchesAreReadable(NodeSpool spool, int batchCount) throws IOException {
    assertThat(spool.listBatchesAfter(0)).hasSize(batchCount);
    for (NodeSpool.Batch batch : spool.listBatchesAfter(0)) {
      assertThat(readBatch(spool, batch)).isEqualTo(createContent(batch.lastSlot()));
    }
  }

  private static ByteBuffer readBatch(NodeSpool spool, NodeSpool.Batch batch) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(batch.byteCount());
    spool.readBatch(batch, content);
    return content;
  }

  private static ByteBuffer createContent(long slotIndex) {
    byte[] bytes = new byte[BATCH_BYTES];
    new SplittableRandom(slotIndex).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private NodeDirectory addMember(boolean sharesMemory) {
    members.add(
        new NodeDirectory(
            sharesMemory ? Optional.of(directory) : Optional.empty(),
            NodeRegion.DEFAULT_LOG_BYTES,
            nodeId + members.size(),
            Thread.ofPlatform().daemon().factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory())));
    return members.getLast();
  }
}
