package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins while {@code takeSnapshot} takes seconds. All times are virtual. */
class SlowDonorTest {
  /** The applications are half busy, so the donor needs as long again to catch up. */
  @ParameterizedTest
  @CsvSource({"3, 5", "3, 12", "9, 12", "5, 25"})
  void joinerDelaysOnlyOneMember(int memberCount, int snapshotSeconds) {
    Duration snapshotDuration = Duration.ofSeconds(snapshotSeconds);
    Duration duration = snapshotDuration.multipliedBy(3);
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().start(Workload.Settings.steady(500));
          List<SimulatedMember> members = cluster.listActive();
          for (SimulatedMember member : members) {
            cluster.getFaults().slowConsumer(member, Duration.ofMillis(1), duration);
            member.getApplication().takeMaxLatencyNanos();
          }
          List<SimulatedMember> donors = delaySnapshots(cluster, snapshotDuration);
          List<Milestone> milestones = new ArrayList<>();
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(1));
          cluster.addObserver((milestone, _) -> milestones.add(milestone));
          cluster.runFor(snapshotDuration.minusSeconds(1));
          assertThat(milestones).doesNotContain(Milestone.ROLES_CHANGED);
          cluster.runFor(duration.minus(snapshotDuration));

          assertThat(donors).hasSize(1);
          assertThat(joiner.isActive()).as("the joiner is active").isTrue();
          assertThat(members)
              .filteredOn(member -> !donors.contains(member))
              .map(member -> Duration.ofNanos(member.getApplication().takeMaxLatencyNanos()))
              .allMatch(latency -> latency.toMillis() < 100);
        });
  }

  @Test
  void twoDonorsOfThreeMembersDoNotDelayTheThird() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().start(new Workload.Settings(200, 1, 1, 10_000, 0, 0));
          List<SimulatedMember> members = cluster.listActive();
          List<SimulatedMember> donors = delaySnapshots(cluster, Duration.ofSeconds(12));
          List<SimulatedMember> joiners =
              List.of(cluster.getFaults().join(), cluster.getFaults().join());
          // A simulated snapshot is available before its callback's time has passed.
          joiners.forEach(it -> cluster.getFaults().blockConsumer(it, Duration.ofSeconds(12)));
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(donors).hasSize(2).doesNotHaveDuplicates();
          SimulatedMember third = RestartScripts.listOthers(cluster, donors).getFirst();
          assertThat(members).contains(third);

          for (int second = 5; second < 16; second++) {
            long sequence = third.send(new byte[100]);
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(sequence).isPositive().isLessThanOrEqualTo(third.getAcceptedSequence());
          }
          assertThat(joiners).allMatch(SimulatedMember::isActive);
        });
  }

  @Test
  void donorWhoseSnapshotHangsIsReplacedAndEvicted() {
    Scripts.assertPasses(
        3,
        cluster -> {
          List<SimulatedMember> donors = blockFirstSnapshot(cluster, Duration.ofSeconds(80));
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(75));

          assertThat(joiner.isActive()).as("the joiner is active").isTrue();
          assertThat(joiner.getStatus().view().members())
              .hasSize(3)
              .doesNotContain(donors.getFirst().getSelf());
        });
  }

  @Test
  void donorThatWouldExceedTheRetentionLimitIsEvictedBeforeSendersWait() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withBuffers(2 << 20, 4 << 20),
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(3000));
          List<SimulatedMember> donors = blockFirstSnapshot(cluster, Duration.ofSeconds(20));
          cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(15));

          assertThat(Scripts.isRemoved(cluster, donors.getFirst())).as("is removed").isTrue();
          assertThat(cluster.sumCounter("checkpoints_throttled")).isZero();
        });
  }

  /** The applications consume 1,000 messages/s, and limit the senders by their credit. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void overloadedGroupKeepsDeliveringWhileTheDonorCatchesUp(long seed) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(5),
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(1200));
          List<SimulatedMember> members = cluster.listActive();
          members.forEach(
              it ->
                  cluster
                      .getFaults()
                      .slowConsumer(it, Duration.ofMillis(1), Duration.ofSeconds(45)));
          cluster.runFor(Duration.ofSeconds(8));
          List<SimulatedMember> donors = delaySnapshots(cluster, Duration.ofSeconds(6));
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().crash(joiner, false);

          SimulatedMember leader = Scripts.getLeader(cluster);
          for (int second = 0; second < 34; second += 2) {
            long previousIndex = leader.getApplication().getLastIndex();
            cluster.runFor(Duration.ofSeconds(2));
            assertThat(leader.getApplication().getLastIndex() - previousIndex)
                .as("deliveries in 2 s from second %d", second)
                .isGreaterThan(1000);
          }
          assertThat(donors).singleElement().matches(SimulatedMember::isActive);
        });
  }

  private static List<SimulatedMember> delaySnapshots(Cluster cluster, Duration delay) {
    return observeSnapshots(
        cluster,
        Integer.MAX_VALUE,
        donor -> donor.getProcess().getDeliveryExecutor().consumeTime(delay.toNanos()));
  }

  private static List<SimulatedMember> blockFirstSnapshot(Cluster cluster, Duration duration) {
    return observeSnapshots(
        cluster, 1, donor -> cluster.getFaults().blockConsumer(donor, duration));
  }

  /**
   * Runs {@code action} in the first {@code maxCount} snapshots, and returns their live donor list.
   */
  private static List<SimulatedMember> observeSnapshots(
      Cluster cluster, int maxCount, Consumer<SimulatedMember> action) {
    List<SimulatedMember> donors = new ArrayList<>();
    cluster.addObserver(
        (milestone, member) -> {
          if (milestone == Milestone.SNAPSHOT_TAKEN && donors.size() < maxCount) {
            donors.add(member);
            action.accept(member);
          }
        });
    return donors;
  }
}
