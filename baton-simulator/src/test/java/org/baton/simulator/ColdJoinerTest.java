package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/** A joiner is in no view, so it may be silent for longer than a voter. */
final class ColdJoinerTest {
  @Test
  void joinerEntersTheViewAfterAPauseOfSeveralSeconds() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember joiner = admitJoiner(cluster);

          cluster.getFaults().pause(joiner, Duration.ofSeconds(8));
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(joiner.isActive()).isTrue();
        });
  }

  @Test
  void crashedJoinerDelaysNoOtherAndIsRemoved() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember crashed = admitJoiner(cluster);

          cluster.getFaults().crash(crashed, true);
          SimulatedMember next = cluster.getFaults().join();

          Scripts.awaitCondition(cluster, next::isActive, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(11));
          assertThat(next.getStatus().departures())
              .singleElement()
              .satisfies(departure -> assertThat(departure.member()).isEqualTo(crashed.getSelf()));
        });
  }

  private static SimulatedMember admitJoiner(Cluster cluster) {
    SimulatedMember joiner = cluster.getFaults().join();
    cluster.getFaults().blockConsumer(joiner, Duration.ofSeconds(1));
    cluster.runFor(Duration.ofMillis(300));
    return joiner;
  }
}
