package org.baton.simulator;

import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * Two of six applications lag by more than their members' memory. The other four members crash,
 * each after the removal of the previous one.
 */
final class LostGapTest {
  /** 6 MB/s. */
  private static final Workload.Settings LOAD = new Workload.Settings(200, 1, 1, 60_000, 0, 0);

  private static final ClusterSettings MEMORY_ONLY =
      ClusterSettings.of(6).withHostCount(6).withBuffers(2 << 20, 256 << 20);

  @Test
  @KnownIssue(
      value = "L30: a new keeper does not copy the history that laggards still need",
      failure = "timeout of .* for: delivery of the accepted messages")
  void laggardsOfAMemoryOnlyGroupOutliveTheOtherMembers() {
    assertLaggardsDeliverEverything(MEMORY_ONLY);
  }

  @Test
  void laggardsOfAGroupWithAnArchiveWaitForTheOtherDirectories() {
    assertLaggardsDeliverEverything(
        MEMORY_ONLY.withArchive(new ClusterSettings.Archive(3, 64 << 20)));
  }

  private static void assertLaggardsDeliverEverything(ClusterSettings settings) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          cluster.forbidEvictions();
          cluster.getMembers().forEach(it -> it.getProcess().setMaxHeapBytes(64 << 20));
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(5));
          List<SimulatedMember> laggards = selectLaggards(cluster);
          List<SimulatedMember> others = listOthers(cluster, laggards);
          for (SimulatedMember laggard : laggards) {
            cluster
                .getFaults()
                .slowConsumer(laggard, Duration.ofMillis(50), Duration.ofSeconds(34));
          }
          cluster.runFor(Duration.ofSeconds(22));
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          long acceptedIndex = others.getFirst().getApplication().getLastIndex();

          for (SimulatedMember member : others) {
            cluster.getFaults().crash(member, true);
            awaitCondition(
                cluster,
                "removal of " + member,
                () -> !laggards.getFirst().getStatus().view().members().contains(member.getSelf()),
                Duration.ofSeconds(5));
          }

          if (settings.archive().isPresent()) {
            others.forEach(cluster.getFaults()::restart);
          }
          awaitCondition(
              cluster,
              "delivery of the accepted messages",
              () ->
                  laggards.stream()
                      .allMatch(it -> it.getApplication().getLastIndex() >= acceptedIndex),
              Duration.ofSeconds(40));
        });
  }

  /** Returns two members that are neither archive members nor long keepers. */
  private static List<SimulatedMember> selectLaggards(Cluster cluster) {
    return cluster.getMembers().reversed().stream()
        .filter(it -> !it.isArchiveMember())
        .limit(2)
        .toList();
  }
}
