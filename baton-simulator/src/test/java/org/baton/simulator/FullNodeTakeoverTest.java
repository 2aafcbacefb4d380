package org.baton.simulator;

import static org.baton.simulator.SharedMemoryScripts.FAST_NETWORK;
import static org.baton.simulator.SharedMemoryScripts.listMembers;
import static org.baton.simulator.SharedMemoryScripts.sendLargeMessages;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/**
 * The second of three hosts is partitioned. The third host's node retains 36 MiB for it, and has no
 * free chunk when its directory fills. The first host crashes after the partition.
 */
class FullNodeTakeoverTest {

  @Test
  void fullNodeFreesItsLogWithoutATakeover() {
    assertFullNodeCompletesTheMajority(false);
  }

  /** The successor's first segment lies in the reserved memory. */
  @Test
  void fullNodeFreesItsLogAfterATakeoverBeforeTheUnloading() {
    assertFullNodeCompletesTheMajority(true);
  }

  private static void assertFullNodeCompletesTheMajority(boolean pausesDelegate) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3),
        cluster -> {
          List<SimulatedMember> victims = listMembers(cluster, 0, 3);
          List<SimulatedMember> holders = listMembers(cluster, 2, 5);
          SharedMemoryScripts.shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(1060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);

          cluster.getFaults().partition(listMembers(cluster, 1, 4), false, Duration.ofMillis(700));
          for (int index = 0; index < 18; index++) {
            cluster.schedule(index * 15_000_000L, () -> sendLargeMessages(victims));
          }
          cluster.runFor(Duration.ofMillis(400));
          sendLargeMessages(victims);
          cluster.runFor(Duration.ofMillis(30));
          if (pausesDelegate) {
            cluster.getFaults().pause(holders.getFirst(), Duration.ofMillis(160));
          }
          cluster.runFor(Duration.ofSeconds(2));
          victims.forEach(it -> cluster.getFaults().crash(it, true));

          holders.forEach(it -> it.send(new byte[8]));
          Scripts.awaitCondition(
              cluster,
              () -> holders.stream().allMatch(it -> it.getAcceptedSequence() == 1),
              Duration.ofSeconds(15));
        });
  }
}
