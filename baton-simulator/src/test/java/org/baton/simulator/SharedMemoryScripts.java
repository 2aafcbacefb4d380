package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Member;
import org.baton.core.memory.InProcessNode;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.NetworkConditions;

/** Runs scripted simulations with the production sizes of the chunks and of the reserve. */
final class SharedMemoryScripts {
  static final NetworkConditions FAST_NETWORK =
      new NetworkConditions(50_000, 0, 2_000_000_000, 0, 0, 0, false);

  /** Less than the smallest real log. 8 MiB of it are the reserve. */
  static final long SMALL_LOG_BYTES = 40 << 20;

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

  /** Gives the last {@code hostCount} hosts small logs. Their next statuses report that. */
  static void shrinkLogs(Cluster cluster, int hostCount) {
    int allHostCount = cluster.getSettings().hostCount();
    cluster.getMembers().stream()
        .filter(member -> member.getIndex() % allHostCount >= allHostCount - hostCount)
        .flatMap(member -> cluster.getWorld().findNode(member.getSelf().id()).stream())
        .forEach(node -> node.setLogCapacityBytes(SMALL_LOG_BYTES));
  }

  static InProcessNode getFirstNode(Cluster cluster) {
    return cluster
        .getWorld()
        .findNode(cluster.getMembers().getFirst().getSelf().id())
        .orElseThrow();
  }

  static List<SimulatedMember> listMembers(Cluster cluster, Integer... indexes) {
    return Stream.of(indexes).map(cluster.getMembers()::get).toList();
  }

  static void sendLargeMessages(List<SimulatedMember> senders) {
    senders.forEach(it -> it.send(new byte[Member.MAX_MESSAGE_BYTES]));
  }
}
