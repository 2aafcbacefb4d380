package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.latency.Stage;
import org.baton.core.member.diagnostics.Diagnostics.Coverage;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.node.health.GroupLatency.Cause;
import org.baton.core.node.health.GroupLatency.Kind;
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

/** The diagnostics name what delays messages, and nothing else. All times are virtual. */
final class LatencyCauseTest {
  private static final CostModel COSTS = new CostModel(20_000, 15_000, 1, 3_000_000, 200);
  private static final Duration DETECTION_TIME = Duration.ofSeconds(5);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(6);

  private static void runUnderLoad(
      int hostCount, int membersPerHost, BiConsumer<Cluster, Hardware> script) {
    var hardware = new CompletableFuture<Hardware>();
    ClusterSettings settings =
        ClusterSettings.of(hostCount * membersPerHost)
            .withHostCount(hostCount)
            .withArchive(new ClusterSettings.Archive(3, 8 << 20));
    Outcome outcome =
        new Simulation(1, settings, null)
            .run(
                cluster -> {
                  var hosts = Collections.nCopies(hostCount, Host.Capacity.withSpeed(1));
                  hardware.complete(new Hardware(cluster.getWorld(), COSTS, hosts));
                  cluster.startInitialMembers();
                },
                cluster -> {
                  cluster.forbidEvictions();
                  for (SimulatedMember member : cluster.getMembers()) {
                    cluster.findDisk(member.getIndex()).orElseThrow().setUsualLatencyMillis(0.5);
                  }
                  cluster.getWorkload().start(Workload.Settings.steady(300));
                  cluster.runFor(Duration.ofSeconds(3));
                  script.accept(cluster, hardware.join());
                });
    assertThat(outcome.violations()).isEmpty();
  }

  private static GroupLatency getLatency(Cluster cluster) {
    return cluster
        .await(cluster.getMembers().getLast().collectDiagnostics(Coverage.GROUP))
        .latency();
  }

  private static Cause awaitSoleCause(Cluster cluster) {
    cluster.runFor(DETECTION_TIME);
    List<Cause> causes = getLatency(cluster).causes();
    assertThat(causes).hasSize(1);
    return causes.getFirst();
  }

  private static void assertNobodyIsBlamed(Cluster cluster) {
    for (int count = 0; count < 10; count++) {
      cluster.runFor(Duration.ofMillis(500));
      GroupLatency latency = getLatency(cluster);
      assertThat(latency.stages()).extracting(it -> it.stage()).contains(Stage.values());
      assertThat(latency.causes()).isEmpty();
      assertThat(latency.hosts())
          .allSatisfy(
              it ->
                  assertThat(Stage.PATH.stream().mapToDouble(it.stageMillis()::get).sum())
                      .isCloseTo(it.stageMillis().get(Stage.TOTAL), withinPercentage(30)));
    }
  }

  private static List<SimulatedMember> slowDownArchives(Cluster cluster, int count) {
    List<SimulatedMember> archives =
        cluster.getMembers().stream()
            .filter(SimulatedMember::isArchiveMember)
            .limit(count)
            .toList();
    archives.forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofMillis(20), FAULT_DURATION));
    return archives;
  }

  private static List<String> listHosts(List<SimulatedMember> members) {
    return members.stream().map(it -> it.getSelf().host()).toList();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 3", "12, 1"})
  void healthyGroupBlamesNobody(int hostCount, int membersPerHost) {
    runUnderLoad(hostCount, membersPerHost, (cluster, _) -> assertNobodyIsBlamed(cluster));
  }

  @Test
  void equallyDistantHostsAreNotBlamed() {
    runUnderLoad(
        5,
        1,
        (cluster, _) -> {
          Scripts.setRoundTrip(cluster, Duration.ofMillis(20));
          cluster.runFor(DETECTION_TIME);
          assertNobodyIsBlamed(cluster);
          assertThat(getLatency(cluster).hosts())
              .filteredOn(it -> !it.host().equals(Scripts.getLeader(cluster).getSelf().host()))
              .hasSize(4)
              .allSatisfy(it -> assertThat(it.roundTripMillis()).isBetween(20.0, 25.0));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void slowMajorityOfDisksIsNamedUntilItRecovers(int membersPerHost) {
    runUnderLoad(
        5,
        membersPerHost,
        (cluster, _) -> {
          List<SimulatedMember> slow = slowDownArchives(cluster, 2);

          Cause cause = awaitSoleCause(cluster);
          assertThat(cause.kind()).isEqualTo(Kind.DISK);
          assertThat(cause.stage()).isEqualTo(Stage.SYNC);
          assertThat(cause.hosts()).containsExactlyInAnyOrderElementsOf(listHosts(slow));
          assertThat(cause.stageMillis()).isBetween(20.0, cause.totalMillis());

          cluster.runFor(DETECTION_TIME);
          assertNobodyIsBlamed(cluster);
        });
  }

  @Test
  void oneSlowDiskOfThreeIsShownButNotBlamed() {
    runUnderLoad(
        5,
        1,
        (cluster, _) -> {
          List<SimulatedMember> slow = slowDownArchives(cluster, 1);

          assertNobodyIsBlamed(cluster);
          assertThat(getLatency(cluster).stages())
              .filteredOn(it -> it.stage() == Stage.ARCHIVE_WRITE && it.worstMillis() >= 20)
              .extracting(GroupLatency.StageLatency::worstHost)
              .isEqualTo(listHosts(slow));
        });
  }

  @Test
  void slowOrderModuleIsNamed() {
    runUnderLoad(
        5,
        2,
        (cluster, _) -> {
          var parameters = Map.of("hold_us", "30000");
          Scripts.swap(
              cluster, new ModuleSpec(ModuleKind.TOTAL_ORDER, "timestamp-merge", parameters, ""));

          Cause cause = awaitSoleCause(cluster);
          assertThat(cause.kind()).isEqualTo(Kind.ORDER_MODULE);
          assertThat(cause.stageMillis()).isCloseTo(30, withinPercentage(20));
          assertThat(cause.description()).startsWith("ordering: ").contains("timestamp-merge");
        });
  }

  /** Host 0 has the leader and an archive. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5})
  void starvedHostIsNamed(int hostIndex) {
    runUnderLoad(
        6,
        1,
        (cluster, hardware) -> {
          hardware.getHost(hostIndex).setCpuFraction(0.2, Duration.ofMillis(20));

          Cause cause = awaitSoleCause(cluster);
          assertThat(cause.kind()).isEqualTo(Kind.HOST);
          assertThat(cause.hosts())
              .isEqualTo(listHosts(List.of(cluster.getMembers().get(hostIndex))));
        });
  }

  @Test
  void slowApplicationOfAFollowerIsNamed() {
    runUnderLoad(
        4,
        2,
        (cluster, _) -> {
          SimulatedMember slow = cluster.getMembers().getLast();
          assertThat(cluster.listDelegates()).doesNotContain(slow);
          cluster.getFaults().slowConsumer(slow, Duration.ofNanos(3_500_000), FAULT_DURATION);

          Cause cause = awaitSoleCause(cluster);
          assertThat(cause.kind()).isEqualTo(Kind.APPLICATION);
          assertThat(cause.stage()).isEqualTo(Stage.DELIVERY);
          assertThat(cause.hosts()).isEqualTo(listHosts(List.of(slow)));
        });
  }

  @Test
  void idleGroupForgetsItsLatencies() {
    runUnderLoad(
        3,
        2,
        (cluster, _) -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(8));
          assertThat(getLatency(cluster).stages()).isEmpty();
        });
  }
}
