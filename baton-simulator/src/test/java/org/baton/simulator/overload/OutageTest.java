package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.credit.Window;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Outages under a load that takes half of the links, so that no sender is throttled before. */
final class OutageTest {
  private static final int HOST_COUNT = 12;
  private static final int MESSAGES_PER_SECOND = 40_000;

  /** A third of this log, without its reserve, is about three windows. */
  private static final long LOG_BYTES = 18_000 << 10;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

  enum Outage {
    EVEN_PARTITION,
    MINORITY_PARTITION,
    PAUSE_OF_ALL
  }

  @ParameterizedTest
  @CsvSource({"EVEN_PARTITION, 1", "EVEN_PARTITION, 2", "MINORITY_PARTITION, 3", "PAUSE_OF_ALL, 4"})
  void outageLeavesNoExcess(Outage outage, long seed) {
    assertPasses(seed, cluster -> runOutage(cluster, outage));
  }

  @Test
  @KnownIssue(
      value = "O58: nearly full links carry less than their load in the seconds after a heal",
      failure = ".*messages in the worst second.* to be greater than: .*")
  void nearlyFullLinksCarryTheirLoadAfterAHeal() {
    int messagesPerSecond = MESSAGES_PER_SECOND * 8 / 5;
    assertPasses(
        1,
        cluster -> {
          var load = new OpenLoopLoad(cluster, messagesPerSecond, cluster.getMembers().getLast());
          long minCount = messagesPerSecond * 95L / 100;
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(countMessagesOfNextSecond(cluster)).isGreaterThan(minCount);
          isolateLastHosts(cluster, HOST_COUNT / 2, Duration.ofSeconds(4));
          cluster.runFor(Duration.ofSeconds(4 + 1));

          long deliveredCount =
              Math.min(countMessagesOfNextSecond(cluster), countMessagesOfNextSecond(cluster));
          load.stopSending();

          assertThat(deliveredCount).as("messages in the worst second").isGreaterThan(minCount);
        });
  }

  /** A node sends a batch for each slot, of which a stalled log has ten a second at most. */
  @Test
  void stalledLogGetsFewBlocks() {
    assertPasses(
        1,
        cluster -> {
          sendSmallMessages(cluster, 100);
          isolateLastHosts(cluster, HOST_COUNT / 2, Duration.ofSeconds(3));
          sendSmallMessages(cluster, 100);
          long startCount = cluster.sumCounter("blocks_written");
          sendSmallMessages(cluster, 83);

          assertThat(cluster.sumCounter("blocks_written") - startCount)
              .isBetween(1L, 10L * HOST_COUNT);
        });
  }

