package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.ClusterSettings;
import org.junit.jupiter.api.Test;

class SharedMemoryTest {
  /** The simulated memory fails a member that evicts twice within the eviction interval. */
  @Test
  void multicastTrialDoesNotEvictLiveBlocks() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(1),
        cluster -> {
          Scripts.swap(cluster, ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "host-shared"));
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(cluster.sumCounter("blocks_from_shared_memory")).isPositive();
          assertThat(cluster.listActive()).hasSize(4);
        });
  }
}
