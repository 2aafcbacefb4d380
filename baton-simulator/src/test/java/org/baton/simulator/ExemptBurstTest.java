package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.NetworkConditions;
import org.junit.jupiter.api.Test;

class ExemptBurstTest {
  private static final int LINK_BYTES_PER_SECOND = 4_000_000;

  /** Together, the exempt queues need 10 s on one link. */
  @Test
  void queuesOfManyBlockedMembersLeaveWithoutARecovery() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(20).withBuffers(4 << 20, 1 << 30),
        cluster -> {
          cluster.forbidEvictions();
          NetworkConditions clean = NetworkConditions.CLEAN;
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(
                  new NetworkConditions(
                      clean.delayNanos(),
                      clean.jitterNanos(),
                      LINK_BYTES_PER_SECOND,
                      0,
                      0,
                      0,
                      true));
          cluster
              .getMembers()
              .forEach(it -> cluster.getFaults().blockConsumer(it, Duration.ofSeconds(20)));
          cluster.runFor(Duration.ofMillis(600));
          cluster.getWorkload().stop();
          var random = cluster.getWorld().splitRandom();
          Map<SimulatedMember, Long> lastSequences = new LinkedHashMap<>();
          for (SimulatedMember member : cluster.getMembers()) {
            for (int i = 0; i < 40; i++) {
              lastSequences.put(member, member.send(random.nextBytes(50_000)));
            }
          }

          Scripts.awaitCondition(
              cluster,
              () ->
                  lastSequences.entrySet().stream()
                      .allMatch(it -> it.getKey().getAcceptedSequence() == it.getValue()),
              Duration.ofSeconds(18));
          assertThat(cluster.sumCounter("recoveries_opened")).isZero();
        });
  }
}
