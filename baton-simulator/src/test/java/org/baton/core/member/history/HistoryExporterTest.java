package org.baton.core.member.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.baton.api.Compression;
import org.baton.core.member.transfer.MonitoredExport;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request for the end of a large segment can succeed on a slow disk. */
final class HistoryExporterTest {
  private static final int ENTRY_BYTES = 64 << 10;
  private static final int ENTRY_COUNT = 32;
  private static final Generation GENERATION = new Generation(1, 0);

  private final SimulatedDisk disk = new SimulatedDisk();
  private final HistoryExporter exporter =
      new HistoryExporter(disk, Compression.NONE, () -> 0, _ -> 0);

  @BeforeEach
  void writeSegment() throws IOException {
    Archive archive = new Archive(disk, "g000000000001_000000001");
    try (ArchiveWriter writer = archive.createWriter(ArchivePosition.ORIGIN, Long.MAX_VALUE)) {
      for (int index = 1; index <= ENTRY_COUNT; index++) {
        writer.append(
            new ArchivePosition(index, index), List.of(), ByteBuffer.allocate(ENTRY_BYTES));
      }
      writer.sync();
    }
  }

  @Test
  void repeatedRequestForEntriesDoesNotReadTheSkippedOnesAgain() throws IOException {
    var request =
        new HistoryRequest.Entries(GENERATION, HistoryStart.atIndex(ENTRY_COUNT), ENTRY_COUNT, 1);
    var firstReply = new ByteArrayOutputStream();
    exporter.exportEntries(request, new DataOutputStream(firstReply));
    long firstReadBytes = disk.getReadBytes();

    var secondReply = new ByteArrayOutputStream();
    exporter.exportEntries(request, new DataOutputStream(secondReply));

    assertThat(secondReply.toByteArray())
        .hasSizeGreaterThan(ENTRY_BYTES)
        .isEqualTo(firstReply.toByteArray());
    assertThat(disk.getReadBytes() - firstReadBytes).isLessThan(4L * ENTRY_BYTES);
  }

  @Test
  void searchForASegmentCountsAsProgressOnce() throws IOException {
    var absentEnd = new ArchivePosition(ENTRY_COUNT + 1, ENTRY_COUNT + 1);
    var export =
        (MonitoredExport)
            exporter.prepareSegment(new HistoryRequest.Segment(GENERATION, absentEnd));
    assertThat(export.hasProgress().getAsBoolean()).isFalse();

    export.writeTo(OutputStream.nullOutputStream());

    assertThat(export.hasProgress().getAsBoolean()).isTrue();
    assertThat(export.hasProgress().getAsBoolean()).isFalse();
  }
}
