package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long the pause of one member, in any role, delays the others. All times are virtual. */
class PauseStallTest {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** After this long, the paused member has its roles back. */
  private static final Duration RECOVERY = Duration.ofMillis(3500);

  @ParameterizedTest
  @CsvSource({
    "striped-tree,sequencer,12,12",
    "grid,rotating-sequencer,12,12",
    "host-shared,multi-paxos,12,3"
  })
  void othersAreDelayedBriefly(String multicast, String order, int memberCount, int hostCount) {
    List<ModuleSpec> modules =
        List.of(
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, multicast),
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, order));
    Scripts.assertPasses(
        1,
        ClusterSettings.of(memberCount).withModules(modules).withHostCount(hostCount),
        cluster -> {
          for (SimulatedMember member : cluster.listActive().reversed()) {
            Duration limit =
                Duration.ofMillis(cluster.listCoordinators().contains(member) ? 175 : 100);
            assertThat(measureMaxLatency(cluster, member))
                .as("pause of %s", member)
                .isLessThan(limit);
          }
        });
  }

  private static Duration measureMaxLatency(Cluster cluster, SimulatedMember paused) {
    List<SimulatedMember> others =
        cluster.listActive().stream().filter(member -> !member.equals(paused)).toList();
    cluster.getWorkload().start(Workload.Settings.steady(1500));
    cluster.runFor(Duration.ofMillis(100));
    others.forEach(member -> member.getApplication().takeMaxLatencyNanos());

    cluster.getFaults().pause(paused, PAUSE);
    cluster.runFor(PAUSE.dividedBy(4));
    cluster.getWorkload().stop();
    List<Long> lastSequences = others.stream().map(member -> member.send(new byte[8])).toList();
    cluster.runFor(PAUSE.dividedBy(2));

    assertThat(others).extracting(SimulatedMember::getAcceptedSequence).isEqualTo(lastSequences);
    long maxNanos =
        others.stream()
            .mapToLong(member -> member.getApplication().takeMaxLatencyNanos())
            .max()
            .orElseThrow();
    cluster.runFor(RECOVERY);
    return Duration.ofNanos(maxNanos);
  }
}
