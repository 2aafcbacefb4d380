package org.baton.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One of three hosts has a small shared memory, and a link for a third of the load. The messages
 * compress well, so that its free memory lasts for less than the lag that evicts a node.
 */
class SlowFullHostTest {
  private static final int HOST_COUNT = 3;
  private static final int MESSAGE_BYTES = 200_000;
  private static final int RANDOM_BYTES = 10_000;
  private static final double LINK_BYTES_PER_SECOND = 100e6;
  private static final CostModel COSTS = new CostModel(20_000, 15_000, 0, 3_000_000, 200);

  @ParameterizedTest(name = "{0} MiB, {1} messages/s")
  @CsvSource({"40, 150, 12", "128, 900, 7"})
  void othersReturnToTheirRate(long capacityMebibytes, int messagesPerSecond, int delaySeconds) {
    assertPasses(
        1,
        (cluster, hardware) -> {
          SimulatedMember slow = cluster.getMembers().get(HOST_COUNT - 1);
          cluster
              .getWorld()
              .findNode(slow.getSelf().id())
              .orElseThrow()
              .setLogCapacityBytes(capacityMebibytes << 20);
          sendMessages(cluster, messagesPerSecond, 2);

          limitLink(cluster, hardware, messagesPerSecond * RANDOM_BYTES / 3.0);
          sendMessages(cluster, messagesPerSecond, delaySeconds);

          assertThat(sendMessages(cluster, messagesPerSecond, 3))
              .isGreaterThan(3L * messagesPerSecond * 3 / 4);
        });
  }

  /** The memory is not limited. The host is late only in the lane of the sender's node. */
  @Test
  void linkThatIsSlowBeforeTheLoadSlowsNoOtherHost() {
    int messagesPerSecond = 900;
    assertPasses(
        3,
        (cluster, hardware) -> {
          limitLink(cluster, hardware, messagesPerSecond * RANDOM_BYTES / 3.0);
          sendMessages(cluster, messagesPerSecond, 2);

          assertThat(sendMessages(cluster, messagesPerSecond, 1))
              .isGreaterThan(messagesPerSecond * 3 / 4);
        });
  }

  private static void assertPasses(long seed, BiConsumer<Cluster, Hardware> script) {
    var hardware = new AtomicReference<Hardware>();
    var host = new Host.Capacity(8, 1, LINK_BYTES_PER_SECOND, 300e6);
    Outcome outcome =
        new Simulation(seed, ClusterSettings.of(2 * HOST_COUNT).withHostCount(HOST_COUNT), null)
            .run(
                cluster -> {
                  cluster.getWorld().useRealChunks();
                  hardware.set(
                      new Hardware(
                          cluster.getWorld(), COSTS, Collections.nCopies(HOST_COUNT, host)));
                  cluster.startInitialMembers();
                },
                cluster -> script.accept(cluster, requireNonNull(hardware.get())));

    assertThat(outcome.violations()).isEmpty();
  }

  private static void limitLink(Cluster cluster, Hardware hardware, double bytesPerSecond) {
    Host host = hardware.getHost(HOST_COUNT - 1);
    cluster
        .getFaults()
        .throttle(
            "limited_link",
            List.of(cluster.getMembers().get(HOST_COUNT - 1), cluster.getMembers().getLast()),
            Duration.ofSeconds(15),
            () -> host.setLinkFraction(bytesPerSecond / LINK_BYTES_PER_SECOND),
            () -> host.setLinkFraction(1));
  }

  /** Returns the number of messages that the sender has delivered meanwhile. */
  private static long sendMessages(Cluster cluster, int messagesPerSecond, int seconds) {
    SimulatedMember sender = cluster.getMembers().getFirst();
    var random = cluster.getWorld().splitRandom();
    long startIndex = sender.getApplication().getLastIndex();
    for (int index = 0; index < seconds * messagesPerSecond; index++) {
      sender.send(Arrays.copyOf(random.nextBytes(RANDOM_BYTES), MESSAGE_BYTES));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(messagesPerSecond));
    }
    return sender.getApplication().getLastIndex() - startIndex;
  }
}