  /** Each round takes 12 ms, and has one message from every member. */
  private static void sendSmallMessages(Cluster cluster, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      cluster.getMembers().forEach(member -> assertThat(member.send(new byte[16])).isPositive());
      cluster.runFor(Duration.ofMillis(12));
    }
  }

  /** The survivors need every vote, with whatever the outage has left in their logs. */
  @Test
  void majorityRemovesAMinorityThatCrashesAfterAnOutage() {
    assertPasses(
        1,
        cluster -> {
          var load = new OpenLoopLoad(cluster, MESSAGES_PER_SECOND, cluster.getMembers().getLast());
          cluster.runFor(Duration.ofSeconds(1));
          isolateLastHosts(cluster, HOST_COUNT / 2, Duration.ofSeconds(2));
          cluster.runFor(Duration.ofSeconds(3));
          int leaderIndex = cluster.listCoordinators().getFirst().getIndex();
          List<SimulatedMember> crashed =
              cluster.getMembers().stream()
                  .filter(
                      it ->
                          Math.floorMod(it.getIndex() - leaderIndex, HOST_COUNT)
                              < (HOST_COUNT - 1) / 2)
                  .toList();
          crashed.forEach(it -> cluster.getFaults().crash(it, true));

          Scripts.awaitCondition(
              cluster,
              () -> crashed.stream().allMatch(it -> Scripts.isRemoved(cluster, it)),
              Duration.ofSeconds(5));
          load.stopSending();
        });
  }

  private static void assertPasses(long seed, Consumer<Cluster> script) {
    var hosts = Collections.nCopies(HOST_COUNT, new Host.Capacity(8, 1, 15e6, 50e6));
    var sequencer =
        ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer")
            .withParameters(Map.of("interval_us", "5000"));
    var settings =
        new OverloadSettings(3 * HOST_COUNT, hosts, true, MESSAGES_PER_SECOND, List.of())
            .createClusterSettings()
            .withModules(List.of(sequencer));
    var costs =
        new CostModel(
            20_000, 15_000, 1, 3_000_000, 200 * OpenLoopLoad.BATCH_SIZE, CostModel.Memory.FREE);
    var network = new NetworkConditions(800_000, 400_000, Long.MAX_VALUE, 0, 0, 0, true);

    Outcome outcome =
        new Simulation(seed, settings, null)
            .run(
                cluster -> {
                  cluster.getWorld().getNetwork().setConditions(network);
                  cluster.getWorld().setLogBytes(() -> LOG_BYTES);
                  var _ = new Hardware(cluster.getWorld(), costs, hosts);
                  cluster.startInitialMembers();
                },
                script);

    assertThat(outcome.violations()).isEmpty();
  }

  private static void runOutage(Cluster cluster, Outage outage) {
    cluster.forbidEvictions();
    var load = new OpenLoopLoad(cluster, MESSAGES_PER_SECOND, cluster.getMembers().getLast());
    cluster.runFor(Duration.ofSeconds(1));
    long earlierBytes = countUndeliveredBytes(cluster);
    Duration duration = Duration.ofMillis(outage == Outage.EVEN_PARTITION ? 3000 : 1500);
    switch (outage) {
      case EVEN_PARTITION -> isolateLastHosts(cluster, HOST_COUNT / 2, duration);
      case MINORITY_PARTITION -> isolateLastHosts(cluster, HOST_COUNT / 3, duration);
      case PAUSE_OF_ALL ->
          cluster.getMembers().forEach(member -> cluster.getFaults().pause(member, duration));
    }
    cluster.runFor(duration);

    long excessBytes = 0;
    for (int index = 0; index < Duration.ofSeconds(2).dividedBy(SAMPLE_INTERVAL); index++) {
      cluster.runFor(SAMPLE_INTERVAL);
      excessBytes = Math.max(excessBytes, countUndeliveredBytes(cluster) - earlierBytes);
    }
    long deliveredCount = countMessagesOfNextSecond(cluster);
    load.stopSending();

    // The allowances alone are two windows.
    assertThat(excessBytes).isLessThan(4 * Window.MIN_COST);
    assertThat(deliveredCount).isGreaterThan(MESSAGES_PER_SECOND * 9 / 10);
  }

  private static long countMessagesOfNextSecond(Cluster cluster) {
    long startIndex = findMedianIndex(cluster);
    cluster.runFor(Duration.ofSeconds(1));
    return (findMedianIndex(cluster) - startIndex) * OpenLoopLoad.BATCH_SIZE;
  }

  private static void isolateLastHosts(Cluster cluster, int hostCount, Duration duration) {
    List<SimulatedMember> side =
        cluster.getMembers().stream()
            .filter(member -> member.getIndex() % HOST_COUNT >= HOST_COUNT - hostCount)
            .toList();
    cluster.getFaults().partition(side, false, duration);
  }

  /** Includes the repeated runs. */
  private static long countUndeliveredBytes(Cluster cluster) {
    return cluster.sumCounter("block_bytes_uncompressed")
        - findMedianIndex(cluster) * OpenLoopLoad.MESSAGE_BYTES;
  }

  private static long findMedianIndex(Cluster cluster) {
    return cluster.getMembers().stream()
        .map(member -> member.getApplication().getLastIndex())
        .sorted()
        .toList()
        .get(cluster.getMembers().size() / 2);
  }
}
