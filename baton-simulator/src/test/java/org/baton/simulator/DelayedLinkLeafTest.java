package org.baton.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Five hosts can have one leaf, and one demoted node. The link from host 1 to host 3 has a delay of
 * 150 ms.
 */
class DelayedLinkLeafTest {
  private static final int HOST_COUNT = 5;
  private static final int SLOW_HOST_INDEX = HOST_COUNT - 1;
  private static final int MESSAGES_PER_SECOND = 600;
  private static final int MESSAGE_BYTES = 10_000;
  private static final CostModel COSTS = new CostModel(20_000, 15_000, 0, 3_000_000, 200);
  private static final Host.Capacity HOST = new Host.Capacity(8, 1, 10e6, 300e6);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void delayedLinkDoesNotKeepASlowHostInItsRoles(long seed) {
    var hardware = new AtomicReference<Hardware>();
    Outcome outcome =
        new Simulation(seed, ClusterSettings.of(HOST_COUNT).withHostCount(HOST_COUNT), null)
            .run(
                cluster -> {
                  hardware.set(
                      new Hardware(
                          cluster.getWorld(), COSTS, Collections.nCopies(HOST_COUNT, HOST)));
                  cluster.startInitialMembers();
                },
                cluster ->
                    runScript(cluster, requireNonNull(hardware.get()).getHost(SLOW_HOST_INDEX)));

    assertThat(outcome.violations()).isEmpty();
  }

  private static void runScript(Cluster cluster, Host slowHost) {
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getWorld().getNetwork().setLinkDelay(1, 3, MILLISECONDS.toNanos(150));
    sendForOneSecond(cluster);
    // This burst throttles the senders.
    var random = cluster.getWorld().splitRandom();
    for (int index = 0; index < 30; index++) {
      cluster.getMembers().getFirst().send(random.nextBytes(100_000));
    }
    sendForOneSecond(cluster);
    long namedCount = cluster.sumCounter("leaves_named");

    cluster
        .getFaults()
        .throttle(
            "limited_link",
            List.of(cluster.getMembers().get(SLOW_HOST_INDEX)),
            Duration.ofSeconds(2),
            () -> slowHost.setLinkFraction(0.3),
            () -> slowHost.setLinkFraction(1));
    sendForOneSecond(cluster);

    assertThat(cluster.sumCounter("leaves_named")).isGreaterThan(namedCount);
    sendForOneSecond(cluster);
    assertThat(Scripts.getLeader(cluster).getStatus().roles().demoted())
        .containsExactly(cluster.getMembers().get(SLOW_HOST_INDEX).getSelf());
  }

  /** All hosts but the slow one send. */
  private static void sendForOneSecond(Cluster cluster) {
    var random = cluster.getWorld().splitRandom();
    for (int index = 0; index < MESSAGES_PER_SECOND; index++) {
      cluster.getMembers().get(index % SLOW_HOST_INDEX).send(random.nextBytes(MESSAGE_BYTES));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(MESSAGES_PER_SECOND));
    }
  }
}
