package org.baton.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("search")
final class PlantedBugTest {
  private static final int MAX_SEED = 2000;

  /** Small groups are the cheapest to simulate, and their quorums overlap the least. */
  private static final int MEMBER_COUNT = 3;

  @ParameterizedTest
  @EnumSource
  void randomSeedsFindABrokenInvariant(PlantedBug bug, @TempDir Path directory) throws Exception {
    try (MutatedStack stack = new MutatedStack(bug, directory)) {
      long seed = 0;
      List<String> violations = List.of();
      while (violations.isEmpty() && seed < MAX_SEED) {
        seed++;
        if (RunSettings.draw(seed, MEMBER_COUNT).profile() == bug.getProfile()) {
          violations = stack.findBrokenInvariants(seed, MEMBER_COUNT);
        }
      }
      assertThat(violations).as("violations in seeds 1..%d", MAX_SEED).isNotEmpty();
      assertThat(RandomRun.run(seed, MEMBER_COUNT, null).violations())
          .as("violations of seed %d without the bug", seed)
          .isEmpty();
      System.out.printf("%s: seed %d, %.160s%n", bug, seed, violations.getFirst());
    }
  }
}
