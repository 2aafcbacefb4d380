package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.SharedMemoryScripts.FAST_NETWORK;
import static org.baton.simulator.SharedMemoryScripts.listMembers;
import static org.baton.simulator.SharedMemoryScripts.sendLargeMessages;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

class FullNodeDurabilityTest {
  /**
   * A node retains 36 MiB for a partitioned host when its directory fills. The last 2 MiB are not
   * durable, and the sync reports for them follow blocks that need the memory of the others.
   */
  @Test
  void undurableSlotsDoNotPinTheBlocksOfEarlierSlots() {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(6)
            .withHostCount(3)
            .withArchive(new ClusterSettings.Archive(3, 1L << 30, 1L << 30)),
        cluster -> {
          List<SimulatedMember> senders = listMembers(cluster, 0, 3);
          List<SimulatedMember> holders = listMembers(cluster, 2, 5);
          SimulatedMember delegate = holders.getFirst();
          cluster.runFor(Duration.ofMillis(1060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);
          cluster.getFaults().partition(listMembers(cluster, 1, 4), false, Duration.ofSeconds(1));
          sendBacklog(cluster, senders);
          assertThat(delegate.getStatus().orderedIndex()).isEqualTo(36);
          assertThat(delegate.getApplication().getLastIndex()).isEqualTo(34);

          cluster.getWorld().findNode(delegate.getSelf().id()).orElseThrow().setFull(true);
          sendLargeMessages(senders);
          cluster.runFor(Duration.ofSeconds(2));
          senders.forEach(it -> cluster.getFaults().crash(it, true));
          holders.forEach(it -> it.send(new byte[8]));

          Scripts.awaitCondition(
              cluster,
              () -> holders.stream().allMatch(it -> it.getAcceptedSequence() == 1),
              Duration.ofSeconds(15));
        });
  }

  /** The senders' disks hang for 600 ms before their last messages. */
  private static void sendBacklog(Cluster cluster, List<SimulatedMember> senders) {
    for (int index = 0; index < 17; index++) {
      sendLargeMessages(senders);
      cluster.runFor(Duration.ofMillis(15));
    }
    cluster.runFor(Duration.ofMillis(200));
    senders.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(600)));
    sendLargeMessages(senders);
    cluster.runFor(Duration.ofMillis(115));
  }
}
