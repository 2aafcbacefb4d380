package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.baton.core.block.SealedRun;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.NetworkConditions;
import org.junit.jupiter.api.Test;

/** A large message ends the preceding run early, although the send queue is not empty. */
final class MixedMessageSizesTest {
  private static final int REPETITION_COUNT = 100;

  @Test
  void smallMessagesBetweenLargeOnesDoNotDelayABurst() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withBuffers(64 << 20, 1 << 30),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().stop();
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(
                  new NetworkConditions(20_000_000, 21_000_000, 1_000_000_000, 0, 0, 0, true));

          Duration uniformDuration = sendBurst(cluster, SealedRun.MAX_BYTES);
          Duration mixedDuration = sendBurst(cluster, 100, SealedRun.MAX_BYTES);

          assertThat(mixedDuration).isLessThan(uniformDuration.multipliedBy(3).dividedBy(2));
        });
  }

  /** Returns the virtual time until an idle sender's burst is accepted. */
  private static Duration sendBurst(Cluster cluster, int... payloadSizes) {
    cluster.runFor(Duration.ofSeconds(20));
    SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
    long startNanos = cluster.getWorld().getNanos();
    long sequence = 0;
    for (int index = 0; index < REPETITION_COUNT * payloadSizes.length; index++) {
      sequence = sender.send(new byte[payloadSizes[index % payloadSizes.length]]);
      assertThat(sequence).as("result of the send").isPositive();
    }
    long lastSequence = sequence;
    Scripts.awaitCondition(
        cluster, () -> sender.getAcceptedSequence() >= lastSequence, Duration.ofMinutes(1));
    return Duration.ofNanos(cluster.getWorld().getNanos() - startNanos);
  }
}
