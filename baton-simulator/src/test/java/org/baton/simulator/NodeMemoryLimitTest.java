package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.SharedMemoryScripts.getFirstNode;

import java.time.Duration;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose shared memory is full, or much smaller than {@code retentionBytes}. */
class NodeMemoryLimitTest {
  private static final Workload.Settings LOAD = new Workload.Settings(300, 1, 1, 8000, 0, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodeOverrunsAPausedFollowerThatNeedsAllOfItsLog(int hostCount) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(hostCount),
        cluster -> {
          cluster.forbidEvictions();
          getFirstNode(cluster).setLogCapacityBytes(640 << 10);
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(1));

          cluster.getFaults().pause(cluster.getMembers().get(3), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(cluster.sumCounter("node_log_overruns")).isPositive();
        });
  }

  @Test
  void joinerCreatesItsOwnNodeIfNoLogCanBeAllocated() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          getFirstNode(cluster).setLogCapacityBytes(0);
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(1));

          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(5));

          assertThat(cluster.sumCounter("is_delegate")).isEqualTo(4);
        });
  }

  @Test
  void slowFollowerWithASmallLogReadsTheHistory() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3),
        cluster -> {
          getFirstNode(cluster).setLogCapacityBytes(3 << 20);
          SimulatedMember slow = cluster.getMembers().get(3);
          cluster.getWorkload().start(LOAD);

          cluster.getFaults().slowConsumer(slow, Duration.ofMillis(50), Duration.ofSeconds(8));
          cluster.runFor(Duration.ofSeconds(8));

          assertThat(Scripts.getLeader(cluster).getStatus().departures()).isEmpty();
          Scripts.awaitCondition(
              cluster,
              () -> cluster.sumCounter("history_messages_fetched") > 0,
              Duration.ofSeconds(5));
          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
        });
  }
}
