package org.baton.simulator;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Member;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;

/** Shared memory runs out on the first of three hosts, which has three of the five members. */
class SharedMemoryDeadlockTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Test
  void groupEvictsAPausedFollowerWhoseBacklogFillsTheMemory() {
    assertPasses(
        cluster -> {
          SimulatedMember follower = cluster.getMembers().getLast();
          SharedMemoryScripts.getFirstNode(cluster).setLogCapacityBytes(64 << 20);
          cluster.getWorkload().start(new Workload.Settings(900, 1, 1, 200_000, 0, 0));
          cluster.runFor(Duration.ofSeconds(2));

          cluster.getFaults().pause(follower, Duration.ofMinutes(1));
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getWorkload().stop();

          Scripts.awaitCondition(cluster, () -> Scripts.isRemoved(cluster, follower), TIMEOUT);
        });
  }

  @Test
  void groupAcceptsABurstOfLargeMessagesWithAFullDirectory() {
    assertPasses(
        cluster -> {
          int burstLength = 12;
          List<SimulatedMember> senders = cluster.listActive();
          SharedMemoryScripts.getFirstNode(cluster).setFull(true);
          cluster.runFor(Duration.ofSeconds(2));

          for (SimulatedMember sender : senders) {
            for (int index = 0; index < burstLength; index++) {
              sender.send(new byte[Member.MAX_MESSAGE_BYTES]);
            }
          }

          Scripts.awaitCondition(
              cluster,
              () -> senders.stream().allMatch(it -> it.getAcceptedSequence() == burstLength),
              TIMEOUT);
        });
  }

  private static void assertPasses(Consumer<Cluster> script) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(10).withHostCount(3),
        cluster -> {
          // Hosts are assigned round-robin, so members 0, 3 and 9 remain on the first node.
          cluster.getMembers().subList(4, 9).forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofSeconds(2));
          script.accept(cluster);
        });
  }
}
