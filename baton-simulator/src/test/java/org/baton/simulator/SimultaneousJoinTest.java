package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members start together on a host that has no node, and the node's creator pauses. */
class SimultaneousJoinTest {
  @ParameterizedTest(name = "the leader changes: {0}")
  @ValueSource(booleans = {false, true})
  void joinersOfOneHostFormOneNode(boolean changesLeader) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(2),
        cluster -> {
          List<SimulatedMember> host =
              List.of(cluster.getMembers().get(1), cluster.getMembers().get(3));
          host.forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofSeconds(3));
          List<SimulatedMember> joiners = host.stream().map(cluster.getFaults()::restart).toList();
          List<SimulatedMember> creators = List.of();
          while (creators.isEmpty()) {
            cluster.runEvents(1, Duration.ofSeconds(1));
            creators =
                joiners.stream()
                    .filter(it -> cluster.getWorld().findNode(it.getSelf().id()).isPresent())
                    .toList();
          }

          cluster
              .getFaults()
              .pause(creators.getFirst(), Duration.ofMillis(changesLeader ? 800 : 1300));
          if (changesLeader) {
            cluster.runFor(Duration.ofMillis(10));
            cluster.getFaults().pause(Scripts.getLeader(cluster), Duration.ofMillis(200));
          }
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(joiners).allMatch(SimulatedMember::isActive);
          assertThat(joiners)
              .filteredOn(it -> it.getStatus().counters().get("is_delegate") == 1)
              .hasSize(1);
        });
  }
}
