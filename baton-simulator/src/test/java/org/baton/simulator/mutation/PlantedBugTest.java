package org.baton.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("search")
final class PlantedBugTest {

  @ParameterizedTest
  @EnumSource
  void seedsFindABrokenInvariant(PlantedBug bug, @TempDir Path directory) throws Exception {
    try (MutatedStack stack = new MutatedStack(bug.listPatches(), directory)) {
      Search search = bug.getSearch();
      long seed = 0;
      List<String> violations = List.of();
      while (violations.isEmpty() && seed < search.getMaxSeed()) {
        seed++;
        violations = stack.findBrokenInvariants(seed, search);
      }
      assertThat(violations).as("violations in seeds 1..%d", search.getMaxSeed()).isNotEmpty();
      assertThat(search.runSeed(seed)).as("violations of seed %d without the bug", seed).isEmpty();
      System.out.printf("%s: seed %d, %.160s%n", bug, seed, violations.getFirst());
    }
  }
}
