package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts the power after every disk operation of a workload, with several outcomes each. */
class ArchivePowerLossTest {
  private static final int SEED_COUNT = 12;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEverySyncedEntryAndReportsNoDamage(boolean preallocates) throws IOException {
    int tornTailCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      boolean completed = false;
      for (int operationCount = 0; !completed; operationCount++) {
        var fixture = new ArchiveFixture(new SimulatedDisk());
        var workload = new Workload(fixture, preallocates);
        fixture.disk.failAfter(operationCount);
        completed = workload.runUntilFailure(new Random(seed));
        fixture.disk.losePower(createRandom(seed, operationCount));

        ArchiveState state = fixture.recoverArchive();
        if (workload.durableSlot >= 0) {
          String description = "seed " + seed + ", operation " + operationCount + ": " + state;
          assertThat(state.damage()).as(description).isEmpty();
          assertThat(state.end().slotIndex())
              .as(description)
              .isGreaterThanOrEqualTo(workload.durableSlot);
          tornTailCount += state.warnings().size();
        }
      }
    }
    assertThat(tornTailCount).isGreaterThan(100);
  }

  @Test
  void neverPresentsPartlyDeletedArchiveAsRestorable() throws IOException {
    var original = new ArchiveFixture(new SimulatedDisk());
    original.writeArchive(20);
    original.writeSnapshot(10);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      for (int operationCount = 0; operationCount < 20; operationCount++) {
        var fixture = new ArchiveFixture(original.disk.copy());
        fixture.disk.failAfter(operationCount);
        boolean deleted = runUntilFailure(fixture.archive::delete);
        fixture.disk.losePower(createRandom(seed, operationCount));

        ArchiveState state = fixture.recoverArchive();
        assertThat(state.snapshot().isEmpty() || state.end().slotIndex() == 20).isTrue();
        assertThat(!deleted || fixture.disk.listFiles().isEmpty()).isTrue();
      }
    }
  }

  @Test
  void recordFileHasOldOrNewContent() throws IOException {
    byte[] oldContent = ArchiveFixture.createContent(1);
    byte[] newContent = new byte[150_000];
    new Random(2).nextBytes(newContent);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      boolean written = false;
      for (int operationCount = 0; !written; operationCount++) {
        var disk = new SimulatedDisk();
        RecordFiles.write(disk, "view", oldContent);
        disk.failAfter(operationCount);
        written = runUntilFailure(() -> RecordFiles.write(disk, "view", newContent));
        disk.losePower(createRandom(seed, operationCount));

        assertThat(RecordFiles.read(disk, "view").orElseThrow())
            .isIn(newContent, written ? newContent : oldContent);
        RecordFiles.write(disk, "view", oldContent);
        assertThat(disk.listFiles()).containsExactly("view");
        assertThat(RecordFiles.read(disk, "absent")).isEqualTo(Optional.empty());
      }
    }
  }

  private static SplittableRandom createRandom(int seed, int operationCount) {
    return new SplittableRandom(seed * 100_000L + operationCount);
  }

  private interface DiskTask {
    void run() throws IOException;
  }

  /** Returns whether {@code task} completed. */
  private static boolean runUntilFailure(DiskTask task) {
    try {
      task.run();
      return true;
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("Input/output error");
      return false;
    }
  }

  /** Appends, syncs, snapshots and deletes at random. */
  private static final class Workload {
    final ArchiveFixture fixture;
    final boolean preallocates;

    /** The last slot that the archive has confirmed, or -1 before its first snapshot. */
    long durableSlot = -1;

    Workload(ArchiveFixture fixture, boolean preallocates) {
      this.preallocates = preallocates;
      this.fixture = fixture;
    }

    boolean runUntilFailure(Random random) {
      return ArchivePowerLossTest.runUntilFailure(() -> writeSlots(random));
    }

    private void writeSlots(Random random) throws IOException {
      ArchiveWriter writer = fixture.startArchive();
      durableSlot = 0;
      for (int slot = 1; slot <= 40; slot++) {
        ArchiveFixture.appendSlot(writer, slot);
        if (preallocates) {
          ArchiveFixture.fillSpare(writer);
        }
        if (random.nextInt(3) == 0) {
          durableSlot = writer.sync().slotIndex();
        }
        if (random.nextInt(8) == 0) {
          fixture.writeSnapshot(slot);
          durableSlot = slot;
          fixture.archive.retireObsoleteFiles(0);
        }
      }
    }
  }
}
