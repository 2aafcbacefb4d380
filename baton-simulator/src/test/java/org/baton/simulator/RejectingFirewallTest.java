package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A firewall's refusals equal those of a dead process, so they are tolerated like a pause. */
final class RejectingFirewallTest {
  @ParameterizedTest
  @CsvSource({"6, 500", "6, 1000", "3, 1000"})
  void keepsAMemberWhoseFirewallRejectsConnections(int hostCount, int durationMillis) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6)
            .withHostCount(hostCount)
            .withArchive(new ClusterSettings.Archive(5, 8 << 20)),
        cluster -> {
          cluster.forbidEvictions();
          for (SimulatedMember member : List.copyOf(cluster.getMembers())) {
            cluster.getFaults().rejectConnections(member, Duration.ofMillis(durationMillis));
            cluster.runFor(Duration.ofSeconds(3));
          }

          assertThat(cluster.getIncarnations()).hasSize(6).allMatch(SimulatedMember::isActive);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 50, 100, 150})
  void keepsAJoinerWhoseFirewallRejectsConnections(int startMillis) {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.getFaults().blockConsumer(joiner, Duration.ofSeconds(2));
          cluster.runFor(Duration.ofMillis(startMillis));

          cluster.getFaults().rejectConnections(joiner, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(cluster.getIncarnations()).hasSize(4).allMatch(SimulatedMember::isActive);
        });
  }

  /** Member 6 has a container of its own, and so is a second node of the host. */
  @Test
  void firewallWithinOneHostEvictsOnlyAfterATolerablePause() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(8).withHostCount(1),
        cluster -> {
          SimulatedMember separate = cluster.getMembers().get(6);
          cluster.getFaults().pause(separate, Duration.ofMillis(700));
          cluster.getFaults().rejectConnections(separate, Duration.ofSeconds(3));
          cluster.runFor(Duration.ofMillis(1450));
          assertThat(Scripts.isRemoved(cluster, separate)).isFalse();

          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, separate), Duration.ofSeconds(1));
        });
  }

  @Test
  void demotesADeadProcessAtOnceAndRemovesItBeforeASilentOne() {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);

          cluster.getFaults().crash(leader, false);
          cluster.runFor(Duration.ofMillis(150));

          assertThat(Scripts.getLeader(cluster).getStatus().roles().demoted())
              .containsExactly(leader.getSelf());
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, leader), Duration.ofMillis(1700));
        });
  }
}
