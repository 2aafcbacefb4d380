package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** A view whose members are all on one host depends on that host not being an old copy. */
final class SingleHostViewTest {
  private static final ClusterSettings TWO_HOSTS =
      RestartScripts.createSettings(3).withHostCount(2);

  @Test
  void unreachableOldCopyOfAWholeHostFormsNoSecondGroup() {
    runScript(
        TWO_HOSTS,
        cluster -> {
          List<SimulatedMember> host = shrinkToFirstHost(cluster);
          List<SimulatedDisk> copies =
              host.stream().map(cluster.getDirectories()::copyDirectory).toList();
          for (int count = 0; count < 3; count++) {
            awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          }
          for (int index = 0; index < host.size(); index++) {
            SoleVoterTest.leave(cluster, host.get(index));
            cluster.getDirectories().restoreDirectory(host.get(index), copies.get(index));
          }
          cluster.getFaults().partition(host, false, FOREVER);

          List<SimulatedMember> restored =
              host.stream().map(it -> cluster.getFaults().restartAsFounder(it, List.of())).toList();

          assertNoGroupForms(cluster, restored);
          losePower(cluster, restored);
        });
  }

  @Test
  void forceOfAnIntactHostLosesNothing() {
    runScript(
        TWO_HOSTS,
        cluster -> {
          List<SimulatedMember> host = shrinkToFirstHost(cluster);
          losePower(cluster, host);
          List<SimulatedMember> waiting = restart(cluster, host);
          assertNoGroupForms(cluster, waiting);
          assertThat(getPendingRestart(waiting.getFirst()).unmetRequirement())
              .contains("entirely on the host host0", "force the restart");

          SimulatedMember forced = RestartScripts.forceRestart(cluster, waiting);

          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
          assertThat(forced.getStatus().archive().restart().orElseThrow().recoveredIndex())
              .isGreaterThanOrEqualTo(host.getFirst().getApplication().getLastIndex());
        });
  }

  @Test
  void groupThatStoppedHostByHostRestartsWithoutAForce() {
    runScript(
        TWO_HOSTS,
        cluster -> {
          shrinkToFirstHost(cluster).forEach(member -> SoleVoterTest.leave(cluster, member));

          RestartScripts.restartAll(cluster);
        });
  }

  private static List<SimulatedMember> shrinkToFirstHost(Cluster cluster) {
    SoleVoterTest.leave(cluster, cluster.getMembers().get(1));
    cluster.runFor(Duration.ofSeconds(1));
    return cluster.listRunning();
  }
}
