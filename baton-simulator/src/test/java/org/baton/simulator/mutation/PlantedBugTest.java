package org.baton.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("search")
final class PlantedBugTest {
  private record Detection(long seed, List<String> violations) {}

  @ParameterizedTest
  @EnumSource
  void seedsFindABrokenInvariant(PlantedBug bug, @TempDir Path directory) throws Exception {
    try (MutatedStack stack = new MutatedStack(bug.listPatches(), directory)) {
      Search search = bug.getSearch();
      Optional<Detection> detection = findFirstDetection(stack, search);
      assertThat(detection).as("violations in seeds 1..%d", search.getMaxSeed()).isPresent();
      long seed = detection.orElseThrow().seed();
      assertThat(search.runSeed(seed)).as("violations of seed %d without the bug", seed).isEmpty();
      System.out.printf(
          "%s: seed %d, %.160s%n", bug, seed, detection.orElseThrow().violations().getFirst());
    }
  }

  /** The batches grow, so that idle threads help a long search and a short one wastes no run. */
  private static Optional<Detection> findFirstDetection(MutatedStack stack, Search search) {
    Optional<Detection> detection = Optional.empty();
    for (long firstSeed = 1; detection.isEmpty() && firstSeed <= search.getMaxSeed(); ) {
      long lastSeed = Math.min(firstSeed + firstSeed / 8, search.getMaxSeed());
      detection =
          LongStream.rangeClosed(firstSeed, lastSeed)
              .parallel()
              .mapToObj(seed -> new Detection(seed, stack.findBrokenInvariants(seed, search)))
              .filter(it -> !it.violations().isEmpty())
              .findFirst();
      firstSeed = lastSeed + 1;
    }
    return detection;
  }
}
