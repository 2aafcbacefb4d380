package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uneven senders offer more than the links carry. See journal/decisions/backlog-control.md. */
final class SaturatedNetworkTest {
  private static final int MEMBER_COUNT = 36;
  private static final int LINK_BYTES_PER_SECOND = 2_000_000;
  private static final int PAYLOAD_BYTES = 2000;
  private static final int LINK_MESSAGES_PER_SECOND = LINK_BYTES_PER_SECOND / PAYLOAD_BYTES;

  @ParameterizedTest
  @ValueSource(strings = {"striped-tree", "grid"})
  void keepsDeliveringAndRemovesACrashedLeaderWithin5Seconds(String multicast) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(MEMBER_COUNT)
            .withModules(List.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, multicast)))
            .withBuffers(2 << 20, 1 << 30),
        cluster -> {
          cluster.forbidEvictions();
          saturateLinks(cluster, Duration.ofSeconds(12));
          cluster.runFor(Duration.ofSeconds(9));
          SimulatedMember leader = Scripts.getLeader(cluster);
          long deliveredCount = leader.getApplication().getLastIndex();

          cluster.getFaults().crash(leader, true);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(Scripts.isRemoved(cluster, leader)).isTrue();
          assertThat(deliveredCount)
              .as("messages delivered in 9 s of virtual time")
              .isGreaterThan(9 * LINK_MESSAGES_PER_SECOND / 3);
          cluster.getWorld().getNetwork().setConditions(NetworkConditions.CLEAN);
        });
  }

  private static void saturateLinks(Cluster cluster, Duration duration) {
    cluster.getWorkload().stop();
    cluster
        .getWorld()
        .getNetwork()
        .setConditions(
            new NetworkConditions(1_000_000, 2_000_000, LINK_BYTES_PER_SECOND, 0, 0, 0, true));

    SeededRandom random = cluster.getWorld().splitRandom();
    long intervalNanos = SECONDS.toNanos(1) / (LINK_MESSAGES_PER_SECOND * 3 / 2);
    for (long nanos = 0; nanos < duration.toNanos(); nanos += intervalNanos) {
      SimulatedMember sender =
          cluster.getMembers().get(MEMBER_COUNT - (int) random.nextLogUniform(1, MEMBER_COUNT - 3));
      cluster.schedule(nanos, () -> sender.send(random.nextBytes(PAYLOAD_BYTES)));
    }
  }
}
