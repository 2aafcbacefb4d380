package org.baton.simulator;

import static org.baton.simulator.SharedMemoryScripts.FAST_NETWORK;
import static org.baton.simulator.SharedMemoryScripts.listMembers;
import static org.baton.simulator.SharedMemoryScripts.sendLargeMessages;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.baton.api.Member;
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
          SharedMemoryScripts.shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(1060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);
          cluster.getFaults().partition(listMembers(cluster, 1, 4), false, Duration.ofSeconds(1));
          sendBacklog(cluster, senders);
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

  /** Host 2 pauses as the other hosts send 36 MiB, then host 0 crashes. */
  @Test
  void majorityDeliversAfterUndurableSlotsFillANode() {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(27)
            .withHostCount(3)
            .withArchive(new ClusterSettings.Archive(3, 1L << 30, 1L << 30)),
        cluster -> {
          List<SimulatedMember> holders = listHostMembers(cluster, 2);
          SharedMemoryScripts.shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(4060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);
          holders.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(1200)));
          sendUndurableBurst(cluster);
          cluster.runFor(Duration.ofSeconds(2));
          listHostMembers(cluster, 0).forEach(it -> cluster.getFaults().crash(it, true));
          holders.forEach(it -> it.send(new byte[8]));

          Scripts.awaitCondition(
              cluster,
              "delivery after the burst",
              () -> holders.stream().allMatch(it -> it.getAcceptedSequence() == 1),
              Duration.ofSeconds(15));
        });
  }

  /** Each member of hosts 0 and 1 sends two messages while its disk hangs for 600 ms. */
  private static void sendUndurableBurst(Cluster cluster) {
    List<SimulatedMember> senders = new ArrayList<>(listHostMembers(cluster, 0));
    senders.addAll(listHostMembers(cluster, 1));
    senders.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(600)));
    var random = new SplittableRandom(1);
    byte[] prefix = new byte[576_000];
    for (int index = 0; index < 2; index++) {
      for (SimulatedMember sender : senders) {
        random.nextBytes(prefix);
        sender.send(Arrays.copyOf(prefix, Member.MAX_MESSAGE_BYTES));
      }
    }
  }

  private static List<SimulatedMember> listHostMembers(Cluster cluster, int hostIndex) {
    return IntStream.range(0, 9)
        .mapToObj(it -> cluster.getMembers().get(3 * it + hostIndex))
        .toList();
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
