package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The time depends on the moment of the crash, so one run would pass or fail by chance. */
  @Test
  @KnownIssue(
      value = "O1: a crashed leader is removed late at a round trip of 600 ms",
      failure = "timeout of PT5S for: removal of the crashed member")
  void removesACrashedLeaderWithin5SecondsAtALongerRoundTrip() {
    LongStream.rangeClosed(1, 30).forEach(seed -> assertLeaderRemovedInTime(seed, 600));
  }

  @Test
  void removesACrashWithin5SecondsAtTheLongestRoundTrip() {
    removesACrashWithin5Seconds(740);
  }

  /** In these runs, the leader's last decision reaches the standbys only by repair. */
  @ParameterizedTest
  @ValueSource(longs = {4, 5, 9, 15})
  void removesACrashedLeaderWhoseLastDecisionArrivesLate(long seed) {
    assertLeaderRemovedInTime(seed, 400);
  }

  private static void assertLeaderRemovedInTime(long seed, int roundTripMillis) {
    runScript(
        seed,
        roundTripMillis,
        cluster -> {
          cluster.runFor(Duration.ofMillis(37 * (seed - 1)));
          assertRemovedInTime(cluster, Scripts.getLeader(cluster));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {460, 500})
  void removesTwoSuccessiveCrashesInOneView(int roundTripMillis) {
    runScript(
        roundTripMillis,
        cluster ->
            crashTwoMembers(
                cluster, Duration.ofMillis(300), Scripts.listOrdinary(cluster).getLast()));
  }

  @Test
  void removesTwoSuccessiveCrashesWithin5SecondsAtALongerRoundTrip() {
    runScript(
        600,
        cluster ->
            crashTwoMembers(
                cluster, Duration.ofMillis(900), Scripts.listOrdinary(cluster).getLast()));
  }

  @Test
  void removesACrashWithin5SecondsIfTheLeaderCrashesMeanwhile() {
    crashLeaderDuringRemoval(300);
  }

  @Test
  @KnownIssue(
      value = "O1: an election interrupts the removal, and takes a second and three round trips",
      failure =
          "\\[violations with seed 1\\] Expecting empty but was: "
              + "\\[(crash_removal_within_5_s: [^,]* installed a view without it: [\\d.]+ s(, )?)+\\]")
  void removesACrashWithin5SecondsIfTheLeaderCrashesMeanwhileAtALongerRoundTrip() {
    crashLeaderDuringRemoval(500);
  }

  private static void crashLeaderDuringRemoval(int roundTripMillis) {
    runScript(
        roundTripMillis,
        cluster -> crashTwoMembers(cluster, Duration.ofMillis(1500), Scripts.getLeader(cluster)));
  }

  @Test
  void removesACrashWithin5SecondsWhileAnotherMemberPauses() {
    runScript(
        560,
        cluster -> {
          SimulatedMember paused = Scripts.listOrdinary(cluster).getLast();
          for (int index = 0; index < 5; index++) {
            cluster.schedule(
                Duration.ofMillis(1200L * index).toNanos(),
                () -> cluster.getFaults().pause(paused, Duration.ofMillis(950)));
          }
          assertRemovedInTime(cluster, Scripts.listOrdinary(cluster).getFirst());
        });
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

  /** TCP retransmits after 0.7 s, and then after another 1.4 s. */
  @Test
  @KnownIssue(
      value = "O3: the retransmission follows the eviction silence, which the deadline limits",
      failure = "\\[the member is in the view\\] .*")
  void packetLossOfOneSecondEvictsNobody() {
    runScript(
        500,
        cluster -> {
          SimulatedMember member = Scripts.listOrdinary(cluster).getFirst();
          cluster.getFaults().partition(List.of(member), false, Duration.ofMillis(2100));
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(member.isActive()).as("the member is in the view").isTrue();
        });
  }

  @Test
  @KnownIssue(
      value = "O1: each step of a removal waits for the CPU, as it does for a long round trip",
      failure = "timeout of PT5S for: removal of the crashed member")
  void removesACrashedLeaderWithin5SecondsOnSaturatedCpus() {
    runScript(
        2,
        cluster -> {
          cluster
              .getMembers()
              .forEach(
                  it ->
                      cluster
                          .getFaults()
                          .starve(it, Duration.ofMillis(800), Duration.ofSeconds(20)));
          cluster.runFor(Duration.ofSeconds(5));
          assertRemovedInTime(cluster, Scripts.getLeader(cluster));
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
        cluster,
        "removal of the crashed member",
        () -> Scripts.isRemoved(cluster, member),
        Duration.ofSeconds(5));
  }

  /** The checker applies the deadline to the first crash. */
  private static void crashTwoMembers(Cluster cluster, Duration interval, SimulatedMember second) {
    cluster.getFaults().crash(Scripts.listOrdinary(cluster).getFirst(), true);
    cluster.runFor(interval);
    assertRemovedInTime(cluster, second);
  }

  private static void runScript(int roundTripMillis, Consumer<Cluster> script) {
    runScript(1, roundTripMillis, script);
  }

  private static void runScript(long seed, int roundTripMillis, Consumer<Cluster> script) {
    Scripts.assertPasses(
        seed,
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
