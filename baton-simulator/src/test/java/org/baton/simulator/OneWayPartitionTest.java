package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Voters that can send but not receive must not prevent a recovery. They have the lowest ranks
 * here, so their timeouts expire before those of the connected majority.
 */
final class OneWayPartitionTest {
  private static final Duration FOREVER = Duration.ofHours(1);

  @ParameterizedTest
  @CsvSource({"9, 1", "31, 12"})
  void majorityReplacesCrashedCoordinators(int memberCount, int isolatedCount) {
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
          cluster.getFaults().partition(ordinary.subList(0, isolatedCount), true, FOREVER);

          awaitAcceptance(cluster, ordinary.getLast(), Duration.ofSeconds(4));
        });
  }

  /** The majority still hears the coordinators, so it waits 3 s, and 100 ms for each rank. */
  @ParameterizedTest
  @CsvSource({"9, 1", "15, 4", "31, 12"})
  void majorityReplacesCoordinatorsThatCannotReceive(int memberCount, int ordinaryCount) {
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          List<SimulatedMember> isolated = new ArrayList<>(cluster.listCoordinators());
          isolated.addAll(ordinary.subList(0, ordinaryCount));
          cluster.getFaults().partition(isolated, true, FOREVER);

          awaitAcceptance(cluster, ordinary.getLast(), Duration.ofSeconds(10));
        });
  }

  private static void awaitAcceptance(Cluster cluster, SimulatedMember sender, Duration timeout) {
    long sequence = sender.send(new byte[8]);
    assertThat(sequence).as("result of the send").isPositive();
    Scripts.awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, timeout);
  }
}
