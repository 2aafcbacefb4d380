package org.baton.simulator;

import static org.baton.simulator.SharedMemoryScripts.FAST_NETWORK;
import static org.baton.simulator.SharedMemoryScripts.listMembers;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.baton.api.Member;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/**
 * The second of three hosts receives no blocks, of which the third host's log can hold only a part.
 * Then the first host crashes.
 */
class SmallLogJoinerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Test
  void laggingNodeCatchesUpFromASuccessorThatJoinedBeforeItsLogWrapped() {
    assertLaggingNodeCatchesUp(false);
  }

  @Test
  void laggingNodeCatchesUpFromASuccessorThatJoinedAfterItsLogWrapped() {
    assertLaggingNodeCatchesUp(true);
  }

  private static void assertLaggingNodeCatchesUp(boolean joinsLate) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(9).withHostCount(3),
        cluster -> {
          List<SimulatedMember> victims = listMembers(cluster, 0, 3, 6);
          List<SimulatedMember> laggards = listMembers(cluster, 1, 4, 7);
          List<SimulatedMember> holders = listMembers(cluster, 2, 5);
          var network = cluster.getWorld().getNetwork();
          cluster.getFaults().crash(cluster.getMembers().get(8), false);
          SharedMemoryScripts.shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(1060));
          network.setConditions(FAST_NETWORK);

          List<String> addresses = laggards.stream().map(it -> it.getSelf().address()).toList();
          network.setInterceptor(
              it ->
                  it.priority() == Network.Priority.BULK
                          && addresses.contains(it.destination().address())
                      ? Scripts.dropFrame(it)
                      : it);
          sendLargeMessages(cluster, victims, 11);
          if (!joinsLate) {
            restartJoiner(cluster);
          }
          sendLargeMessages(cluster, victims, 4);
          if (joinsLate) {
            restartJoiner(cluster);
          }

          victims.forEach(it -> cluster.getFaults().crash(it, true));
          holders.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(600)));
          requireCondition(
              cluster,
              "the joiner is a delegate",
              () -> cluster.listDelegates().contains(cluster.getMembers().get(8)));
          network.setInterceptor(it -> it);

          laggards.forEach(it -> it.send(new byte[8]));
          Scripts.awaitCondition(
              cluster,
              "catch-up of the lagging node",
              () -> laggards.stream().allMatch(it -> it.getAcceptedSequence() == 1),
              TIMEOUT);
        });
  }

  private static void restartJoiner(Cluster cluster) {
    SimulatedMember joiner = cluster.getFaults().restart(cluster.getMembers().get(8));
    requireCondition(cluster, "the joiner is active", joiner::isActive);
  }

  private static void sendLargeMessages(Cluster cluster, List<SimulatedMember> senders, int count) {
    long sequence = senders.getFirst().getAcceptedSequence() + count;
    for (int index = 0; index < count; index++) {
      senders.forEach(it -> it.send(new byte[Member.MAX_MESSAGE_BYTES]));
    }
    requireCondition(
        cluster,
        "sequence " + sequence + " is accepted",
        () -> senders.stream().allMatch(it -> it.getAcceptedSequence() == sequence));
  }

  private static void requireCondition(
      Cluster cluster, String description, BooleanSupplier condition) {
    if (!cluster.runUntil(condition, TIMEOUT)) {
      throw new IllegalStateException("not true within " + TIMEOUT + ": " + description);
    }
  }
}
