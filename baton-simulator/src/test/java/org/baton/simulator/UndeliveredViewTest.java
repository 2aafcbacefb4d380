package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.api.Refusal;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A minority of the delivered view crashes, and is half of the committed one. */
final class UndeliveredViewTest {
  @Test
  @KnownIssue(
      value = "O49: the survivors cannot tell whether a crashed member delivered the view",
      failure = "timeout of .* for: removal of the crashed members")
  void majorityOfTheDeliveredViewContinues() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember crashed = crashBeforeViewOfFour(cluster).getFirst();

          awaitCondition(
              cluster,
              "removal of the crashed members",
              () -> Scripts.isRemoved(cluster, crashed),
              TIMEOUT);
        });
  }

  @Test
  void groupRefusesSendsAndRestartsWithoutALoss() {
    RestartScripts.runScript(
        3,
        cluster -> {
          List<SimulatedMember> crashed = crashBeforeViewOfFour(cluster);
          SimulatedMember survivor = cluster.listActive().getFirst();
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(survivor.send(new byte[16])).isEqualTo(Refusal.NO_MAJORITY.code());

          SimulatedMember restarted = RestartScripts.restart(cluster, crashed).getFirst();

          awaitCondition(cluster, restarted::isActive, TIMEOUT);
          assertThat(restarted.getStatus().archive().restart().orElseThrow().recoveredIndex())
              .isGreaterThanOrEqualTo(survivor.getApplication().getLastIndex());
        });
  }

  private static List<SimulatedMember> crashBeforeViewOfFour(Cluster cluster) {
    SimulatedMember leader = Scripts.getLeader(cluster);
    List<SimulatedMember> crashed =
        List.of(cluster.listCoordinators().getLast(), cluster.getFaults().join());
    for (int count = 0;
        count < 1_000_000 && leader.getStatus().view().members().size() < 4;
        count++) {
      cluster.runEvents(1, TIMEOUT);
    }
    assertThat(leader.getStatus().view().members()).hasSize(4);
    assertThat(cluster.getMembers())
        .allMatch(it -> it.getApplication().getView().members().size() < 4);
    RestartScripts.losePower(cluster, crashed);
    return crashed;
  }
}
