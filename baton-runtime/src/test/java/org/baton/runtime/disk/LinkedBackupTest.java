package org.baton.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.storage.record.EndMark;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are linked after slot 1. Slot 2 fills the segment, and slot 3 is in the next. */
class LinkedBackupTest {
  private static final int ENTRY_BYTES = 1_500_000;

  @TempDir private Path dataDirectory;
  @TempDir private Path backupDirectory;

  private void linkFilesDuringWrites(long usableBytes) throws IOException {
    linkFilesDuringWrites(usableBytes, 1);
  }

  /** Like {@code cp -al}, lists the files after slot 1, and links them after {@code linkSlot}. */
  private void linkFilesDuringWrites(long usableBytes, int linkSlot) throws IOException {
    List<String> names = List.of();
    try (FileDisk disk = FileDisk.open(dataDirectory);
        var marks = new EndMark.Writer(disk);
        ArchiveWriter writer =
            new Archive(limitSpace(disk, usableBytes), "g1")
                .createWriter(ArchivePosition.ORIGIN, 2 * ENTRY_BYTES)) {
      for (int slot = 1; slot <= 3; slot++) {
        writer.append(new ArchivePosition(slot, slot), List.of(), ByteBuffer.allocate(ENTRY_BYTES));
        writer.sync();
        marks.writeMark(new EndMark(new Generation(1, 1), slot, slot));
        if (slot == 1) {
          names = disk.listFiles();
        }
        if (slot == linkSlot) {
          for (String name : names) {
            Files.createLink(backupDirectory.resolve(name), dataDirectory.resolve(name));
          }
        }
      }
    }
  }

  private static Disk limitSpace(Disk disk, long usableBytes) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("getUsableBytes")
                ? usableBytes
                : method.invoke(disk, arguments);
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }

  @ParameterizedTest
  @ValueSource(longs = {ENTRY_BYTES, Long.MAX_VALUE})
  void backupEndsIntactWithItsLastSegment(long usableBytes) throws IOException {
    linkFilesDuringWrites(usableBytes);
    ArchiveState original = inspectArchive(dataDirectory);
    assertThat(original.damage()).isEmpty();
    assertThat(original.end().slotIndex()).isEqualTo(3);

    ArchiveState backup = inspectArchive(backupDirectory);

    assertThat(backup.damage()).isEmpty();
    assertThat(backup.end().slotIndex()).isEqualTo(2);
  }

  /** The manual has the operator repeat a backup that lacks a segment of the directory. */
  @Test
  void linksOfAnOutdatedListingAreDamagedAndLackASegment() throws IOException {
    linkFilesDuringWrites(Long.MAX_VALUE, 3);

    assertThat(inspectArchive(backupDirectory).damage().orElseThrow())
        .contains("the segment is missing");
    assertThat(FileDisk.openReadOnly(dataDirectory).listFiles())
        .filteredOn(name -> name.endsWith(".segment"))
        .anyMatch(name -> Files.notExists(backupDirectory.resolve(name)));
  }

  @Test
  void backupGetsNoLaterEndMark() throws IOException {
    linkFilesDuringWrites(Long.MAX_VALUE);

    assertThat(EndMark.read(FileDisk.openReadOnly(backupDirectory)))
        .map(EndMark::slotIndex)
        .contains(1L);
    assertThat(EndMark.read(FileDisk.openReadOnly(dataDirectory)))
        .map(EndMark::slotIndex)
        .contains(3L);
  }

  /** The manual has the operator link the marks first, because a sync may follow each link. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksExceedTheSegmentsUnlessTheyAreLinkedFirst(boolean linksMarksFirst) throws IOException {
    assertThat(isLinkedMarkAfterSegments(linksMarksFirst)).isEqualTo(!linksMarksFirst);
  }

  @KnownIssue(
      value = "H103: an end mark that is linked last is ahead of the linked segments",
      failure = ".*backup looks truncated.* to be false but was true")
  @Test
  void backupThatLinksTheMarksLastDoesNotLookTruncated() throws IOException {
    assertThat(isLinkedMarkAfterSegments(false)).as("backup looks truncated").isFalse();
  }

  /** Links the marks and the segments in separate slots, and compares their ends in the backup. */
  private boolean isLinkedMarkAfterSegments(boolean linksMarksFirst) throws IOException {
    try (FileDisk disk = FileDisk.open(dataDirectory);
        var marks = new EndMark.Writer(disk);
        ArchiveWriter writer = new Archive(disk, "g1").createWriter(ArchivePosition.ORIGIN, 4000)) {
      for (int slot = 1; slot <= 5; slot++) {
        writer.append(new ArchivePosition(slot, slot), List.of(), ByteBuffer.allocate(100));
        writer.sync();
        marks.writeMark(new EndMark(new Generation(1, 1), slot, slot));
        while (writer.getSpare().needsZeros()) {
          writer.getSpare().addZeros();
        }
        if (slot < 3) {
          writer.endSegment();
        } else if (slot < 5) {
          String suffix = (slot == 3) == linksMarksFirst ? "end" : ".segment";
          for (String name : disk.listFiles().stream().filter(it -> it.endsWith(suffix)).toList()) {
            Files.createLink(backupDirectory.resolve(name), dataDirectory.resolve(name));
          }
        }
      }
    }

    EndMark mark = EndMark.read(FileDisk.openReadOnly(backupDirectory)).orElseThrow();
    return mark.isAfter(inspectArchive(backupDirectory).end());
  }

  @Test
  void originalStillReportsADeletedLastSegment() throws IOException {
    linkFilesDuringWrites(Long.MAX_VALUE);
    ArchiveState intact = inspectArchive(dataDirectory);
    assertThat(intact.damage()).isEmpty();
    assertThat(intact.end().slotIndex()).isEqualTo(3);

    Files.delete(
        dataDirectory.resolve(Collections.max(FileDisk.openReadOnly(dataDirectory).listFiles())));

    assertThat(inspectArchive(dataDirectory).damage().orElseThrow())
        .contains("the segment is missing");
  }

  @Test
  void linkedSegmentWithZerosGetsNoFurtherEntry() throws IOException {
    try (FileDisk disk = FileDisk.open(dataDirectory);
        ArchiveWriter writer = new Archive(disk, "g1").createWriter(ArchivePosition.ORIGIN, 4000)) {
      for (int slot = 1; slot <= 5; slot++) {
        writer.append(new ArchivePosition(slot, slot), List.of(), ByteBuffer.allocate(100));
        writer.sync();
        while (writer.getSpare().needsZeros()) {
          writer.getSpare().addZeros();
        }
        if (slot < 3) {
          writer.endSegment();
        } else if (slot == 3) {
          for (String name : disk.listFiles()) {
            Files.createLink(backupDirectory.resolve(name), dataDirectory.resolve(name));
          }
        }
      }
    }

    assertThat(List.of(inspectArchive(backupDirectory), inspectArchive(dataDirectory)))
        .allMatch(state -> state.damage().isEmpty() && state.warnings().isEmpty())
        .map(state -> state.end().slotIndex())
        .containsExactly(3L, 5L);
  }

  private static ArchiveState inspectArchive(Path directory) throws IOException {
    try (FileDisk disk = FileDisk.openReadOnly(directory)) {
      return new Archive(disk, "g1").inspect();
    }
  }
}
