package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class CongestionTest {
  /** The senders offer about twice what the network carries. */
  @Test
  void overloadRepeatsAlmostNoRuns() {
    Scripts.assertPasses(
        8,
        cluster -> {
          NetworkConditions clean = NetworkConditions.CLEAN;
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(
              new NetworkConditions(
                  clean.delayNanos(), clean.jitterNanos(), 2_000_000, 0, 0, 0, true));
          cluster.getWorkload().start(new Workload.Settings(300, 20, 1, 2000, 0, 0));

          cluster.runFor(Duration.ofSeconds(8));

          assertThat(cluster.sumCounter("runs_resent")).isLessThan(50);
          network.setConditions(clean);
        });
  }
}
