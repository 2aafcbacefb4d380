package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.baton.api.Peer;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failovers, evictions and the majority, with one member per node. */
final class LivenessTest {
  /** The checker demands the removal of each of the 48 crashed members within 5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesSixteenSuccessiveSetsOfCoordinatorsWithin5Seconds(boolean hasArchive) {
    ClusterSettings settings = ClusterSettings.of(99);
    Scripts.assertPasses(
        1,
        hasArchive ? settings.withArchive(new ClusterSettings.Archive(3, 256 << 20)) : settings,
        cluster -> {
          cluster.forbidEvictions();
          for (int setIndex = 0; setIndex < 16; setIndex++) {
            cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
            Scripts.awaitCondition(
                cluster, () -> !cluster.listCoordinators().isEmpty(), Duration.ofSeconds(1));
          }
        });
  }

  /**
   * TCP has backed off on the connections of one node, which miss each interval without a split.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void flappingEvenSplitEvictsNobody(int splitCount) {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.forbidEvictions();
          cluster.runFor(Duration.ofSeconds(1));
          List<SimulatedMember> side = cluster.listCoordinators().subList(0, 2);
          SimulatedMember late = Scripts.listOrdinary(cluster).getFirst();
          Duration period = Duration.ofMillis(1300);
          side.forEach(
              it ->
                  cluster.getFaults().breakLink(it, late, false, period.multipliedBy(splitCount)));
          for (int count = 0; count < splitCount; count++) {
            cluster.getFaults().partition(side, false, Duration.ofSeconds(1));
            cluster.runFor(period);
          }
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(cluster.getIncarnations()).hasSize(4).allMatch(SimulatedMember::isActive);
        });
  }

  /** The checker demands the removal within 5 s. */
  @Test
  void removesACrashedMemberWhileTheMajorityKeepsPausing() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> members = cluster.listCoordinators();
          cluster.getFaults().crash(members.get(2), true);
          for (int count = 0; count < 3; count++) {
            cluster.getFaults().pause(members.get(1), Duration.ofSeconds(1));
            cluster.runFor(Duration.ofMillis(1300));
          }

          assertThat(Scripts.isRemoved(cluster, members.get(2))).isTrue();
        });
  }

  @Test
  void removesACrashWithin5SecondsWhilePausesKeepChangingTheLeader() {
    crashLeaderAndPauseSuccessors(Duration.ofMillis(100));
  }

  @Test
  @KnownIssue(
      value = "O1: each new leader pauses before it has committed the view",
      failure = "\\[the crashed member is removed\\] .*")
  void removesACrashWithin5SecondsWhilePausesKeepChangingTheLeaderAtALongerRoundTrip() {
    crashLeaderAndPauseSuccessors(Duration.ofMillis(200));
  }

  /** At most three of the eight survivors are paused at a time, so a majority always runs. */
  private static void crashLeaderAndPauseSuccessors(Duration roundTrip) {
    Scripts.assertPasses(
        9,
        cluster -> {
          Scripts.setRoundTrip(cluster, roundTrip);
          SimulatedMember crashed = Scripts.getLeader(cluster);
          cluster.getFaults().crash(crashed, true);
          for (int millis = 0; millis < 5000; millis += 10) {
            cluster.listCoordinators().stream()
                .findFirst()
                .filter(leader -> !leader.getProcess().isPaused())
                .ifPresent(leader -> cluster.getFaults().pause(leader, Duration.ofMillis(900)));
            assertThat(cluster.listRunning().stream().filter(it -> it.getProcess().isPaused()))
                .hasSizeLessThan(4);
            cluster.runFor(Duration.ofMillis(10));
          }

          assertThat(Scripts.isRemoved(cluster, crashed))
              .as("the crashed member is removed")
              .isTrue();
        });
  }

  @Test
  void coordinatorsThatAllLoseTheSameLinksEvictNobody() {
    Scripts.assertPasses(
        12,
        cluster -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          for (SimulatedMember member : Scripts.listOrdinaryByRank(cluster).subList(6, 9)) {
            coordinators.forEach(
                it -> cluster.getFaults().breakLink(it, member, false, Duration.ofSeconds(15)));
          }

          cluster.runFor(Duration.ofSeconds(14));

          assertThat(cluster.getIncarnations()).hasSize(12).allMatch(SimulatedMember::isActive);
          assertThat(Scripts.getLeader(cluster)).isNotIn(coordinators);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 9, 20})
  void everyMemberResumesWithinASecondAfterAnEvenPartition(int partitionSeconds) {
    Scripts.assertPasses(
        12,
        cluster -> {
          cluster.forbidEvictions();
          Scripts.disableRetransmission(cluster);
          List<SimulatedMember> members = cluster.listActive();
          Duration duration = Duration.ofSeconds(partitionSeconds);
          cluster.getFaults().partition(members.subList(0, 6), false, duration);
          cluster.runFor(duration.plusMillis(200));

          Map<SimulatedMember, Long> sequences = new HashMap<>();
          members.forEach(member -> sequences.put(member, member.send(new byte[8])));

          assertThat(sequences.values()).allMatch(sequence -> sequence > 0);
          Scripts.awaitCondition(
              cluster,
              () -> members.stream().allMatch(it -> it.getAcceptedSequence() >= sequences.get(it)),
              Duration.ofMillis(800));
        });
  }

  /** Among 5 members, the second replacement needs those that have just stopped archiving. */
  @Test
  void silentArchiveMajorityStallsDeliveryForUnderHalfASecond() {
    RestartScripts.runScript(
        5,
        cluster -> {
          SimulatedMember sender = Scripts.getLeader(cluster);
          for (int replacementIndex = 0; replacementIndex < 2; replacementIndex++) {
            RestartScripts.listArchiving(cluster).stream()
                .filter(it -> !it.equals(sender))
                .limit(2)
                .forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(600)));
            long sequence = sender.send(new byte[8]);

            Scripts.awaitCondition(
                cluster, () -> sender.getAcceptedSequence() >= sequence, Duration.ofMillis(450));
            cluster.runFor(Duration.ofMillis(700));
          }
        });
  }

  @Test
  void failoverOfALargeGroupLinksNoNodeToMostOthers() {
    int memberCount = 151;
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          cluster.forbidEvictions();
          cluster.runFor(Duration.ofSeconds(3));
          Map<Peer, Set<Peer>> links = new HashMap<>();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame -> {
                Peer source = frame.source().getSelf();
                links.computeIfAbsent(source, _ -> new HashSet<>()).add(frame.destination());
                return frame;
              });
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.runFor(Duration.ofMillis(300));

          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, leader), Duration.ofSeconds(5));

          network.setInterceptor(UnaryOperator.identity());
          assertThat(cluster.sumCounter("control_messages_relayed")).isPositive();
          assertThat(links.values().stream().mapToInt(Set::size).max().orElseThrow())
              .isLessThan(memberCount / 2);
        });
  }
}
