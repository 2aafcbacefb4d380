package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;

/** The two members of a host have a gap of over twice their ring, and different rates. */
final class UnequalLaggardsTest {
  private static final int MESSAGES_PER_SECOND = 50;
  private static final int MESSAGE_BYTES = 200_000;

  /** The rest of a payload is zeros. */
  private static final int RANDOM_BYTES = 10_000;

  private static final int LOAD_SECONDS = 16;

  @Test
  void fasterMemberWaitsForOneWithTwiceTheRateOfTheStream() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6)
            .withHostCount(3)
            .withBuffers(8 << 20, 64 << 20)
            .withArchive(new ClusterSettings.Archive(1, 256 << 20)),
        cluster -> {
          RestartScripts.awaitFullArchive(cluster);
          cluster.forbidEvictions();
          cluster.getWorkload().stop();
          List<SimulatedMember> laggards = RestartScripts.listOnNonArchiveHost(cluster);
          SimulatedMember sender = RestartScripts.listOthers(cluster, laggards).getFirst();
          SeededRandom random = cluster.getWorld().splitRandom();
          for (SimulatedMember laggard : laggards) {
            Scripts.setLogBytes(cluster, laggard, 12 << 20);
            cluster
                .getFaults()
                .slowConsumer(laggard, Duration.ofMillis(500), Duration.ofSeconds(LOAD_SECONDS));
          }
          for (int index = 0; index < LOAD_SECONDS * MESSAGES_PER_SECOND; index++) {
            cluster.schedule(
                SECONDS.toNanos(index) / MESSAGES_PER_SECOND,
                () -> sender.send(Arrays.copyOf(random.nextBytes(RANDOM_BYTES), MESSAGE_BYTES)));
          }
          cluster.runFor(Duration.ofSeconds(LOAD_SECONDS).plusMillis(1));
          cluster
              .getFaults()
              .slowConsumer(laggards.getLast(), Duration.ofMillis(10), Duration.ofSeconds(15));

          cluster.runFor(Duration.ofSeconds(15));

          assertThat(laggards)
              .allMatch(
                  it ->
                      it.getApplication().getLastIndex() == sender.getApplication().getLastIndex());
          double streamBytes = cluster.sumCounter("block_bytes_written");
          assertThat(cluster.sumCounter("transfer_bytes_sent") / streamBytes).isBetween(0.8, 1.1);
        });
  }
}
