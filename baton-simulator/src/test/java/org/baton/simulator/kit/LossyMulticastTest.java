package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.api.ModuleKind.RELIABLE_MULTICAST;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRecord.State;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Release;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The samples that a multicast module loses count against it. */
final class LossyMulticastTest {
  private static final Duration NEVER = Duration.ofHours(1);

  private final Map<Peer, Integer> runCounts = new HashMap<>();

  /** The module loses one in this many runs of each node, or none if it is 0. */
  private int lossPeriod;

  private Duration delay = Duration.ZERO;

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 10", "2, 10"})
  void moduleThatLosesRunsInItsTrialIsRefused(int level, int shadowSeconds) {
    lossPeriod = 5;
    runUnderLoad(
        level,
        cluster -> {
          SwapRecord swap = swap(cluster, Duration.ofSeconds(shadowSeconds), Duration.ZERO);

          assertThat(swap.state()).isEqualTo(State.ABORTED);
          assertThat(swap.reason()).contains("never appends");
        });
  }

  @Test
  void moduleThatStopsAfterItsFirstProbesIsRefused() {
    runUnderLoad(
        3,
        cluster -> {
          cluster.schedule(Duration.ofMillis(400).toNanos(), () -> lossPeriod = 1);

          SwapRecord swap = swap(cluster, Duration.ofSeconds(3), Duration.ZERO);

          assertThat(swap.state()).isEqualTo(State.ABORTED);
          assertThat(swap.reason()).contains("has delivered no block");
        });
  }

  /** Slow consumers throttle the senders, which excuses every late sample. */
  @ParameterizedTest
  @CsvSource({"5", "20"})
  void moduleThatLosesRunsInItsProbationIsRolledBack(int period) {
    runUnderLoad(
        3,
        cluster -> {
          assertThat(swap(cluster, Duration.ZERO, Duration.ZERO).state())
              .isEqualTo(State.COMPLETED);

          cluster.getWorkload().start(new Workload.Settings(300, 10, 1, 8000, 0, 0));
          for (SimulatedMember member : cluster.listActive()) {
            cluster.getFaults().slowConsumer(member, Duration.ofMillis(2), Duration.ofSeconds(12));
          }
          cluster.runFor(Duration.ofSeconds(2));
          lossPeriod = period;
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(listStates(cluster)).containsExactly(State.COMPLETED, State.ROLLED_BACK);
        });
  }

  /** Each view replaces an instance that holds runs, and the network makes the nodes resend. */
  @Test
  void moduleThatHoldsRunsStaysThroughViewsPausesAndNetworkLoss() {
    delay = Duration.ofMillis(300);
    runUnderLoad(
        3,
        cluster -> {
          for (int second = 1; second < 14; second++) {
            Runnable fault =
                switch (second % 3) {
                  case 0 -> cluster.getFaults()::join;
                  case 1 -> () -> cluster.getFaults().degradeNetwork(0.05, 0, 0, delay);
                  default -> () -> cluster.getFaults().pause(Scripts.getLeader(cluster), delay);
                };
            cluster.schedule(Duration.ofSeconds(second).toNanos(), fault);
          }

          assertThat(swap(cluster, Duration.ofSeconds(6), delay).state())
              .isEqualTo(State.COMPLETED);
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(listStates(cluster)).containsExactly(State.COMPLETED);
        });
  }

  private SwapRecord swap(Cluster cluster, Duration shadow, Duration declaredLatency) {
    SwapRequest request =
        new DelayingModule(RELIABLE_MULTICAST, this::selectDelay)
            .createRequest(cluster, SwapRequest.Mode.SWAP, Map.of())
            .withShadow(shadow)
            .withDeclaredLatency(declaredLatency);
    return cluster.await(Scripts.getLeader(cluster).swap(request));
  }

  private Duration selectDelay(Peer node) {
    int runCount = runCounts.merge(node, 1, Integer::sum);
    return lossPeriod > 0 && runCount % lossPeriod == 0 ? NEVER : delay;
  }

  private static List<State> listStates(Cluster cluster) {
    return cluster.listSwapOutcomes().stream().map(SwapRecord::state).toList();
  }

  private static void runUnderLoad(int level, Consumer<Cluster> script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withRelease(new Release("test", Release.FIRST_LEVEL, level)),
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(300));
          script.accept(cluster);
        });
  }
}
