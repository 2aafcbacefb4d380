package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.baton.core.platform.IndexedDisk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory has so many files that no test reaches a periodic listing by accident. */
class IndexedDiskTest {
  private static final int FILE_COUNT = 8000;

  private final SimulatedDisk files = new SimulatedDisk();
  private final IndexedDisk disk = new IndexedDisk(files);

  @BeforeEach
  void addFiles() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      files.setContent(index + ".history", new byte[0]);
    }
    disk.listFiles();
  }

  @Test
  void indexFollowsOwnChangesWithoutAListing() throws IOException {
    long lookupCount = files.getLookupCount();

    disk.createFile("a").close();
    disk.createFile("b").close();
    disk.renameFile("a", "a.history");
    disk.deleteFile("7.history");

    assertThat(disk.getIndex().getOtherNames()).containsExactly("b");
    assertThat(disk.getIndex().listHistoryChanges(0)).containsExactly("a.history", "7.history");
    assertThat(disk.getIndex().getHistoryNames()).contains("a.history").doesNotContain("7.history");
    assertThat(files.getLookupCount()).isEqualTo(lookupCount);
  }

  @Test
  void missingFileRevealsTheChangesOfAnotherProgram() throws IOException {
    files.renameFile("7.history", "a");

    assertThatThrownBy(() -> disk.openFile("7.history")).isInstanceOf(NoSuchFileException.class);

    assertThat(disk.getIndex().getOtherNames()).containsExactly("a");
  }

  @Test
  void periodicListingFindsTheFilesOfAnotherProgram() throws IOException {
    files.setContent("a", new byte[0]);

    for (int call = 0; call < FILE_COUNT / 16; call++) {
      disk.getIndex();
    }

    assertThat(disk.getIndex().getOtherNames()).containsExactly("a");
  }

  @Test
  void readerFollowsTheWriterOfAnotherProcess() throws IOException {
    var fixture = new ArchiveFixture(files);
    try (ArchiveWriter writer = fixture.startArchive()) {
      disk.listFiles();
      for (int slot = 1; slot <= 40; slot++) {
        ArchiveFixture.appendSlot(writer, slot);
        writer.sync();
      }
    }

    try (ArchiveReader reader = new Archive(disk, "g1").includeHistory().readAfterSlot(0)) {
      for (int slot = 1; slot <= 40; slot++) {
        assertThat(reader.readNext()).isEqualTo(ArchiveFixture.createEntry(slot));
        if (slot == 20) {
          fixture.writeSnapshot(40);
          fixture.archive.retireSpareFiles(0);
        }
      }
    }
  }

  @Test
  void searchFindsTheSameSegmentsAsTheList() throws IOException {
    var fixture = new ArchiveFixture(files);
    fixture.writeArchive(60);
    fixture.writeSnapshot(40);
    fixture.archive.retireSpareFiles(0);
    disk.listFiles();
    Archive archive = new Archive(disk, "g1").includeHistory();

    for (ArchivePosition start : archive.listSegments()) {
      assertThat(archive.findSegmentFrom(start.slotIndex())).contains(start);
      assertThat(archive.findLastSegment(it -> !it.isAfter(start))).contains(start);
    }
    assertThat(archive.listSegments()).hasSizeGreaterThan(10);
    assertThat(archive.findLastSegment(_ -> false)).isEmpty();
  }
}
