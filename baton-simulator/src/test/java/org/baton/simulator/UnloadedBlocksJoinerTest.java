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
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * The second of three hosts receives no blocks. The third host's node retains them for it, and
 * unloads some when its directory fills. Then the first host crashes.
 */
class UnloadedBlocksJoinerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Test
  void laggingNodeCatchesUpFromASuccessorThatJoinedBeforeTheUnloading() {
    assertLaggingNodeCatchesUp(false);
  }

  @Test
  @KnownIssue(
      value = "H41: a member that joins a full node has no copies of the blocks unloaded before",
      failure = "timeout of .* for: catch-up of the lagging node")
  void laggingNodeCatchesUpFromASuccessorThatJoinedAfterTheUnloading() {
    assertLaggingNodeCatchesUp(true);
  }

  private static void assertLaggingNodeCatchesUp(boolean joinsAfterUnloading) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(9).withHostCount(3),
        cluster -> {
          List<SimulatedMember> victims = listMembers(cluster, 0, 3, 6);
          List<SimulatedMember> laggards = listMembers(cluster, 1, 4, 7);
          List<SimulatedMember> holders = listMembers(cluster, 2, 5);
          var network = cluster.getWorld().getNetwork();
          cluster.getFaults().crash(cluster.getMembers().get(8), false);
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
          if (!joinsAfterUnloading) {
            restartJoiner(cluster);
          }
          long nodeId = holders.getFirst().getSelf().id();
          cluster
              .getWorld()
              .findNode(nodeId)
              .orElseThrow()
              .setLogCapacityBytes(SharedMemoryScripts.SMALL_LOG_BYTES);
          for (int index = 0; index < 4; index++) {
            victims.forEach(it -> it.send(new byte[Member.MAX_MESSAGE_BYTES]));
          }
          requireCondition(
              cluster,
              "a follower has copied unloaded blocks",
              () -> holders.getLast().getProcess().getRetainedBytes() > 0);
          if (joinsAfterUnloading) {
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
