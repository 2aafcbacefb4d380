package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The number of slots and blocks follows their cost, and not the load or the round trip. */
final class BatchingTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  @ParameterizedTest
  @ValueSource(longs = {20, 60})
  void intervalFollowsTheCostOfAFrame(long frameMicros) {
    int nodeCount = 24;
    var model = new CostModel(0, 1000 * frameMicros, 0, 0, 0);
    var hosts = Collections.nCopies(nodeCount, new Host.Capacity(8, 1, 1e15, 1e15));
    var outcome =
        new Simulation(1, ClusterSettings.of(nodeCount), null)
            .run(
                cluster -> {
                  var _ = new Hardware(cluster.getWorld(), model, hosts);
                  cluster.startInitialMembers();
                },
                cluster -> {
                  cluster.getWorkload().start(Workload.Settings.steady(5000));
                  cluster.runFor(SECOND);
                  long blockCount = -cluster.sumCounter("blocks_written");

                  long slotCount = countSlots(cluster, SECOND);

                  blockCount += cluster.sumCounter("blocks_written");
                  // The leader sends each other node the slot and the decision.
                  long slotMicros = 2 * (nodeCount - 1) * frameMicros;
                  assertThat(getCounter(cluster.listActive().getLast(), "batch_interval_micros"))
                      .isBetween(slotMicros, 6 * slotMicros);
                  assertThat(slotCount * slotMicros).isBetween(150_000L, 600_000L);
                  assertThat(blockCount).isLessThan(slotCount * nodeCount * 2 / 3);
                });
    assertThat(outcome.violations()).isEmpty();
  }

  @Test
  void slotsDoNotWaitForTheDecisionsOfADistantGroup() {
    Scripts.assertPasses(
        8,
        cluster -> {
          Scripts.setRoundTrip(cluster, Duration.ofMillis(40));
          cluster.getWorkload().start(Workload.Settings.steady(2000));
          cluster.runFor(SECOND);

          assertThat(countSlots(cluster, SECOND)).as("slots in 25 round trips").isGreaterThan(100);
        });
  }

  @Test
  void stalledLogGetsFewSlots() {
    Scripts.assertPasses(
        8,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(2000));
          List<SimulatedMember> others = Scripts.listOrdinary(cluster);
          others.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(150)));

          List<Long> frameTimes =
              recordLeaderFrames(cluster, others.getFirst(), Duration.ofMillis(100));

          assertThat(frameTimes).hasSizeBetween(4, 20);
        });
  }

  @Test
  void burstAfterAnIdleSecondWaitsForNoInterval() {
    Scripts.assertPasses(
        24,
        cluster -> {
          Scripts.setRoundTrip(cluster, Duration.ofMillis(2));
          cluster.getWorkload().stop();
          cluster.runFor(SECOND.plusMillis(50));
          long lastIndex = cluster.listActive().getFirst().getApplication().getLastIndex() + 24;

          cluster.listActive().forEach(member -> member.send(new byte[100]));
          // The path has up to six hops, and a second slot follows the first.
          cluster.runFor(Duration.ofMillis(12));

          assertThat(cluster.listActive())
              .allMatch(member -> member.getApplication().getLastIndex() == lastIndex);
        });
  }

  @Test
  void nodeWithoutAnArchiveGetsTheDecisionWithTheDurablePoint() {
    RestartScripts.runScript(
        ClusterSettings.of(8).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
        cluster -> {
          cluster.getWorkload().stop();
          List<SimulatedMember> archives = RestartScripts.listArchiving(cluster);
          archives.forEach(it -> RestartScripts.getDisk(cluster, it).setUsualLatencyMillis(0.5));
          cluster.runFor(SECOND.plusMillis(50));
          List<SimulatedMember> others = new ArrayList<>(cluster.listActive());
          others.removeAll(archives);
          others.remove(Scripts.getLeader(cluster));

          Scripts.getLeader(cluster).send(new byte[100]);
          List<Long> frameTimes =
              recordLeaderFrames(cluster, others.getFirst(), Duration.ofMillis(9));

          assertThat(frameTimes).as("the slot, the decision and the durable point").hasSize(3);
          assertThat(frameTimes.get(1)).isEqualTo(frameTimes.get(2));
        });
  }

  @Test
  void archiveBehindARelayGetsOnlyTheDecisionFromTheLeader() {
    RestartScripts.runScript(
        ClusterSettings.of(42).withArchive(new ClusterSettings.Archive(5, 1 << 20)),
        cluster -> {
          cluster.getWorkload().stop();
          List<SimulatedMember> archives = new ArrayList<>(RestartScripts.listArchiving(cluster));
          archives.retainAll(Scripts.listOrdinary(cluster));
          cluster.runFor(SECOND.plusMillis(50));

          Scripts.getLeader(cluster).send(new byte[100]);

          assertThat(recordLeaderFrames(cluster, archives.getFirst(), Duration.ofMillis(9)))
              .hasSize(1);
        });
  }

  private static long countSlots(Cluster cluster, Duration duration) {
    long firstSlot = getCounter(Scripts.getLeader(cluster), "executed_slot");
    cluster.runFor(duration);
    return getCounter(Scripts.getLeader(cluster), "executed_slot") - firstSlot;
  }

  private static long getCounter(SimulatedMember member, String name) {
    return member.getStatus().counters().getOrDefault(name, 0L);
  }

  /** Returns the times at which the leader sends {@code member} a frame about a slot. */
  private static List<Long> recordLeaderFrames(
      Cluster cluster, SimulatedMember member, Duration duration) {
    SimulatedMember leader = Scripts.getLeader(cluster);
    List<Integer> channelIds = List.of(ChannelIds.LOG, ChannelIds.DURABLE_POINTS);
    List<Long> times = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame -> {
              if (frame.source().equals(leader.getProcess())
                  && frame.destination().equals(member.getSelf())
                  && channelIds.contains(Scripts.getChannelId(frame))) {
                times.add(cluster.getWorld().getNanos());
              }
              return frame;
            });
    cluster.runFor(duration);
    cluster.getWorld().getNetwork().setInterceptor(UnaryOperator.identity());
    return times;
  }
}
