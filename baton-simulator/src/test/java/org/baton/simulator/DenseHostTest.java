package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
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

/** Each host has one core for twelve members, and a log for less than a second of the load. */
class DenseHostTest {
  private static final int HOST_COUNT = 3;
  private static final int MEMBERS_PER_HOST = 12;
  private static final int MESSAGES_PER_SECOND = 800;
  private static final int LOG_BYTES = 16 << 20;
  private static final int BLOCKED_MEMBER_COUNT = 9;
  private static final CostModel COSTS = new CostModel(750_000, 15_000, 1, 3_000_000, 150_000);

  @Test
  void medianMemberKeepsDeliveringWhileMostMembersFallBackToTheHistory() {
    ClusterSettings settings =
        ClusterSettings.of(HOST_COUNT * MEMBERS_PER_HOST)
            .withHostCount(HOST_COUNT)
            .withArchive(new ClusterSettings.Archive(3, 64 << 20, 256 << 20));

    Outcome outcome =
        new Simulation(1, settings, null)
            .run(DenseHostTest::startMembers, DenseHostTest::blockConsumersInTurn);

    assertThat(outcome.violations()).isEmpty();
  }

  private static void startMembers(Cluster cluster) {
    var host = new Host.Capacity(1, 1, 1e9, 300e6);
    var _ = new Hardware(cluster.getWorld(), COSTS, Collections.nCopies(HOST_COUNT, host));
    cluster.getWorld().setLogBytes(() -> LOG_BYTES);
    cluster.startInitialMembers();
    cluster.getMembers().forEach(it -> it.getProcess().setMembersPerCore(MEMBERS_PER_HOST));
  }

  private static void blockConsumersInTurn(Cluster cluster) {
    cluster.forbidEvictions();
    cluster.getWorkload().start(new Workload.Settings(MESSAGES_PER_SECOND, 1, 1, 50_000, 0, 0));
    List<SimulatedMember> members = cluster.getMembers();
    for (int first = 0; first < members.size(); first += BLOCKED_MEMBER_COUNT) {
      members
          .subList(first, first + BLOCKED_MEMBER_COUNT)
          .forEach(it -> cluster.getFaults().blockConsumer(it, Duration.ofMillis(1900)));
      for (int second = 0; second < 2; second++) {
        long startIndex = findMedianIndex(members);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(findMedianIndex(members) - startIndex).isGreaterThan(MESSAGES_PER_SECOND / 4);
      }
    }
    assertThat(members)
        .filteredOn(it -> it.getStatus().counters().get("history_messages_fetched") > 0)
        .hasSizeGreaterThan(members.size() / 2);
  }

  private static long findMedianIndex(List<SimulatedMember> members) {
    return members.stream()
        .mapToLong(it -> it.getApplication().getLastIndex())
        .sorted()
        .toArray()[members.size() / 2];
  }
}
