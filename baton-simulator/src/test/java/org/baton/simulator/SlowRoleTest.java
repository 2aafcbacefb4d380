package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Roles move away from the hosts that are slower than their peers. All times are virtual. */
final class SlowRoleTest {
  private static final CostModel COSTS = new CostModel(20_000, 15_000, 1, 3_000_000, 200);
  private static final Duration QUOTA_PERIOD = Duration.ofMillis(20);
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(2);

  /** Each member has its own host, and three of them archive. */
  private static void runUnderLoad(int memberCount, BiConsumer<Cluster, Hardware> script) {
    var hardware = new CompletableFuture<Hardware>();
    ClusterSettings settings =
        ClusterSettings.of(memberCount)
            .withHostCount(memberCount)
            .withArchive(new ClusterSettings.Archive(3, 8 << 20));
    Outcome outcome =
        new Simulation(1, settings, null)
            .run(
                cluster -> {
                  var hosts = Collections.nCopies(memberCount, Host.Capacity.withSpeed(1));
                  hardware.complete(new Hardware(cluster.getWorld(), COSTS, hosts));
                  cluster.startInitialMembers();
                },
                cluster -> {
                  cluster.forbidEvictions();
                  cluster.getWorkload().start(Workload.Settings.steady(200));
                  cluster.runFor(Duration.ofSeconds(3));
                  script.accept(cluster, hardware.join());
                });
    assertThat(outcome.violations()).isEmpty();
  }

  private static Roles getRoles(Cluster cluster) {
    return cluster.getMembers().getLast().getStatus().roles();
  }

  private static List<Peer> listPeers(List<SimulatedMember> members) {
    return members.stream().map(SimulatedMember::getSelf).toList();
  }

  private static void starve(Hardware hardware, List<SimulatedMember> members, double fraction) {
    members.forEach(it -> hardware.getHost(it.getIndex()).setCpuFraction(fraction, QUOTA_PERIOD));
  }

  private static void setRoundTrip(Cluster cluster, SimulatedMember member, int millis) {
    for (SimulatedMember other : cluster.getMembers()) {
      long delayNanos = other.equals(member) ? 0 : MILLISECONDS.toNanos(millis) / 2;
      cluster.getWorld().getNetwork().setLinkDelay(member.getIndex(), other.getIndex(), delayNanos);
      cluster.getWorld().getNetwork().setLinkDelay(other.getIndex(), member.getIndex(), delayNanos);
    }
  }

  private static void awaitDemotion(Cluster cluster, List<SimulatedMember> slow, Duration timeout) {
    Scripts.awaitCondition(
        cluster, () -> getRoles(cluster).demoted().containsAll(listPeers(slow)), timeout);
  }

