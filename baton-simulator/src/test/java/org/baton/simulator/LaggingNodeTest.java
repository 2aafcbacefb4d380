package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/** One of three nodes gets its blocks 16 s late, and its control frames on time. */
class LaggingNodeTest {
  @Test
  void laggingStandbyDoesNotTakeTheLead() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          List<SimulatedMember> healthy = List.of(coordinators.getFirst(), coordinators.getLast());
          delayBlocks(cluster, coordinators.get(1));

          for (int round = 0; round < 8; round++) {
            cluster.getFaults().pause(healthy.get(round % 2), Duration.ofMillis(500));
            cluster.runFor(Duration.ofMillis(800));
          }

          SimulatedMember sender = healthy.getFirst();
          long sequence = sender.send(new byte[100]);
          Scripts.awaitCondition(
              cluster, () -> sender.getAcceptedSequence() >= sequence, Duration.ofSeconds(1));
          assertThat(cluster.listCoordinators()).doesNotContain(coordinators.get(1));
          endDelay(cluster, coordinators.get(1));
        });
  }

  @Test
  void joinerEntersTheViewBeforeALaggingNodeHasExecutedItsAdmission() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          delayBlocks(cluster, laggard);

          SimulatedMember joiner = cluster.getFaults().join();

          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(5));
          cluster.runFor(Duration.ofSeconds(12));

          endDelay(cluster, laggard);
        });
  }

  @Test
  void laggingNodeIsEvictedBeforeItFormsAMajorityWithJoiners() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          delayBlocks(cluster, laggard);

          List<SimulatedMember> joiners =
              List.of(cluster.getFaults().join(), cluster.getFaults().join());

          Scripts.awaitCondition(
              cluster,
              () -> joiners.stream().allMatch(SimulatedMember::isActive),
              Duration.ofSeconds(12));
          assertLagEviction(cluster, laggard);
          endDelay(cluster, laggard);
        });
  }

  @Test
  void laggingNodeIsEvictedOnceTooFewVotersHoldItsBacklog() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          SimulatedMember source = cluster.listCoordinators().get(1);
          delayBlocks(cluster, laggard);
          Scripts.awaitCondition(
              cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(5));

          cluster.getFaults().leave(source);
          cluster.runFor(Duration.ofSeconds(2));

          assertLagEviction(cluster, laggard);
          endDelay(cluster, laggard);
        });
  }

  private static void assertLagEviction(Cluster cluster, SimulatedMember laggard) {
    assertThat(Scripts.getLeader(cluster).getStatus().departures())
        .anyMatch(
            it ->
                it.member().equals(laggard.getSelf())
                    && it.reason().contains("lags behind the admission"));
  }

  /** The delay grows in steps, because a member that consumes nothing for 10 s is evicted. */
  private static void delayBlocks(Cluster cluster, SimulatedMember laggard) {
    for (int delaySeconds : List.of(8, 16)) {
      cluster
          .getWorld()
          .getNetwork()
          .setBulkDelay(laggard.getIndex(), Duration.ofSeconds(delaySeconds).toNanos());
      cluster.runFor(Duration.ofSeconds(delaySeconds));
    }
  }

  private static void endDelay(Cluster cluster, SimulatedMember laggard) {
    cluster.getWorld().getNetwork().setBulkDelay(laggard.getIndex(), 0);
  }
}
