package org.baton.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DivergenceTest {
  /** Rank 0 is the leader, and rank 1 its standby. */
  @ParameterizedTest
  @EnumSource
  void onlyTheDivergingNodeEndsAndNoInvariantBreaks(
      DivergenceScript.Fault fault, @TempDir Path directory) throws Exception {
    try (MutatedStack stack = new MutatedStack(List.of(DivergenceScript.PATCH), directory)) {
      for (int rank = 0; rank < 2; rank++) {
        for (long seed = 1; seed <= 3; seed++) {
          assertThat(stack.runInCopy(DivergenceScript.class, seed, fault + " " + rank))
              .as("violations of seed %d at rank %d", seed, rank)
              .isEmpty();
        }
      }
    }
  }
}
