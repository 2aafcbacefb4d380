package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The removal deadline and the tolerated pause, when a view change takes seconds. */
final class LongRoundTripTest {
  @ParameterizedTest
  @ValueSource(ints = {20, 500, 600})
  void removesACrashWithin5Seconds(int roundTripMillis) {
    runScript(
        roundTripMillis,
        cluster -> assertRemovedInTime(cluster, Scripts.listOrdinary(cluster).getFirst()));
  }

  @Test
  void removesACrashedLeaderWithin5Seconds() {
    runScript(400, cluster -> assertRemovedInTime(cluster, Scripts.getLeader(cluster)));
  }

  @Test
  @ExpectedToFail(
      value = "O1: an election and the view change take a second and nine round trips",
      withExceptions = AssertionError.class)
  void removesACrashedLeaderWithin5SecondsAtALongerRoundTrip() {
    runScript(600, cluster -> assertRemovedInTime(cluster, Scripts.getLeader(cluster)));
  }

  @Test
  @ExpectedToFail(
      value = "O1: a removal takes 1.5 s and five round trips",
      withExceptions = AssertionError.class)
  void removesACrashWithin5SecondsAtTheLongestRoundTrip() {
    removesACrashWithin5Seconds(740);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 740})
  void pausesOfOneSecondEvictNobody(int roundTripMillis) {
    runScript(
        roundTripMillis,
        cluster -> {
          for (SimulatedMember member : List.copyOf(cluster.getMembers())) {
            cluster.getFaults().pause(member, Duration.ofSeconds(1));
            cluster.runFor(Duration.ofMillis(2730));
          }
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(cluster.getIncarnations()).hasSize(5).allMatch(SimulatedMember::isActive);
        });
  }

  @Test
  void healthyLeaderKeepsItsRole() {
    runScript(
        600,
        cluster -> {
          long recoveryCount = cluster.sumCounter("recoveries_opened");

          cluster.runFor(Duration.ofSeconds(20));

          assertThat(cluster.sumCounter("recoveries_opened")).isEqualTo(recoveryCount);
        });
  }

  private static void assertRemovedInTime(Cluster cluster, SimulatedMember member) {
    cluster.getFaults().crash(member, true);
    Scripts.awaitCondition(
        cluster, () -> Scripts.isRemoved(cluster, member), Duration.ofSeconds(5));
  }

  private static void runScript(int roundTripMillis, Consumer<Cluster> script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(5, 8 << 20)),
        cluster -> {
          cluster.forbidEvictions();
          RestartScripts.awaitFullArchive(cluster);
          Scripts.setRoundTrip(cluster, Duration.ofMillis(roundTripMillis));
          cluster.runFor(Duration.ofSeconds(20));
          script.accept(cluster);
        });
  }
}
