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

  private static List<Peer> listDemoted(Cluster cluster) {
    return Scripts.getLeader(cluster).getStatus().roles().demoted();
  }
}
