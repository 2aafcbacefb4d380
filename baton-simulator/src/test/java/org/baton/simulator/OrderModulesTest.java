package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the built-in order modules do without the stack's repair and recovery, which mask faults.
 */
class OrderModulesTest {
  /** Large enough for relays. */
  private static final int RELAYED_MEMBER_COUNT = 48;

  /** {@code direct} multicast has no relays, so a pause affects the order module alone. */
  private static void runGroup(String orderName, int memberCount, Consumer<Cluster> script) {
    List<ModuleSpec> modules =
        List.of(
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, orderName),
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct"));
    Consumer<Cluster> loadedScript =
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(500));
          cluster.runFor(Duration.ofMillis(300));
          script.accept(cluster);
        };
    ClusterSettings settings = ClusterSettings.of(memberCount).withModules(modules);
    assertThat(new Simulation(1, settings, null).run(loadedScript).violations()).isEmpty();
  }

  private static long getLastIndex(SimulatedMember member) {
    return member.getApplication().getLastIndex();
  }

  /** The window of 80 ms ends before any detector can have a relay demoted. */
  @ParameterizedTest
  @ValueSource(
      strings = {"sequencer", "rotating-sequencer", "multi-paxos", "raft", "timestamp-merge"})
  void pausedRelaysDoNotStallTheirGroups(String orderName) {
    runGroup(
        orderName,
        RELAYED_MEMBER_COUNT,
        cluster -> {
          List<SimulatedMember> running = new ArrayList<>(cluster.listActive());
          List<Peer> voters = running.getFirst().getApplication().getView().members();
          List<Peer> relays = List.of(voters.get(15), voters.get(31), voters.get(47));
          List<SimulatedMember> paused =
              running.stream().filter(member -> relays.contains(member.getSelf())).toList();
          running.removeAll(paused);
          long repairCount = cluster.sumCounter("log_repair_requests");

          paused.forEach(member -> cluster.getFaults().pause(member, Duration.ofSeconds(1)));
          cluster.runFor(Duration.ofMillis(10));
          long stalledIndex =
              running.stream().mapToLong(OrderModulesTest::getLastIndex).max().orElseThrow();
          cluster.runFor(Duration.ofMillis(70));

          assertThat(running).allMatch(member -> getLastIndex(member) > stalledIndex + 10);
          assertThat(cluster.sumCounter("log_repair_requests")).isEqualTo(repairCount);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sequencer", "rotating-sequencer", "multi-paxos", "raft", "timestamp-merge"})
  void pausedLeaderCostsOneRecoveryAndNoDeadline(String orderName) {
    runGroup(
        orderName,
        9,
        cluster -> {
          cluster.getFaults().pause(Scripts.getLeader(cluster), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(cluster.sumCounter("recoveries_opened")).isOne();
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isZero();
        });
  }

  @Test
  void resumedStandbyStartsNoElection() {
    runGroup(
        "multi-paxos",
        RELAYED_MEMBER_COUNT,
        cluster -> {
          cluster.getFaults().pause(cluster.listCoordinators().get(1), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(cluster.sumCounter("recoveries_opened")).isZero();
        });
  }
}
