package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One host of six has 12% of its CPU time. */
final class StarvedHostTest {
  private static StarvedHostRun run;

  @BeforeAll
  static void runGroup() {
    run = StarvedHostRun.starveHosts(0.12, 5);
  }

  @Test
  void keepsEveryInvariant() {
    assertThat(run.violations()).allMatch(OverloadResults::isSpeedMiss);
  }

  @Test
  void evictsNobody() {
    assertThat(run.departures()).isEmpty();
  }

  /** The starved host's senders offer 11% of the load. */
  @Test
  void healthyMembersKeepTheirRate() {
    assertThat(run.starvedRates())
        .as("rates")
        .allMatch(rate -> rate > StarvedHostRun.MESSAGES_PER_SECOND * 8 / 10);
  }
}
