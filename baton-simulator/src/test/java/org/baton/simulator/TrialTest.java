package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A correct module passes its trial. */
final class TrialTest {
  private static final ModuleSpec HOST_SHARED =
      ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "host-shared");
  private static final Duration WHOLE_RUN = Duration.ofMinutes(5);

  @ParameterizedTest
  @CsvSource({"6, 2", "40, 4"})
  void probesThatArriveBeforeAMemberStartsTheTrialCount(int memberCount, int hostCount) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(memberCount).withHostCount(hostCount),
        cluster -> {
          for (SimulatedMember member : Scripts.listOrdinary(cluster)) {
            cluster.getFaults().starve(member, Duration.ofMillis(10), WHOLE_RUN);
          }
          completeSwaps(cluster, 20);
        });
  }

  @Test
  void lostProbesFailNoTrialBetweenNodesWithFollowers() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(2),
        cluster -> {
          cluster.getFaults().degradeNetwork(0.03, 0, 0, WHOLE_RUN);
          completeSwaps(cluster, 40);
        });
  }

  @Test
  void pauseOfAnyMemberDoesNotFailATrial() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(2),
        cluster -> {
          for (SimulatedMember paused : cluster.getMembers()) {
            CompletableFuture<SwapRecord> swap =
                paused.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(HOST_SHARED)));
            Scripts.awaitCondition(
                cluster,
                () -> paused.getStatus().counters().get("swap_phase") == 2,
                Duration.ofSeconds(1));
            cluster.getFaults().pause(paused, Duration.ofSeconds(1));
            assertCompleted(cluster.await(swap));
            cluster.runFor(Duration.ofSeconds(5));
          }
        });
  }

  @Test
  void trialDoesNotWaitForAMinorityThatLags() {
    Scripts.assertPasses(
        7,
        cluster -> {
          for (SimulatedMember lagging : Scripts.listOrdinary(cluster).subList(0, 2)) {
            cluster.getFaults().delay(lagging, Duration.ofMillis(600), Duration.ofSeconds(10));
          }
          cluster.runFor(Duration.ofSeconds(4));
          SimulatedMember leader = Scripts.getLeader(cluster);
          CompletableFuture<SwapRecord> swap =
              leader.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(HOST_SHARED)));
          Scripts.awaitCondition(
              cluster,
              () -> leader.getStatus().counters().get("swap_phase") == 2,
              Duration.ofSeconds(1));

          // Less than the grace period of a member that has not reported a lag.
          Scripts.awaitCondition(cluster, swap::isDone, Duration.ofMillis(400));

          assertCompleted(swap.resultNow());
          assertThat(cluster.listActive()).hasSize(7);
        });
  }

  private static void completeSwaps(Cluster cluster, int swapCount) {
    for (int swapIndex = 0; swapIndex < swapCount; swapIndex++) {
      assertCompleted(Scripts.swap(cluster, HOST_SHARED));
    }
  }

  private static void assertCompleted(SwapRecord swap) {
    assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
  }
}
