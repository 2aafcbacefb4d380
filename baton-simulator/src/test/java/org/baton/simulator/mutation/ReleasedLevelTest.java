package org.baton.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.baton.core.platform.Release;
import org.baton.testing.RecordedLevels;
import org.baton.testing.SourcePatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays the slots that a release has recorded. See docs/upgrading.md. */
final class ReleasedLevelTest {
  private static final String SLOTS_FILE = "slots.gz";
  private static final String RESULTS_FILE = "results.txt";
  private static final long RELEASE_SEED_COUNT = 30;

  private static final List<SourcePatch> PLANTED_CHANGES =
      List.of(
          // The replicated state.
          new SourcePatch(
              "state/MembershipRules",
              "Collections.swap(members, rank, members.size() - 1);",
              "members.add(members.remove(rank));"),
          // The events, which no state hash covers.
          new SourcePatch(
              "node/execution/DeliveryModule",
              "applicationEvents.add(new SlotEvent.SwapEvent(swap));",
              ""),
          // The deliveries.
          new SourcePatch(
              "node/execution/DeliveryModule",
              "sequence.forEachRange(range -> filter.accept(range, runs));",
              "sequence.forEachRange(range -> filter.accept(range, runs)); java.util.Collections.reverse(runs);"),
          // The bytes, by a component without @Since.
          new SourcePatch("slot/Slot", "int stateHash", "int stateHash, long time"));

  @TempDir Path directory;

  @Test
  void releasedLevelsAreUnchanged() throws Exception {
    Release release = Release.CURRENT;
    if (RecordedLevels.isRecording()) {
      Path file = RecordedLevels.createFile(release.maxLevel(), SLOTS_FILE);
      Files.write(file.resolveSibling(RESULTS_FILE), recordSlots(RELEASE_SEED_COUNT, file));
    }
    for (int level : RecordedLevels.listReleased(release.minLevel(), release.maxLevel())) {
      assertThat(new EpochReplay().apply(0L, RecordedLevels.getFile(level, SLOTS_FILE).toString()))
          .as("the epochs of level %d; a change must depend on a later level", level)
          .containsExactlyElementsOf(
              Files.readAllLines(RecordedLevels.getFile(level, RESULTS_FILE)));
    }
  }

  @Test
  void replayExposesPlantedChanges() throws Exception {
    Path file = directory.resolve(SLOTS_FILE);
    List<String> results = recordSlots(3, file);

    for (SourcePatch change : PLANTED_CHANGES) {
      try (var stack =
          new MutatedStack(List.of(change), Files.createTempDirectory(directory, "change"))) {
        assertThat(stack.runInCopy(EpochReplay.class, 0, file.toString()))
            .as("the results with %s", change)
            .hasSameSizeAs(results)
            .isNotEqualTo(results);
      }
    }
  }

  /** Returns the results of the replay, which has matched the state hash in every slot. */
  private List<String> recordSlots(long seedCount, Path file) throws Exception {
    try (var stack =
        new MutatedStack(
            List.of(EpochRecorder.PATCH), Files.createTempDirectory(directory, "recorder"))) {
      assertThat(stack.runInCopy(EpochRecorder.class, seedCount, file.toString()))
          .contains("CommitView", "StartSwap");
    }
    List<String> results = new EpochReplay().apply(0L, file.toString());
    assertThat(results).allMatch(line -> line.matches("executed (\\d+) of \\1 slots.*"));
    return results;
  }
}
