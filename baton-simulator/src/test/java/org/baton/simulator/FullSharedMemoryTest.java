package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.baton.api.Member;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Another program has filled the shared memory directory of the first host, whose node has a
 * reserve of the real size.
 */
class FullSharedMemoryTest {
  @ParameterizedTest(name = "{0} hosts, {1} messages/s of up to {2} bytes")
  @CsvSource({"1, 6, 1048576", "2, 6, 1048576", "2, 200, 40000"})
  void shortPausesOnlySlowTheGroup(int hostCount, int messageRate, int maxPayloadBytes) {
    assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(hostCount),
        cluster -> {
          cluster.forbidEvictions();
          cluster
              .getWorkload()
              .start(new Workload.Settings(messageRate, 1, 1, maxPayloadBytes, 0, 0));

          for (int round = 0; round < 10; round++) {
            cluster.getFaults().pause(cluster.getMembers().get(round % 3), Duration.ofMillis(800));
            cluster.runFor(Duration.ofMillis(1500));
          }

          awaitMessages(cluster, cluster.getMembers().getFirst());
        });
  }

  @Test
  void nodeWithAPausedMemberNoticesTheEndOfAPartition() {
    assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(2),
        cluster -> {
          SimulatedMember paused = cluster.getMembers().getLast();
          cluster.getWorkload().start(new Workload.Settings(100, 1, 1, 500_000, 0, 0));

          cluster.getFaults().pause(paused, Duration.ofMinutes(2));
          cluster.runFor(Duration.ofMillis(1500));
          cluster.getWorkload().stop();
          cluster
              .getFaults()
              .partition(List.of(cluster.getMembers().get(1)), false, Duration.ofMinutes(1));
          cluster.runFor(Duration.ofMinutes(1));

          assertThat(cluster.sumCounter("node_log_overruns")).isPositive();
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, paused), Duration.ofSeconds(5));
        });
  }

  @Test
  void nodeContinuesWhileAnEvictedProcessPinsItsWholeLog() {
    assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(1),
        cluster -> {
          cluster.getWorkload().start(new Workload.Settings(200, 1, 1, 500_000, 0, 0));
          cluster.getFaults().pause(cluster.getMembers().getLast(), Duration.ofMillis(1500));
          cluster.runFor(Duration.ofMillis(1400));

          cluster.getFaults().pause(cluster.getMembers().getFirst(), Duration.ofMinutes(1));
          cluster.getWorkload().start(Workload.Settings.steady(50));
          cluster.runFor(Duration.ofSeconds(5));

          awaitMessages(cluster, cluster.getMembers().get(1));
        });
  }

  @Test
  void nodeContinuesWhileThreeEvictedProcessesStayStopped() {
    assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(1),
        cluster -> {
          for (SimulatedMember stopped : cluster.getMembers().subList(3, 6)) {
            cluster.getWorkload().start(new Workload.Settings(100, 1, 20, 500_000, 0, 0));
            cluster.getFaults().pause(cluster.getMembers().get(2), Duration.ofMillis(1500));
            cluster.runFor(Duration.ofMillis(1400));
            cluster.getFaults().pause(stopped, Duration.ofMinutes(1));
            cluster.getWorkload().stop();
            cluster.runFor(Duration.ofSeconds(5));
          }
          SimulatedMember sender = cluster.getMembers().get(1);
          long sequence = sender.send(new byte[Member.MAX_MESSAGE_BYTES]);

          Scripts.awaitCondition(
              cluster,
              () -> sequence > 0 && sender.getAcceptedSequence() >= sequence,
              Duration.ofSeconds(20));
        });
  }

  @Test
  void nodeSurvivesALargeMessageFromEveryMember() {
    assertPasses(
        1,
        ClusterSettings.of(35).withHostCount(2),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(1));
          var random = new SeededRandom(1);

          cluster.getMembers().forEach(it -> it.send(random.nextBytes(Member.MAX_MESSAGE_BYTES)));

          Scripts.awaitCondition(
              cluster,
              () -> cluster.listActive().stream().allMatch(it -> it.getAcceptedSequence() == 1),
              Duration.ofSeconds(20));
        });
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("baton.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomFaultsBreakNoGuarantee(long seed) {
    var random = new SeededRandom(seed);
    ClusterSettings settings = ClusterSettings.of(6).withHostCount(random.nextInt(1, 3));
    var archive = new ClusterSettings.Archive(3, 8 << 20);
    assertPasses(
        seed,
        seed % 3 == 0 ? settings.withArchive(archive) : settings,
        cluster -> {
          int maxPayloadBytes = random.choose(List.of(50_000, 300_000, Member.MAX_MESSAGE_BYTES));
          cluster
              .getWorkload()
              .start(new Workload.Settings(20e6 / maxPayloadBytes, 1, 2, maxPayloadBytes, 0, 0));

          for (int round = 0; round < 10; round++) {
            SimulatedMember member = random.choose(cluster.getMembers());
            Duration duration = Duration.ofMillis(random.nextInt(100, 3000));
            switch (random.nextInt(0, 3)) {
              case 0 -> cluster.getFaults().partition(List.of(member), false, duration);
              case 1 -> cluster.getFaults().blockConsumer(member, duration);
              default -> cluster.getFaults().pause(member, duration);
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(100, 1200)));
          }
        });
  }

  private static void awaitMessages(Cluster cluster, SimulatedMember member) {
    long expectedIndex = member.getApplication().getLastIndex() + 10;
    Scripts.awaitCondition(
        cluster,
        () -> member.getApplication().getLastIndex() >= expectedIndex,
        Duration.ofSeconds(10));
  }

  private static void assertPasses(long seed, ClusterSettings settings, Consumer<Cluster> script) {
    SharedMemoryScripts.assertPasses(
        seed,
        settings,
        cluster -> {
          SharedMemoryScripts.getFirstNode(cluster)
              .setLogCapacityBytes(SharedMemoryScripts.SMALL_LOG_BYTES);
          script.accept(cluster);
        });
  }
}
