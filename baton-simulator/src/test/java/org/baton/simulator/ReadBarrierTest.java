package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.baton.api.ReadBarrierException;
import org.baton.api.Refusal;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker verifies each barrier's index. */
final class ReadBarrierTest {
  private static final ClusterSettings THREE_HOSTS =
      RestartScripts.createSettings(9).withHostCount(3);
  private static final Duration SECOND = Duration.ofSeconds(1);

  @Test
  void concurrentBarriersShareSlotsAndNeedNoMessageOrSync() {
    RestartScripts.runScript(
        THREE_HOSTS,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember leader = Scripts.getLeader(cluster);
          long lastIndex = leader.getApplication().getLastIndex();
          long syncCount = cluster.sumCounter("archive_syncs");
          long firstSlot = leader.getStatus().counters().get("executed_slot");

          List<CompletableFuture<Long>> barriers =
              cluster.getMembers().stream()
                  .flatMap(it -> Stream.generate(it::readBarrier).limit(100))
                  .toList();
          cluster.runFor(Duration.ofMillis(10));
          assertThat(barriers).allMatch(it -> it.getNow(-1L) == lastIndex);

          cluster.runFor(Duration.ofMillis(290));
          assertThat(cluster.sumCounter("archive_syncs")).isEqualTo(syncCount);
          // Two for each node, and the checkpoints.
          assertThat(leader.getStatus().counters().get("executed_slot") - firstSlot)
              .isLessThanOrEqualTo(2 * 3 + 4);
        });
  }

  @Test
  void barrierWaitsForTheApplication() {
    RestartScripts.runScript(
        THREE_HOSTS,
        cluster -> {
          SimulatedMember reader = cluster.getMembers().getLast();
          cluster.getFaults().blockConsumer(reader, SECOND);
          cluster.runFor(Duration.ofMillis(500));
          long lastIndex = Scripts.getLeader(cluster).getApplication().getLastIndex();
          CompletableFuture<Long> barrier = reader.readBarrier();
          cluster.runFor(Duration.ofMillis(400));

          assertThat(barrier).isNotDone();
          assertThat(cluster.await(barrier)).isGreaterThanOrEqualTo(lastIndex);
        });
  }

  @Test
  void barrierPassesWhileEachSyncTakesHundredsOfSlots() {
    RestartScripts.runScript(
        RestartScripts.createSettings(3),
        cluster -> {
          Duration loadDuration = Duration.ofSeconds(8);
          for (SimulatedMember member : cluster.getMembers()) {
            cluster.getFaults().slowDisk(member, Duration.ofMillis(300), loadDuration);
          }
          cluster.getWorkload().start(Workload.Settings.steady(3000));
          cluster.runFor(SECOND);

          CompletableFuture<Long> barrier = cluster.getMembers().getLast().readBarrier();

          Scripts.awaitCondition(cluster, barrier::isDone, loadDuration.dividedBy(2));
          assertThat(barrier).isCompleted();
        });
  }

  @Test
  void isolatedLeaderFailsItsBarriersAlthoughItsLeaseIsValid() {
    RestartScripts.runScript(
        THREE_HOSTS,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.getFaults().partition(List.of(leader), false, Duration.ofSeconds(10));
          cluster.runFor(Duration.ofMillis(10));
          assertThat(leader.getStatus().hasMajority()).isTrue();

          assertFails(cluster, leader.readBarrier(), Refusal.NO_MAJORITY, Duration.ofSeconds(5));
          assertFails(cluster, leader.readBarrier(), Refusal.NO_MAJORITY, Duration.ZERO);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
  void deposedDelegateAndItsFollowerPassTheirBarriers(int eventCount) {
    RestartScripts.runScript(
        THREE_HOSTS,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember follower = cluster.getMembers().get(leader.getIndex() + 6);
          CompletableFuture<Long> before = leader.readBarrier();
          CompletableFuture<Long> ofFollower = follower.readBarrier();
          cluster.runEvents(eventCount, SECOND);
          cluster.getFaults().pause(leader, SECOND);
          cluster.runFor(Duration.ofMillis(400));
          assertThat(ofFollower).isCompleted();
          cluster.runFor(Duration.ofMillis(599));
          long lastIndex = follower.getApplication().getLastIndex();

          // This call precedes the leader's first step after the pause.
          assertThat(cluster.await(leader.readBarrier())).isGreaterThanOrEqualTo(lastIndex);
          assertThat(before).isCompleted();
        });
  }

  @Test
  void barrierFailsBeforeTheJoinAndAfterTheTermination() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember member = cluster.getFaults().join();
          assertFails(cluster, member.readBarrier(), Refusal.NOT_JOINED, Duration.ZERO);
          Scripts.awaitCondition(cluster, member::isActive, RestartScripts.TIMEOUT);
          cluster.getFaults().leave(member);
          Scripts.awaitCondition(cluster, member.getProcess()::isShutDown, RestartScripts.TIMEOUT);
          cluster.runFor(SECOND);
          assertFails(cluster, member.readBarrier(), Refusal.TERMINATED, Duration.ZERO);
        });
  }

  private static void assertFails(
      Cluster cluster, CompletableFuture<Long> barrier, Refusal reason, Duration timeout) {
    Scripts.awaitCondition(cluster, barrier::isDone, timeout);
    assertThat(barrier.exceptionNow())
        .isInstanceOfSatisfying(
            ReadBarrierException.class, error -> assertThat(error.getReason()).isEqualTo(reason));
  }
}
