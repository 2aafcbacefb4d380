package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.disk.ArchiveFixture.getPosition;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.FileCopy;
import org.junit.jupiter.api.Test;

/** Other threads use the directory while the history after slot 0 is copied into it. */
class HistoryImportTest {
  private final ArchiveFixture target = new ArchiveFixture(new SimulatedDisk());

  private interface DiskTask {
    void run() throws IOException;
  }

  @Test
  void deletionOfTemporaryFilesSparesTheCopy() throws IOException {
    assertImportOutlasts(target.archive::deleteTemporaryFiles);
  }

  @Test
  void retirementOfTheArchiveSparesTheCopy() throws IOException {
    assertImportOutlasts(() -> target.archive.retire(0));
  }

  /** The spare segment is named after the archive's first segment, which has been deleted. */
  @Test
  void spareSegmentDoesNotReplaceTheCopy() throws IOException {
    try (ArchiveWriter writer = target.startArchive()) {
      ArchiveFixture.appendSlot(writer, 1);
      writer.endSegment();
      target.disk.removeFile(target.disk.listFiles().getFirst());

      assertImportOutlasts(() -> ArchiveFixture.fillSpare(writer));
    }
  }

  private void assertImportOutlasts(DiskTask concurrentTask) throws IOException {
    var source = new ArchiveFixture(new SimulatedDisk());
    source.writeArchive(1);
    var output = new ByteArrayOutputStream();
    FileCopy.exportSegment(source.archive, getPosition(0), getPosition(1), output);
    InputStream lastByte =
        new InputStream() {
          @Override
          public int read() throws IOException {
            concurrentTask.run();
            return 0;
          }

          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            bytes[offset] = (byte) read();
            return 1;
          }
        };
    var entries = new ByteArrayInputStream(output.toByteArray(), 0, output.size() - 1);

    FileCopy.importHistory(new SequenceInputStream(entries, lastByte), target.archive, 0);

    try (ArchiveReader reader = target.archive.includeHistory().readAfterSlot(0)) {
      assertThat(reader.readNext()).isEqualTo(ArchiveFixture.createEntry(1));
    }
  }
}
