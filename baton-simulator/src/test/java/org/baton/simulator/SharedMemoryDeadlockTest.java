package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.SharedMemoryScripts.shrinkLogs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Member;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shared memory runs out on the first of three hosts, which has three of the five members. */
class SharedMemoryDeadlockTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final NetworkConditions FAST_NETWORK =
      new NetworkConditions(50_000, 0, 2_000_000_000, 0, 0, 0, false);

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
          SharedMemoryScripts.getFirstNode(cluster)
              .setLogCapacityBytes(SharedMemoryScripts.SMALL_LOG_BYTES);
          cluster.runFor(Duration.ofSeconds(2));

          for (SimulatedMember sender : senders) {
            for (int index = 0; index < burstLength; index++) {
              sender.send(new byte[Member.MAX_MESSAGE_BYTES]);
            }
          }

          awaitAcceptance(cluster, senders, burstLength);
        });
  }

  /** The leader orders the burst before it learns of the shortage. */
  @ParameterizedTest(name = "{1} of {0} hosts")
  @CsvSource({"1, 1", "3, 1", "3, 2"})
  void groupAcceptsABurstThatIsOrderedAsDirectoriesFill(int hostCount, int fullHostCount) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(42).withHostCount(hostCount),
        cluster -> {
          shrinkLogs(cluster, fullHostCount);
          cluster.runFor(Duration.ofMillis(500));
          List<SimulatedMember> senders = sendLargeMessages(cluster);

          awaitAcceptance(cluster, senders, 1);
        });
  }

  @Test
  void minorityCatchesUpWithSlotsThatExceedItsMemory() {
    runAsDirectoryFills(54, 5, cluster -> awaitAcceptance(cluster, sendLargeMessages(cluster), 1));
  }

  @Test
  void recoveryDropsTheSlotsThatTheMajorityCannotHold() {
    runAsDirectoryFills(76, 10, cluster -> awaitAcceptance(cluster, sendLargeMessages(cluster), 1));
  }

  @Test
  void groupSurvivesACrashBeforeAFullNodeHasReported() {
    runAsDirectoryFills(
        54,
        5,
        cluster -> {
          List<SimulatedMember> survivors = new ArrayList<>(sendLargeMessages(cluster));
          SimulatedMember victim = awaitSlotsBeyondTheFullNode(cluster);
          survivors.remove(victim);
          cluster.getFaults().crash(victim, true);

          awaitAcceptance(cluster, survivors, 1);
        });
  }

  /** The full node's log lacks the blocks that the successor's predecessor has unloaded. */
  @ParameterizedTest(name = "takeover after {0} ms")
  @ValueSource(ints = {500, 700, 900})
  void pausedNodeCatchesUpAfterATakeoverOnTheFullNode(int delayMillis) {
    runAsDirectoryFills(
        54,
        5,
        cluster -> {
          List<SimulatedMember> senders = sendLargeMessages(cluster);
          cluster.forbidEvictions();
          cluster.getFaults().pause(awaitSlotsBeyondTheFullNode(cluster), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(delayMillis));

          cluster.getFaults().pause(cluster.getMembers().get(1), Duration.ofMillis(300));

          awaitAcceptance(cluster, senders, 1);
        });
  }

  @Test
  void laggingNodeCatchesUpFromAFullNodeAfterTheOtherHoldersCrash() {
    assertLaggingNodeCompletesTheMajority(6, _ -> {});
  }

  @Test
  void laggingNodeCatchesUpFromTheSuccessorOfAFullNodeAfterTheOtherHoldersCrash() {
    assertLaggingNodeCompletesTheMajority(6, cluster -> pauseMember(cluster, 2));
  }

  @Test
  void laggingNodeCatchesUpAfterTheDelegateOfAFullNodeCrashes() {
    assertLaggingNodeCompletesTheMajority(
        9, cluster -> cluster.getFaults().crash(cluster.getMembers().get(2), true));
  }

  @Test
  void laggingNodeCatchesUpAfterTheDelegateOfAFullNodeTakesOverAgain() {
    assertLaggingNodeCompletesTheMajority(
        6,
        cluster -> {
          pauseMember(cluster, 2);
          cluster.runFor(Duration.ofMillis(410));
          pauseMember(cluster, 5);
        });
  }

  private static void pauseMember(Cluster cluster, int memberIndex) {
    cluster.getFaults().pause(cluster.getMembers().get(memberIndex), Duration.ofMillis(400));
  }

  /**
   * The second host is partitioned. The third host's node retains 16 MiB of each member of the
   * first host for it, and has no memory for the next slot. Then the first host crashes. {@code
   * fault} follows once the full node has unloaded blocks.
   */
  private static void assertLaggingNodeCompletesTheMajority(
      int memberCount, Consumer<Cluster> fault) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(memberCount).withHostCount(3),
        cluster -> {
          shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(1060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);
          List<SimulatedMember> victims = listMembersOfHost(cluster, 0);
          List<SimulatedMember> laggards = listMembersOfHost(cluster, 1);

          cluster.getFaults().partition(laggards, false, Duration.ofMillis(1800));
          for (int index = 0; index < 16; index++) {
            victims.forEach(it -> it.send(new byte[Member.MAX_MESSAGE_BYTES]));
          }
          cluster.runFor(Duration.ofMillis(400));
          victims.forEach(it -> it.send(new byte[Member.MAX_MESSAGE_BYTES]));
          cluster.runFor(Duration.ofMillis(30));
          victims.forEach(it -> cluster.getFaults().crash(it, true));
          cluster.runFor(Duration.ofMillis(900));
          fault.accept(cluster);

          laggards.forEach(it -> it.send(new byte[8]));
          awaitAcceptance(cluster, laggards, 1);
        });
  }

  private static List<SimulatedMember> listMembersOfHost(Cluster cluster, int hostIndex) {
    return cluster.getMembers().stream()
        .filter(it -> it.getIndex() % cluster.getSettings().hostCount() == hostIndex)
        .toList();
  }

  /** Returns a member that is a node by itself. */
  private static SimulatedMember awaitSlotsBeyondTheFullNode(Cluster cluster) {
    SimulatedMember leader = Scripts.getLeader(cluster);
    long index = leader.getApplication().getLastIndex();
    Scripts.awaitCondition(
        cluster, () -> leader.getApplication().getLastIndex() >= index + 28, TIMEOUT);
    return cluster.getMembers().get(13);
  }

  /** Each large message is ordered first, and is held back until its lost predecessor follows. */
  @Test
  void heldBackRunsLeaveMemoryForTheirPredecessors() {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(48).withHostCount(16),
        cluster -> {
          shrinkLogs(cluster, 16);
          cluster.runFor(Duration.ofMillis(500));
          var network = cluster.getWorld().getNetwork();
          network.setConditions(FAST_NETWORK);
          network.setInterceptor(
              it ->
                  it.priority() == Network.Priority.BULK && it.body().length < 1000
                      ? Scripts.dropFrame(it)
                      : it);
          cluster.listActive().forEach(it -> it.send(new byte[10]));
          cluster.runFor(Duration.ofMillis(3));
          network.setInterceptor(it -> it);

          awaitAcceptance(cluster, sendLargeMessages(cluster), 2);
        });
  }

  @Test
  void successorOfTheLeaderOrdersNothingForAFullNode() {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(42).withHostCount(3),
        cluster -> {
          SimulatedMember follower = cluster.getMembers().get(38);
          shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(500));
          List<SimulatedMember> survivors = new ArrayList<>(sendLargeMessages(cluster));
          survivors.remove(follower);
          cluster.getFaults().pause(follower, Duration.ofMinutes(1));
          cluster.runFor(Duration.ofMillis(500));

          cluster.getFaults().pause(Scripts.getLeader(cluster), Duration.ofMillis(300));

          awaitAcceptance(cluster, survivors, 1);
          assertThat(survivors).allMatch(SimulatedMember::isActive);
        });
  }

  @Test
  void nodeWithASmallLogKeepsUpWithASuccessorOfTheLeaderThatItReachesLate() {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(42).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember fullDelegate = cluster.getMembers().get(2);
          shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(500));
          cluster.getFaults().pause(cluster.getMembers().get(38), Duration.ofSeconds(1));
          List<SimulatedMember> senders = sendLargeMessages(cluster);
          cluster.runFor(Duration.ofMillis(500));

          cluster.getWorld().getNetwork().setExtraDelay(fullDelegate.getIndex(), 300_000_000);
          cluster.getFaults().pause(Scripts.getLeader(cluster), Duration.ofMillis(300));
          cluster.runFor(Duration.ofMillis(300));

          cluster.getWorld().getNetwork().setExtraDelay(fullDelegate.getIndex(), 0);
          awaitAcceptance(cluster, senders, 1);
        });
  }

  @Test
  void pausedFollowerOfAFullMinorityNodeIsEvictedAlone() {
    runWithFullMinorityNode(
        cluster -> {
          SimulatedMember follower = cluster.getMembers().getLast();
          cluster.runFor(Duration.ofSeconds(15));

          assertThat(cluster.getMembers())
              .filteredOn(it -> Scripts.isRemoved(cluster, it))
              .containsExactly(follower);
        });
  }

  @Test
  void groupEvictsThePausedFollowerOfAFullNodeAfterAnotherHostCrashes() {
    runWithFullMinorityNode(
        cluster -> {
          SimulatedMember follower = cluster.getMembers().getLast();
          cluster.runFor(Duration.ofMillis(1500));

          List.of(1, 4, 7)
              .forEach(it -> cluster.getFaults().crash(cluster.getMembers().get(it), true));

          Scripts.awaitCondition(cluster, () -> Scripts.isRemoved(cluster, follower), TIMEOUT);
        });
  }

  @Test
  void pausedFollowerOfAFullMinorityNodeDelaysNoOtherHost() {
    runWithFullMinorityNode(
        cluster -> {
          SimulatedMember observer = cluster.getMembers().getFirst();
          for (int interval = 0; interval < 10; interval++) {
            long index = observer.getApplication().getLastIndex();
            cluster.runFor(Duration.ofMillis(500));
            assertThat(observer.getApplication().getLastIndex()).isGreaterThan(index);
          }
        });
  }

  /** The last member is paused. Its host is one of three, and fills up within a second. */
  private static void runWithFullMinorityNode(Consumer<Cluster> script) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(9).withHostCount(3),
        cluster -> {
          shrinkLogs(cluster, 1);
          cluster.getWorkload().start(new Workload.Settings(300, 1, 1, 200_000, 0, 0));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().pause(cluster.getMembers().getLast(), Duration.ofMinutes(1));
          script.accept(cluster);
        });
  }

  /** The second of two hosts fills up. The leavers decide whether the majority needs its node. */
  private static void runAsDirectoryFills(
      int memberCount, int leaverCount, Consumer<Cluster> script) {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(memberCount)
            .withHostCount(2)
            .withModules(List.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct"))),
        cluster -> {
          for (int index = 1; index <= leaverCount; index++) {
            cluster.getFaults().leave(cluster.getMembers().get(2 * index));
          }
          shrinkLogs(cluster, 1);
          cluster.runFor(Duration.ofMillis(1060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);

          script.accept(cluster);
        });
  }

  private static List<SimulatedMember> sendLargeMessages(Cluster cluster) {
    List<SimulatedMember> senders = cluster.listActive();
    senders.forEach(it -> it.send(new byte[Member.MAX_MESSAGE_BYTES]));
    return senders;
  }

  private static void awaitAcceptance(
      Cluster cluster, List<SimulatedMember> senders, long sequence) {
    Scripts.awaitCondition(
        cluster,
        () -> senders.stream().allMatch(it -> it.getAcceptedSequence() == sequence),
        TIMEOUT);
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
