package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;

class DemotionTest {

  @Test
  void pausedMemberGetsItsRolesBack() {
    Scripts.assertPasses(
        9,
        cluster -> {
          SimulatedMember paused = Scripts.listOrdinary(cluster).getFirst();
          cluster.getWorkload().start(Workload.Settings.steady(200));

          cluster.getFaults().pause(paused, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(listDemoted(cluster)).containsExactly(paused.getSelf());

          cluster.runFor(Duration.ofSeconds(5));
          assertThat(listDemoted(cluster)).isEmpty();
        });
  }

  /** The other node is demoted first, while the former leader still counts as responsive. */
  @Test
  void demotionAfterAFailoverDoesNotRestoreTheStoppedLeader() {
    Scripts.assertPasses(
        9,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(200));
          cluster.runFor(Duration.ofSeconds(4));
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember observer = cluster.listCoordinators().get(1);
          SimulatedMember crashed = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().pause(leader, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(100));
          cluster.getFaults().crash(crashed, false);
          Scripts.awaitCondition(
              cluster,
              () -> observer.getStatus().roles().demoted().contains(crashed.getSelf()),
              Duration.ofSeconds(1));

          assertThat(observer.getStatus().roles().demoted()).contains(leader.getSelf());
        });
  }

  private static List<Peer> listDemoted(Cluster cluster) {
    return Scripts.getLeader(cluster).getStatus().roles().demoted();
  }
}
