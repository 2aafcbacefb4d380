package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.baton.core.memory.InProcessNode;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;

/** Runs scripted simulations with the production sizes of the chunks and of the reserve. */
final class SharedMemoryScripts {
  private SharedMemoryScripts() {}

  static void assertPasses(long seed, ClusterSettings settings, Consumer<Cluster> script) {
    Outcome outcome =
        new Simulation(
                seed, settings, Boolean.getBoolean("baton.trace") ? System.out::println : null)
            .run(
                cluster -> {
                  cluster.getWorld().useRealChunks();
                  cluster.startInitialMembers();
                },
                script);

    assertThat(outcome.violations()).as("violations with seed %d", seed).isEmpty();
  }

  static InProcessNode getFirstNode(Cluster cluster) {
    return cluster
        .getWorld()
        .findNode(cluster.getMembers().getFirst().getSelf().id())
        .orElseThrow();
  }
}
