package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.baton.api.Termination;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member leaves at about the same time, as when a whole group is stopped. */
final class LeaveTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyMemberTerminatesAsLeft(boolean hasArchive) {
    for (int seed = 1; seed <= 70; seed++) {
      ClusterSettings settings = ClusterSettings.of(2 + seed % 7);
      if (hasArchive) {
        settings = settings.withArchive(new ClusterSettings.Archive(3, 1 << 20));
      }
      String description = "seed " + seed;
      Outcome outcome =
          new Simulation(seed, settings, null)
              .run(Scripts.addLoad(cluster -> leaveAll(cluster, description)));
      assertThat(outcome.violations()).as(description).isEmpty();
    }
  }

  private static void leaveAll(Cluster cluster, String description) {
    SeededRandom random = cluster.getWorld().splitRandom();
    cluster.runFor(Duration.ofNanos(random.nextNanos(1, 1000)));
    for (SimulatedMember member : cluster.listActive()) {
      Duration maxStall = Duration.ofNanos(random.nextNanos(0.1, 200));
      cluster.getFaults().starve(member, maxStall, Duration.ofSeconds(2));
      cluster.schedule(random.nextNanos(0.1, 300), () -> cluster.getFaults().leave(member));
    }
    cluster.runUntil(() -> cluster.listRunning().isEmpty(), Duration.ofSeconds(10));

    assertThat(cluster.listRunning()).as(description).isEmpty();
    assertThat(cluster.getIncarnations())
        .map(member -> member.getApplication().getTermination().cause())
        .as(description)
        .containsOnly(Termination.Cause.LEFT);
  }
}
