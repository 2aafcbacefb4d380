package org.baton.simulator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Totals;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The seeds that once damaged the directory of a sole voter, which their timing no longer reaches.
 */
final class SoleVoterSeedTest {
  private static final int MAX_SHUTDOWN_COUNT = 10;

  @ParameterizedTest
  @ValueSource(longs = {14161, 20598})
  void restartWaitsForTheDamagedDirectoryAndLosesNothing(long seed) {
    RunSettings settings = RunSettings.draw(seed, 0).withArchive(seed);

    Outcome outcome =
        new Simulation(seed, settings.cluster(), null)
            .run(
                cluster -> {
                  ArchiveRun run = new ArchiveRun(cluster, settings);
                  for (int count = 0;
                      count < MAX_SHUTDOWN_COUNT && countWaits(cluster.getTotals()) == 0;
                      count++) {
                    run.runShutdown();
                  }
                });

    assertThat(outcome.violations()).isEmpty();
    assertThat(countWaits(outcome.totals())).isPositive();
  }

  private static long countWaits(Totals totals) {
    return totals.get("checks", "restart_waits_for_sole_voter")
        + totals.get("checks", "unsealed_view_is_forced");
  }
}
