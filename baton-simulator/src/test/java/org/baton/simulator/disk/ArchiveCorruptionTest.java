package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.core.storage.segment.RecordFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever happens to synced bytes, recovery returns no wrong byte and hides no loss. */
class ArchiveCorruptionTest {
  private static final int LAST_SLOT = 14;

  private final ArchiveFixture original = new ArchiveFixture(new SimulatedDisk());

  @BeforeEach
  void writeArchive() throws IOException {
    original.writeArchive(LAST_SLOT);
  }

  @Test
  void everyFlippedByteIsHarmlessOrReported() throws IOException {
    for (String name : original.disk.listFiles()) {
      for (int offset = 0; offset < original.disk.getContent(name).length; offset++) {
        ArchiveState state = copyWithFlippedByte(name, offset).recoverArchive();

        if (state.end().slotIndex() < LAST_SLOT) {
          assertThat(state.damage().orElse("")).as("offset %d", offset).contains(name);
        }
      }
    }
  }

  @Test
  void changeToAnotherSupportedVersionIsReported() throws IOException {
    for (String name : original.disk.listFiles()) {
      var fixture = new ArchiveFixture(original.disk.copy());
      fixture.disk.setContent(
          name, ByteBuffer.wrap(fixture.disk.getContent(name)).putInt(4, 2).array());
      ArchiveState state = fixture.recoverArchive();
      assertThat(
              state.snapshot().isEmpty() ? state.warnings().getFirst() : state.damage().orElse(""))
          .contains(name);
    }
  }

  @Test
  void everyMissingFileIsReported() throws IOException {
    for (String name : original.disk.listFiles()) {
      var fixture = new ArchiveFixture(original.disk.copy());
      fixture.disk.deleteFile(name);

      ArchiveState state = fixture.recoverArchive();
      if (name.endsWith(".snapshot")) {
        assertThat(state.snapshot()).isEmpty();
        assertThat(state.end().slotIndex()).isEqualTo(LAST_SLOT);
      } else {
        assertThat(state.damage()).as("without " + name).isPresent();
      }
    }
  }

  @Test
  void randomEditsNeverYieldWrongData() throws IOException {
    List<String> names = original.disk.listFiles();
    int damagedCount = 0;
    for (int seed = 0; seed < 5000; seed++) {
      var random = new SplittableRandom(seed);
      var fixture = new ArchiveFixture(original.disk.copy());
      String name = names.get(random.nextInt(names.size()));
      byte[] donor = original.disk.getContent(names.get(random.nextInt(names.size())));
      fixture.disk.setContent(name, editContent(fixture.disk.getContent(name), donor, random));

      ArchiveState state = fixture.recoverArchive();
      damagedCount += state.damage().isPresent() ? 1 : 0;
      // An edit that removes the end of the last segment looks like a power loss.
      if (state.damage().isEmpty() && !name.equals(names.getLast())) {
        assertThat(state.end().slotIndex()).as("seed %d", seed).isEqualTo(LAST_SLOT);
      }
      assertThat(fixture.disk.getOpenFileCount()).isZero();
    }
    assertThat(damagedCount).isGreaterThan(2500);
  }

  private static byte[] editContent(byte[] content, byte[] donor, SplittableRandom random) {
    int start = random.nextInt(content.length);
    int end = random.nextInt(start, content.length + 1);
    switch (random.nextInt(5)) {
      case 0 -> Arrays.fill(content, start, end, (byte) random.nextInt(-1, 1));
      case 1 -> System.arraycopy(content, 0, content, start, end - start);
      case 2 -> {
        // A write that went to the same offset of the wrong file.
        int from = Math.min(start, donor.length);
        System.arraycopy(donor, from, content, from, Math.min(end, donor.length) - from);
      }
      case 3 -> {
        return Arrays.copyOf(content, random.nextInt(2 * content.length));
      }
      default -> {
        return donor;
      }
    }
    return content;
  }

  @Test
  void fallsBackToOlderSnapshot() throws IOException {
    original.writeSnapshot(9);
    ArchiveState state = copyWithFlippedByte(findNewestSnapshot(), 80).recoverArchive();

    assertThat(state.snapshot()).contains(ArchiveFixture.getPosition(0));
    assertThat(state.end().slotIndex()).isEqualTo(LAST_SLOT);
    assertThat(state.damage()).isEmpty();
    assertThat(state.warnings()).singleElement().asString().contains("snapshot at slot 9");
  }

  @Test
  void reportsCorruptSnapshotThatWasAheadOfEntries() throws IOException {
    original.writeSnapshot(LAST_SLOT + 1);
    ArchiveState state = copyWithFlippedByte(findNewestSnapshot(), 80).recoverArchive();

    assertThat(state.damage().orElseThrow()).contains("snapshot at slot 15");
  }

  @Test
  void payloadThatContainsSegmentIsNoProofOfSync() throws IOException {
    var fixture = new ArchiveFixture(new SimulatedDisk());
    String name = original.disk.listFiles().getFirst();
    try (ArchiveWriter writer = fixture.startArchive()) {
      writer.append(
          ArchiveFixture.getPosition(1),
          List.of(),
          ByteBuffer.wrap(original.disk.getContent(name)));
    }
    byte[] content = fixture.disk.getContent(name);
    fixture.disk.setContent(name, Arrays.copyOf(content, content.length - 1));

    ArchiveState state = fixture.recoverArchive();
    assertThat(state.damage()).isEmpty();
    assertThat(state.warnings()).singleElement().asString().contains("incomplete write");
  }

  @Test
  void recordFileRejectsEveryFlippedByteAndTruncation() throws IOException {
    RecordFiles.write(original.disk, "view", ArchiveFixture.createContent(1));
    byte[] content = original.disk.getContent("view");
    for (int offset = 0; offset < content.length; offset++) {
      SimulatedDisk truncated = original.disk.copy();
      truncated.setContent("view", Arrays.copyOf(content, offset));
      for (SimulatedDisk disk : List.of(truncated, copyWithFlippedByte("view", offset).disk)) {
        assertThatThrownBy(() -> RecordFiles.read(disk, "view"))
            .isInstanceOf(CorruptFileException.class)
            .hasMessageStartingWith("view: ");
      }
    }
    assertThatThrownBy(() -> RecordFiles.read(copyWithFlippedByte("view", 7).disk, "view"))
        .hasMessage("view: it has format version 7, and this release reads versions 2 to 5");
    original.disk.setContent("view", ByteBuffer.wrap(content).putInt(4, 1).array());
    assertThatThrownBy(() -> RecordFiles.read(original.disk, "view"))
        .hasMessage("view: it has format version 1, and this release reads versions 2 to 5");
  }

  private String findNewestSnapshot() {
    return original.disk.listFiles().stream()
        .filter(name -> name.endsWith(".snapshot"))
        .toList()
        .getLast();
  }

  private ArchiveFixture copyWithFlippedByte(String name, int offset) {
    var fixture = new ArchiveFixture(original.disk.copy());
    byte[] content = fixture.disk.getContent(name);
    content[offset] ^= 2;
    fixture.disk.setContent(name, content);
    return fixture;
  }
}
