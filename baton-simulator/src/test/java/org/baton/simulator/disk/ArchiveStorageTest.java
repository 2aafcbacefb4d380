package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.simulator.disk.ArchiveFixture.appendSlot;
import static org.baton.simulator.disk.ArchiveFixture.createEntry;
import static org.baton.simulator.disk.ArchiveFixture.getPosition;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.AtomicOutputStream;
import org.baton.core.storage.segment.FileCopy;
import org.baton.core.storage.segment.RecordFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ArchiveStorageTest {
  private final SimulatedDisk disk = new SimulatedDisk();
  private final ArchiveFixture fixture = new ArchiveFixture(disk);
  private final Archive archive = fixture.archive;

  @AfterEach
  void checkFilesClosed() {
    assertThat(disk.getOpenFileCount()).isZero();
  }

  @Test
  void findsEntryOfEveryMessageIndex() throws IOException {
    fixture.writeArchive(40);
    for (int index = 1; index <= 60; index++) {
      try (ArchiveReader reader = archive.readFromIndex(index)) {
        assertThat(reader.readNext()).isEqualTo(createEntry((index + 2) / 3 * 2L));
      }
    }
    try (ArchiveReader reader = archive.readFromIndex(61)) {
      assertThat(reader.readNext()).isNull();
      assertThat(reader.getPosition()).isEqualTo(getPosition(40));
    }
  }

  @Test
  void retentionKeepsWhatTwoNewestSnapshotsNeed() throws IOException {
    try (ArchiveWriter writer = fixture.startArchive()) {
      for (int slot = 1; slot <= 500; slot++) {
        appendSlot(writer, slot);
        if (slot % 20 == 0) {
          fixture.writeSnapshot(slot);
          archive.retireObsoleteFiles(0);
          disk.listFiles().stream().filter(it -> it.endsWith(".history")).forEach(disk::removeFile);
          assertThat(disk.getUsedBytes()).isLessThan(8000);
        }
      }
    }

    assertThat(archive.getStart().slotIndex()).isBetween(470L, 480L);
    assertThat(fixture.recoverArchive().end()).isEqualTo(getPosition(500));
    assertThatThrownBy(() -> archive.readFromIndex(7))
        .hasMessageContainingAll("archive g1 starts after slot 4", "does not contain index 7");
  }

  @Test
  void readerSeesConsistentPrefixBesideWriter() throws IOException {
    try (ArchiveWriter writer = fixture.startArchive()) {
      appendSlot(writer, 1);
      try (ArchiveReader reader = archive.readAfterSlot(0)) {
        for (int slot = 2; slot <= 20; slot++) {
          appendSlot(writer, slot);
          writer.sync();
        }
        assertThat(reader.readNext()).isEqualTo(createEntry(1));
        assertThat(reader.readNext()).isNull();
      }
    }
  }

  @Test
  void readerOfTheHistoryFollowsSegmentsThatAreRetiredMeanwhile() throws IOException {
    fixture.writeArchive(40);
    try (ArchiveReader reader = archive.includeHistory().readAfterSlot(0)) {
      archive.retire(7);

      for (int slot = 1; slot <= 40; slot++) {
        assertThat(reader.readNext()).isEqualTo(createEntry(slot));
      }
    }
    assertThat(Archive.listAll(disk)).isEmpty();
  }

  @Test
  void readerBehindRetentionNamesTheCause() throws IOException {
    fixture.writeArchive(40);
    try (ArchiveReader reader = archive.readAfterSlot(0)) {
      fixture.writeSnapshot(30);
      fixture.writeSnapshot(40);
      archive.retireObsoleteFiles(0);

      assertThatThrownBy(
              () -> {
                for (int slot = 1; slot <= 40; slot++) {
                  assertThat(reader.readNext()).isEqualTo(createEntry(slot));
                }
              })
          .hasMessageContaining("deleted as obsolete before this reader reached it");
    }
  }

  @Test
  void fullDiskFailsWriterPermanentlyAndKeepsSyncedEntries() throws IOException {
    try (ArchiveWriter writer = fixture.startArchive()) {
      appendSlot(writer, 1);
      writer.sync();
      disk.setCapacityBytes(disk.getUsedBytes() + 50);
      assertThatThrownBy(() -> writer.append(getPosition(2), List.of(), ByteBuffer.allocate(100)))
          .hasMessage("cannot write archive g1: No space left on device");

      disk.setCapacityBytes(Long.MAX_VALUE);
      assertThatThrownBy(() -> appendSlot(writer, 3)).hasMessageContaining("No space left");
      assertThatThrownBy(writer::sync).hasMessageContaining("No space left");
    }
    assertThat(fixture.recoverArchive().end()).isEqualTo(getPosition(1));
    assertThat(fixture.recoverArchive().damage()).isEmpty();
  }

  @Test
  void failedSyncIsNeverRetried() throws IOException {
    try (ArchiveWriter writer = fixture.startArchive()) {
      appendSlot(writer, 1);
      disk.failAfter(0);
      assertThatThrownBy(writer::sync).hasMessageContaining("Input/output error");
      disk.failAfter(Long.MAX_VALUE);
      assertThatThrownBy(writer::sync).hasMessageContaining("Input/output error");
    }
  }

  @Test
  void failedOrAbandonedSnapshotLeavesNoFile() throws IOException {
    try (AtomicOutputStream output = archive.createSnapshot(getPosition(1))) {
      output.write(new byte[100_000]);
    }
    disk.setCapacityBytes(1000);
    try (AtomicOutputStream output = archive.createSnapshot(getPosition(1))) {
      assertThatThrownBy(() -> output.write(new byte[100_000])).hasMessageContaining("No space");
      disk.setCapacityBytes(Long.MAX_VALUE);
      assertThatThrownBy(output::commit).hasMessageContaining("No space");
    }
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void refusesSecondWriterAndPositionsOutOfOrder() throws IOException {
    try (ArchiveWriter writer = fixture.startArchive()) {
      appendSlot(writer, 4);
      assertThatThrownBy(() -> appendSlot(writer, 4))
          .hasMessage("slot 4 (index 6) does not follow slot 4 (index 6)");
      assertThatThrownBy(() -> archive.createWriter(getPosition(9)))
          .hasMessage("archive g1 already exists");
    }
  }

  @Test
  void deletesOnlyItsOwnFiles() throws IOException {
    fixture.writeArchive(10);
    new Archive(disk, "g1_b").createWriter(getPosition(3)).close();
    RecordFiles.write(disk, "view", new byte[0]);
    assertThat(Archive.listAll(disk)).map(Archive::getName).isEqualTo(List.of("g1", "g1_b"));

    archive.delete();

    assertThat(Archive.listAll(disk)).map(Archive::getName).containsExactly("g1_b");
    assertThat(RecordFiles.read(disk, "view")).contains(new byte[0]);
    assertThat(archive.inspect().snapshot()).isEmpty();
  }

  /** A copy has fewer sync markers than its original, so its entries have other offsets. */
  @Test
  void bookmarkOfAReplacedSegmentSkipsNoEntry() throws IOException {
    try (ArchiveWriter writer = archive.createWriter(getPosition(0))) {
      for (int slot = 1; slot <= 6; slot++) {
        writer.append(getPosition(slot), List.of(), ByteBuffer.allocate(28));
        writer.sync();
      }
    }
    ArchiveReader.Bookmark bookmark;
    try (ArchiveReader reader = archive.readAfterSlot(2)) {
      reader.readNext();
      bookmark = reader.getBookmark();
    }
    var exported = new ByteArrayOutputStream();
    FileCopy.exportSegment(archive, getPosition(0), getPosition(6), exported);
    archive.delete();
    FileCopy.importSegment(new ByteArrayInputStream(exported.toByteArray()), archive);

    try (ArchiveReader reader = archive.readAfterSlot(3)) {
      reader.skipTo(bookmark);
      assertThat(reader.readNext().position()).isEqualTo(getPosition(4));
    }
  }
}
