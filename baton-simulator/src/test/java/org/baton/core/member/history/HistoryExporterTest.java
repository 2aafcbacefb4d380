package org.baton.core.member.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import org.baton.api.Compression;
import org.baton.core.member.transfer.MonitoredExport;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request for the end of a large segment can succeed on a slow disk. */
final class HistoryExporterTest {
  private static final int ENTRY_BYTES = 64 << 10;
  private static final int ENTRY_COUNT = 32;
  private static final Generation GENERATION = new Generation(1, 0);

  private final SimulatedDisk disk = new SimulatedDisk();
  private final HistoryExporter exporter =
      new HistoryExporter(createFailingDisk(), Compression.NONE, () -> 0, _ -> 0);
  private String unreadablePrefix = "none";

  @BeforeEach
  void writeSegment() throws IOException {
    writeArchive("g000000000001_000000001");
  }

  private void writeArchive(String name) throws IOException {
    Archive archive = new Archive(disk, name);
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

  @ParameterizedTest
  @ValueSource(strings = {"g000000000001_000000001", "g000000000001_000000002"})
  void unreadableArchiveHidesNoOtherCopy(String unreadableName) throws IOException {
    exportAfterSlot(0);
    writeArchive("g000000000001_000000002");
    unreadablePrefix = unreadableName;

    // The first request continues the bookmark in the older archive.
    assertThat(exportAfterSlot(1)).isTrue();
    assertThat(exportAfterSlot(10)).isTrue();
    var segment = new ByteArrayOutputStream();
    exporter
        .prepareSegment(new HistoryRequest.Segment(GENERATION, new ArchivePosition(2, 2)))
        .writeTo(segment);
    assertThat(segment.size()).isGreaterThan(ENTRY_BYTES);
  }

  @Test
  void unreadableOnlyCopyIsNotReportedAsAbsent() {
    unreadablePrefix = "g";

    assertThatIOException().isThrownBy(() -> exportAfterSlot(1));
  }

  private boolean exportAfterSlot(long slot) throws IOException {
    var start = slot == 0 ? HistoryStart.atIndex(1) : new HistoryStart(slot, 0);
    return exporter.exportEntries(
        new HistoryRequest.Entries(GENERATION, start, ENTRY_COUNT, 1),
        new DataOutputStream(OutputStream.nullOutputStream()));
  }

  /** Returns {@link #disk}, but fails to open the files with {@link #unreadablePrefix}. */
  private Disk createFailingDisk() {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("openFile")
                  && arguments[0].toString().startsWith(unreadablePrefix)) {
                throw new IOException("Input/output error");
              }
              return method.invoke(disk, arguments);
            });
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
