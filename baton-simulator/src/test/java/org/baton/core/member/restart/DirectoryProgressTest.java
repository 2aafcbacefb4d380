package org.baton.core.member.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.MemberSample;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** The work between two progress reports of a restart does not grow with the size of its files. */
final class DirectoryProgressTest {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int CHUNK_COUNT = 32;
  private static final int SINGLE_SEGMENT_BYTES = 64 << 20;

  @FunctionalInterface
  private interface DirectoryTask {
    void run(DataDirectory directory) throws IOException;
  }

  private final SimulatedDisk disk = new SimulatedDisk();
  private long reportedCount;
  private long maxUnreportedCount;

  @Test
  void exportReportsProgressWhileItSkipsEntries() throws IOException {
    Inventory.Extent extent = writeArchive(SINGLE_SEGMENT_BYTES);
    var file = new StoredFile.Segment(extent, createPosition(CHUNK_COUNT - 1));

    long byteCount =
        measureMaxUnreportedCount(
            disk::getReadBytes, it -> it.exportFile(file, OutputStream.nullOutputStream()));

    assertThat(byteCount).isBetween(1L, 2L * CHUNK_BYTES);
  }

  @Test
  void retirementOfAnArchiveReportsEachOperation() throws IOException {
    Inventory.Extent extent = writeArchive(CHUNK_BYTES);

    long operationCount =
        measureMaxUnreportedCount(
            disk::getOperationCount, it -> it.retireArchives(List.of(extent), 0));

    assertThat(operationCount).isEqualTo(1);
  }

  /** Returns the largest increase of {@code counter} without a progress report in {@code task}. */
  private long measureMaxUnreportedCount(LongSupplier counter, DirectoryTask task)
      throws IOException {
    reportedCount = counter.getAsLong();
    Runnable onProgress =
        () -> {
          maxUnreportedCount = Math.max(maxUnreportedCount, counter.getAsLong() - reportedCount);
          reportedCount = counter.getAsLong();
        };
    task.run(new DataDirectory(disk, onProgress));
    onProgress.run();
    return maxUnreportedCount;
  }

  private Inventory.Extent writeArchive(long segmentBytes) throws IOException {
    Archive archive = new Archive(disk, "g000000000001_000000001");
    try (ArchiveWriter writer = archive.createWriter(ArchivePosition.ORIGIN, segmentBytes)) {
      for (int slotIndex = 1; slotIndex <= CHUNK_COUNT; slotIndex++) {
        writer.append(createPosition(slotIndex), List.of(), ByteBuffer.allocate(CHUNK_BYTES));
        writer.sync();
        writer.endFullSegment();
      }
    }
    ArchivePosition end = createPosition(CHUNK_COUNT);
    return new Inventory.Extent(
        archive.getName(),
        ArchiveCatalog.getGeneration(archive),
        false,
        ArchivePosition.ORIGIN,
        end,
        false,
        end,
        MemberSample.EMPTY);
  }

  private static ArchivePosition createPosition(long slotIndex) {
    return new ArchivePosition(slotIndex, slotIndex);
  }
}
