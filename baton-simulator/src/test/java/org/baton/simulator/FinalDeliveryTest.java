package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.Termination;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.junit.jupiter.api.Test;

final class FinalDeliveryTest {
  @Test
  void evictedMemberDeliversItsBacklogFromSharedMemory() {
    var outcome =
        new Simulation(1, ClusterSettings.of(6).withHostCount(3), null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      SimulatedMember member = cluster.getMembers().getLast();
                      cluster.getFaults().blockConsumer(member, Duration.ofSeconds(9));
                      cluster.runFor(Duration.ofSeconds(2));
                      long orderedIndex =
                          cluster.getMembers().getFirst().getApplication().getLastIndex();
                      cluster.runFor(Duration.ofMillis(100));

                      cluster.getFaults().partition(List.of(member), false, Duration.ofSeconds(4));
                      cluster.runFor(Duration.ofSeconds(8));

                      assertThat(member.getApplication().getTermination().cause())
                          .isEqualTo(Termination.Cause.EVICTED);
                      assertThat(member.getApplication().getLastIndex())
                          .isGreaterThanOrEqualTo(orderedIndex);
                    }));
    assertThat(outcome.violations()).isEmpty();
  }
}
