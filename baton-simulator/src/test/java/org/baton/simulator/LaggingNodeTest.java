package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.Termination;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void laggingNodeStaysBesideAMajorityOfJoiners() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          delayBlocks(cluster, laggard);

          List<SimulatedMember> joiners =
              List.of(cluster.getFaults().join(), cluster.getFaults().join());

          Scripts.awaitCondition(
              cluster,
              () -> joiners.stream().allMatch(SimulatedMember::isActive),
              Duration.ofSeconds(12));
          endDelay(cluster, laggard);
        });
  }

  @Test
  void laggingNodeStaysWhenOneOfItsTwoSourcesLeaves() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          SimulatedMember source = cluster.listCoordinators().get(1);
          delayBlocks(cluster, laggard);
          Scripts.awaitCondition(
              cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(5));

          excuseLateViews(cluster, laggard);
          cluster.getFaults().leave(source);
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(source.isRunning()).isFalse();
          endDelay(cluster, laggard);
        });
  }

  /** At the longer round trip, the view is prepared before the eviction is due. */
  @ParameterizedTest
  @ValueSource(ints = {2, 300})
  void minorityMayCrashRightAfterTheEvictionOfASource(int roundTripMillis) {
    crashMinorityAfterEvictionOfSource(true, roundTripMillis);
  }

  @Test
  void minorityOfAMemoryOnlyGroupMayCrashRightAfterTheEvictionOfASource() {
    crashMinorityAfterEvictionOfSource(false, 2);
  }

  private static void crashMinorityAfterEvictionOfSource(boolean hasArchive, int roundTripMillis) {
    ClusterSettings settings = ClusterSettings.of(4);
    Scripts.assertPasses(
        1,
        hasArchive ? settings.withArchive(new ClusterSettings.Archive(7, 8 << 20)) : settings,
        cluster -> {
          List<SimulatedMember> sources = cluster.listCoordinators();
          SimulatedMember laggard = Scripts.listOrdinary(cluster).getFirst();
          useSingleSender(cluster);
          delayBlocks(cluster, laggard);
          List<SimulatedMember> joiners =
              List.of(cluster.getFaults().join(), cluster.getFaults().join());
          Scripts.awaitCondition(
              cluster,
              () -> joiners.stream().allMatch(SimulatedMember::isActive),
              Duration.ofSeconds(9));
          Scripts.setRoundTrip(cluster, Duration.ofMillis(roundTripMillis));
          cluster.runFor(Duration.ofSeconds(3));

          // A delayed frame would block a survivor's link for 16 s after the end of the delay.
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  frame.priority() == Network.Priority.BULK
                          && frame.destination().id() == laggard.getSelf().id()
                          && joiners.stream().anyMatch(it -> it.getProcess().equals(frame.source()))
                      ? Scripts.dropFrame(frame)
                      : frame);
          cluster.getFaults().crash(sources.getLast(), true);
          SimulatedMember observer = joiners.getFirst();
          while (observer.listExecutedDepartures().isEmpty()) {
            cluster.runEvents(1, Duration.ofMillis(1));
          }
          int voterCount = 6 - observer.listExecutedDepartures().size();
          sources
              .subList(0, (voterCount - 1) / 2)
              .forEach(it -> cluster.getFaults().crash(it, true));
          endDelay(cluster, laggard);
          network.setInterceptor(frame -> frame);

          long sequence = observer.send(new byte[100]);
          Scripts.awaitCondition(
              cluster, () -> observer.getAcceptedSequence() >= sequence, Duration.ofSeconds(30));
        });
  }

  @Test
  void laggingNodeThatTheMajorityNeedsIsNotEvictedWithASource() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          SimulatedMember source = cluster.listCoordinators().get(1);
          delayBlocks(cluster, laggard);
          Scripts.awaitCondition(
              cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(5));

          // Unlike a crash, a partition has no removal deadline, which the laggard would miss.
          cluster.getFaults().partition(List.of(source), false, Duration.ofSeconds(25));
          endDelay(cluster, laggard);

          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, source), Duration.ofSeconds(20));
          assertThat(laggard.isActive()).isTrue();
        });
  }

  @Test
  void lastSourceOfALaggingNodeLeavesOnceThatHasCaughtUp() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> members = cluster.listCoordinators();
          SimulatedMember laggard = members.getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, laggard);
          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(5));

          excuseLateViews(cluster, laggard);
          members.subList(0, 2).forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(members.subList(0, 2)).filteredOn(SimulatedMember::isRunning).hasSize(1);
          endDelay(cluster, laggard);
          members.subList(0, 2).forEach(source -> assertLeaves(cluster, source));
        });
  }

  @Test
  void laggingNodeWaitsForARepairBehindItsBacklog() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, laggard);

          dropBlocks(cluster, laggard);

          cluster.runFor(Duration.ofSeconds(29));
          endDelay(cluster, laggard);
          cluster.runFor(Duration.ofSeconds(16));
        });
  }

  @Test
  void laggingLeaverWaitsForARepairBehindItsBacklog() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember leaver = cluster.listCoordinators().getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, leaver);
          dropBlocks(cluster, leaver);
          cluster.runFor(Duration.ofSeconds(14));

          cluster.getFaults().leave(leaver);

          assertLeaves(cluster, leaver);
          endDelay(cluster, leaver);
        });
  }

  @Test
  void newLeaderKeepsTheBacklogOfALaggingLeaver() {
    DepartureTest.assertNoViolations(
        1,
        ClusterSettings.of(3),
        cluster -> {
          SimulatedMember last = cluster.listCoordinators().get(1);
          SimulatedMember leaver = cluster.listCoordinators().getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, leaver);
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.getFaults().leave(leaver);
          endDelay(cluster, leaver);
          cluster.runFor(Duration.ofSeconds(4));

          cluster.getFaults().leave(leader);
          assertLeaves(cluster, leader);
          cluster.getFaults().leave(last);
          cluster.runFor(Duration.ofSeconds(4));

          assertThat(last.isRunning()).as("the last voter waits for the leaver").isTrue();
          assertLeaves(cluster, last);
          assertLeaves(cluster, leaver);
        });
  }

  @Test
  void leaderAdmittedAfterALeaveKeepsTheBacklogOfTheLeaver() {
    DepartureTest.assertNoViolations(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          List<SimulatedMember> members = cluster.listCoordinators();
          SimulatedMember leaver = members.getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, leaver);
          dropBlocks(cluster, leaver);
          cluster.getFaults().leave(leaver);
          endDelay(cluster, leaver);
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(2));

          cluster.getFaults().leave(members.getFirst());
          assertLeaves(cluster, members.getFirst());
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(joiner.getApplication().getCoordinators()).startsWith(joiner.getSelf());
          assertLeaves(cluster, leaver);
        });
  }

  /** The sources leave either with the laggard, or in turn after it. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lastSourceOfALaggingLeaverStaysBesideNewerNodes(boolean hasArchive, boolean leavesAtOnce) {
    ClusterSettings settings = ClusterSettings.of(3);
    DepartureTest.assertNoViolations(
        1,
        hasArchive ? settings.withArchive(new ClusterSettings.Archive(3, 8 << 20)) : settings,
        cluster -> {
          List<SimulatedMember> members = cluster.listCoordinators();
          SimulatedMember leaver = members.getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, leaver);
          dropBlocks(cluster, leaver);
          Scripts.awaitCondition(
              cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(9));

          cluster.getFaults().leave(leaver);
          endDelay(cluster, leaver);
          for (SimulatedMember source : members.subList(0, 2)) {
            if (!leavesAtOnce) {
              Scripts.awaitCondition(
                  cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(5));
            }
            cluster.getFaults().leave(source);
          }

          members.reversed().forEach(member -> assertLeaves(cluster, member));
          // A group with an archive needs a second member to take sends.
          Scripts.awaitCondition(
              cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(5));
        });
  }

  /** The leaver knows no newer member of that host, so it could not reach the node. */
  @Test
  void lastOldMemberOfASourceStaysForALaggingLeaver() {
    DepartureTest.assertNoViolations(
        1,
        ClusterSettings.of(4).withHostCount(3),
        cluster -> {
          List<SimulatedMember> members = List.copyOf(cluster.getMembers());
          SimulatedMember leaver = members.get(2);
          cluster.getWorkload().stop();
          sendPeriodically(cluster, members.get(1), 2000);
          delayBlocks(cluster, leaver);
          dropBlocks(cluster, leaver);
          cluster.getFaults().leave(leaver);
          endDelay(cluster, leaver);

          for (SimulatedMember member : List.of(members.get(1), members.getFirst())) {
            cluster.getFaults().leave(member);
            assertLeaves(cluster, member);
            Scripts.awaitCondition(
                cluster, cluster.getFaults().restart(member)::isActive, Duration.ofSeconds(5));
          }
          cluster.getFaults().leave(members.getLast());

          assertLeaves(cluster, leaver);
          assertLeaves(cluster, members.getLast());
        });
  }

  @Test
  void takeoverOnTheLeadingHostRestoresNoLaggingNode() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(3),
        cluster -> {
          SimulatedMember observer = cluster.listCoordinators().get(1);
          SimulatedMember laggard = cluster.listCoordinators().getLast();
          useSingleSender(cluster);
          delayBlocks(cluster, laggard);

          cluster.getFaults().pause(Scripts.getLeader(cluster), Duration.ofMillis(300));

          assertThat(
                  cluster.runUntil(
                      () -> observer.getApplication().getCoordinators().contains(laggard.getSelf()),
                      Duration.ofSeconds(3)))
              .as("the lagging node becomes a coordinator")
              .isFalse();
          assertThat(cluster.sumCounter("takeovers")).isPositive();
          endDelay(cluster, laggard);
          cluster.runFor(Duration.ofSeconds(16));
        });
  }

  private static void assertLeaves(Cluster cluster, SimulatedMember member) {
    Scripts.awaitCondition(cluster, () -> !member.isRunning(), Duration.ofSeconds(30));
    assertThat(member.getApplication().getTermination())
        .extracting(Termination::cause)
        .isEqualTo(Termination.Cause.LEFT);
  }

  /** Only the first standby sends, because a leave waits for the leaver's own messages. */
  private static void useSingleSender(Cluster cluster) {
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofMillis(200));
    sendPeriodically(cluster, cluster.listCoordinators().get(1), 2000);
  }

  private static void sendPeriodically(Cluster cluster, SimulatedMember sender, int messageCount) {
    if (messageCount > 0 && sender.canCall()) {
      sender.send(new byte[100]);
      cluster.schedule(
          Duration.ofMillis(20).toNanos(),
          () -> sendPeriodically(cluster, sender, messageCount - 1));
    }
  }

  /** Loses the blocks of 50 ms, as the termination of a relay does. */
  private static void dropBlocks(Cluster cluster, SimulatedMember laggard) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    network.setInterceptor(
        it ->
            it.priority() == Network.Priority.BULK && it.destination().equals(laggard.getSelf())
                ? Scripts.dropFrame(it)
                : it);
    cluster.runFor(Duration.ofMillis(50));
    network.setInterceptor(it -> it);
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

  /**
   * The checker knows of no delayed blocks, but lets a slow member get a view after its backlog.
   */
  private static void excuseLateViews(Cluster cluster, SimulatedMember laggard) {
    cluster.getFaults().slowConsumer(laggard, Duration.ofNanos(1000), Duration.ofSeconds(20));
  }

  private static void endDelay(Cluster cluster, SimulatedMember laggard) {
    cluster.getWorld().getNetwork().setBulkDelay(laggard.getIndex(), 0);
  }
}
