package org.baton.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All three applications of a host consume 30% of the load for a while. The load is 6 MB/s after
 * compression, so the host's link has no room for three more copies of it.
 */
class SlowConsumerHostTest {
  private static final int HOST_COUNT = 5;
  private static final double LINK_BYTES_PER_SECOND = 13.5e6;
  private static final int MESSAGES_PER_SECOND = 300;
  private static final Workload.Settings LOAD =
      new Workload.Settings(MESSAGES_PER_SECOND, 1, 1, 50_000, 0, 0);
  private static final Duration MESSAGE_COST = Duration.ofMillis(11);
  private static final CostModel COSTS = new CostModel(20_000, 15_000, 1, 3_000_000, 200);

  @Test
  void hostCatchesUpFromItsOwnMemory() {
    assertCatchesUp(Duration.ofSeconds(5), Duration.ofSeconds(1));
  }

  @Test
  void hostCatchesUpFromTheArchives() {
    assertCatchesUp(Duration.ofSeconds(9), Duration.ofSeconds(15));
  }

  /** The laggards' link carries 3.6 MB/s. The load takes 1.5, and each fetched copy 1. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void membersAtDifferentPositionsCatchUpWhileTheirProxyPauses(long seed) {
    assertPasses(
        seed,
        5,
        LINK_BYTES_PER_SECOND,
        (cluster, hardware) -> {
          RestartScripts.awaitFullArchive(cluster);
          hardware
              .getHost(RestartScripts.listOnNonArchiveHost(cluster).getFirst().getIndex())
              .setLinkFraction(0.27);
          runScatteredLaggards(cluster, 17);
        });
  }

  /** Every link carries 2.7 MB/s, of which the load and one fetched copy leave 0.2. */
  @Test
  void membersAtDifferentPositionsCatchUpOnNearlyFullLinks() {
    for (long seed = 1; seed <= 4; seed++) {
      assertPasses(
          seed,
          5,
          LINK_BYTES_PER_SECOND / 5,
          (cluster, _) -> {
            RestartScripts.awaitFullArchive(cluster);
            runScatteredLaggards(cluster, 12);
          });
    }
  }

  /** The applications become slow 3 s apart, and recover together after {@code slowSeconds}. */
  private static void runScatteredLaggards(Cluster cluster, int slowSeconds) {
    cluster.forbidEvictions();
    cluster.getWorkload().start(new Workload.Settings(100, 1, 1, 30_000, 0, 0));
    List<SimulatedMember> laggards = RestartScripts.listOnNonArchiveHost(cluster);
    for (int index = 0; index < laggards.size(); index++) {
      Duration duration = Duration.ofSeconds(slowSeconds - 3L * index);
      cluster
          .getFaults()
          .slowConsumer(laggards.reversed().get(index), Duration.ofMillis(150), duration);
      cluster.runFor(Duration.ofSeconds(3));
    }
    cluster.runFor(Duration.ofSeconds(slowSeconds - 3L * laggards.size()));
    SimulatedMember proxy =
        RestartScripts.listOthers(cluster, cluster.listDelegates()).stream()
            .filter(laggards::contains)
            .findFirst()
            .orElseThrow();
    List<SimulatedMember> others = laggards.stream().filter(it -> it != proxy).toList();
    cluster.getFaults().pause(proxy, Duration.ofMillis(800));

    Scripts.awaitCondition(
        cluster,
        "catch-up of the laggards",
        () -> countMissingMessages(cluster, others) < 100,
        Duration.ofSeconds(30));
  }

  private static void assertCatchesUp(Duration duration, Duration catchUpTime) {
    assertPasses(
        1, 1, LINK_BYTES_PER_SECOND, (cluster, _) -> runSlowPeriod(cluster, duration, catchUpTime));
  }

  private static void assertPasses(
      long seed, int sizeDivisor, double linkBytesPerSecond, BiConsumer<Cluster, Hardware> script) {
    var host = new Host.Capacity(8, 1, linkBytesPerSecond, 300e6);
    var hardware = new AtomicReference<Hardware>();
    ClusterSettings settings =
        ClusterSettings.of(3 * HOST_COUNT)
            .withHostCount(HOST_COUNT)
            .withBuffers(Math.max((8 << 20) / sizeDivisor, 2 << 20), (48 << 20) / sizeDivisor)
            .withArchive(new ClusterSettings.Archive(3, 8 << 20));
    Outcome outcome =
        new Simulation(seed, settings, null)
            .run(
                cluster -> {
                  hardware.set(
                      new Hardware(
                          cluster.getWorld(), COSTS, Collections.nCopies(HOST_COUNT, host)));
                  cluster.startInitialMembers();
                },
                cluster -> script.accept(cluster, requireNonNull(hardware.get())));

    assertThat(outcome.violations()).isEmpty();
  }

  private static void runSlowPeriod(Cluster cluster, Duration duration, Duration catchUpTime) {
    RestartScripts.awaitFullArchive(cluster);
    cluster.forbidEvictions();
    cluster.getWorkload().start(LOAD);
    cluster.runFor(Duration.ofSeconds(2));
    List<SimulatedMember> laggards = RestartScripts.listOnNonArchiveHost(cluster);
    laggards.forEach(it -> cluster.getFaults().slowConsumer(it, MESSAGE_COST, duration));
    cluster.runFor(duration);
    assertThat(countMissingMessages(cluster, laggards)).isGreaterThan(3L * MESSAGES_PER_SECOND);

    cluster.runFor(catchUpTime);

    assertThat(countMissingMessages(cluster, laggards)).isLessThan(MESSAGES_PER_SECOND);
    cluster.getWorkload().stop();
  }

  private static long countMissingMessages(Cluster cluster, List<SimulatedMember> laggards) {
    return Scripts.getLeader(cluster).getStatus().orderedIndex()
        - laggards.stream().mapToLong(it -> it.getApplication().getLastIndex()).min().orElseThrow();
  }
}