  private static void assertRolesStay(Cluster cluster) {
    Roles roles = getRoles(cluster);
    for (int count = 0; count < 60; count++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(getRoles(cluster)).isEqualTo(roles);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0.3, 20", "10, 0.3, 20", "10, 0.05, 20", "7, 0.45, 100", "7, 0.6, 200"})
  void starvedLeaderIsReplacedOnceAndRestoredAfterwards(
      int memberCount, double cpuFraction, int periodMillis) {
    runUnderLoad(
        memberCount,
        (cluster, hardware) -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          Host host = hardware.getHost(leader.getIndex());

          host.setCpuFraction(cpuFraction, Duration.ofMillis(periodMillis));
          awaitDemotion(cluster, List.of(leader), REPLACEMENT_TIMEOUT);
          assertRolesStay(cluster);
          assertThat(getRoles(cluster).demoted()).containsExactly(leader.getSelf());

          host.setCpuFraction(1, QUOTA_PERIOD);
          Scripts.awaitCondition(
              cluster, () -> getRoles(cluster).demoted().isEmpty(), Duration.ofSeconds(4));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 80})
  void distantLeaderIsReplacedOnce(int roundTripMillis) {
    runUnderLoad(
        5,
        (cluster, _) -> {
          SimulatedMember leader = Scripts.getLeader(cluster);

          setRoundTrip(cluster, leader, roundTripMillis);

          awaitDemotion(cluster, List.of(leader), REPLACEMENT_TIMEOUT);
          assertRolesStay(cluster);
        });
  }

  /** Each leader becomes slow 2 s into its term, as if from its own work. */
  @Test
  void leadersThatAllBecomeSlowAreReplacedLessAndLessOften() {
    runUnderLoad(
        7,
        (cluster, hardware) -> {
          long termNanos = 0;
          for (int termCount = 0; termCount < 6; termCount++) {
            long startNanos = cluster.getWorld().getNanos();
            List<SimulatedMember> leader = List.of(Scripts.getLeader(cluster));
            cluster.runFor(Duration.ofSeconds(2));
            starve(hardware, leader, 0.3);
            awaitDemotion(cluster, leader, Duration.ofSeconds(10));
            starve(hardware, leader, 1);
            cluster.runFor(Duration.ofMillis(100));
            termNanos = cluster.getWorld().getNanos() - startNanos;
          }

          assertThat(Duration.ofNanos(termNanos)).isGreaterThan(Duration.ofMillis(3900));
        });
  }

  /** From where they are, the leader is slow. */
  @Test
  void distantStandbysAreDemotedAndDoNotReplaceTheLeader() {
    runUnderLoad(
        7,
        (cluster, _) -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          List<SimulatedMember> standbys = coordinators.subList(1, 3);

          standbys.forEach(it -> setRoundTrip(cluster, it, 20));

          awaitDemotion(cluster, standbys, REPLACEMENT_TIMEOUT);
          assertRolesStay(cluster);
          assertThat(getRoles(cluster).leader()).isEqualTo(coordinators.getFirst().getSelf());
        });
  }

  /** They run at the same moments, so each answers the others at once. */
  @Test
  void coordinatorsThatStarveTogetherAreAllReplaced() {
    runUnderLoad(
        10,
        (cluster, hardware) -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();

          starve(hardware, coordinators, 0.2);

          awaitDemotion(cluster, coordinators, REPLACEMENT_TIMEOUT);
          assertRolesStay(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void equallyStarvedHostsKeepTheirRoles(int memberCount) {
    runUnderLoad(
        memberCount,
        (cluster, hardware) -> {
          starve(hardware, cluster.getMembers(), 0.3);

          assertRolesStay(cluster);
        });
  }

  @Test
  void equallyDistantHostsKeepTheirRoles() {
    runUnderLoad(
        10,
        (cluster, _) -> {
          cluster.getMembers().forEach(it -> setRoundTrip(cluster, it, 30));

          assertRolesStay(cluster);
        });
  }

  /** One slow archive of three delays nobody, so its replacement is not urgent. */
  @ParameterizedTest
  @CsvSource({"1, 5", "2, 2"})
  void archivesMoveToFastHosts(int starvedCount, int timeoutSeconds) {
    runUnderLoad(
        10,
        (cluster, hardware) -> {
          List<SimulatedMember> starved =
              cluster.getMembers().stream()
                  .filter(SimulatedMember::isArchiveMember)
                  .limit(starvedCount)
                  .toList();

          starve(hardware, starved, 0.2);

          Scripts.awaitCondition(
              cluster,
              () -> starved.stream().noneMatch(SimulatedMember::isArchiveMember),
              Duration.ofSeconds(timeoutSeconds));
        });
  }

  @Test
  void toleratedPauseMovesNoArchive() {
    runUnderLoad(
        10,
        (cluster, _) -> {
          SimulatedMember archive =
              cluster.getMembers().reversed().stream()
                  .filter(SimulatedMember::isArchiveMember)
                  .findFirst()
                  .orElseThrow();

          cluster.getFaults().pause(archive, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(6));

          assertThat(archive.isArchiveMember()).isTrue();
        });
  }
}
