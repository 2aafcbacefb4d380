package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joiners whose applications consume nothing after their restore. */
class StalledJoinerTest {
  @ParameterizedTest
  @ValueSource(ints = {300, 6000})
  void hungJoinersAreEvictedWithoutEnteringTheView(int restoreMillis) {
    Scripts.assertPasses(
        2,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          List<SimulatedMember> joiners =
              Stream.generate(cluster.getFaults()::join).limit(3).toList();
          for (SimulatedMember joiner : joiners) {
            cluster.getFaults().blockConsumer(joiner, Duration.ofMillis(restoreMillis));
            joiner
                .getApplication()
                .setMessageObserver(
                    _ -> {
                      joiner.getApplication().setMessageObserver(_ -> {});
                      joiner.getProcess().getDeliveryExecutor().consumeTime(SECONDS.toNanos(14));
                    });
          }

          cluster.runFor(Duration.ofSeconds(12).plusMillis(restoreMillis));

          assertThat(leader.getStatus().view().members()).hasSize(2);
          assertThat(leader.listExecutedDepartures())
              .map(Departure::reason)
              .hasSize(3)
              .containsOnly("its application consumes nothing");
        });
  }

  @Test
  void secondMemberJoinsAfterItsSlowSnapshot() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(1)
            .withBuffers(2 << 20, 4 << 20)
            .withArchive(new ClusterSettings.Archive(3, 64 << 20)),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().start(new Workload.Settings(200, 1, 1, 10_000, 0, 0));
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember joiner = cluster.getFaults().join();
          AtomicBoolean isFirstCall = new AtomicBoolean(true);
          cluster.addObserver(
              (milestone, member) -> {
                if (milestone == Milestone.SNAPSHOT_TAKEN
                    && member == joiner
                    && isFirstCall.getAndSet(false)) {
                  cluster.getFaults().blockConsumer(joiner, Duration.ofSeconds(16));
                  // A returned snapshot would be archived before those 16 s have passed.
                  throw new IllegalStateException("the first snapshot fails");
                }
              });

          cluster.runFor(Duration.ofSeconds(15));
          assertThat(Scripts.getLeader(cluster).getStatus().view().members()).hasSize(1);
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(10));
        });
  }
}
