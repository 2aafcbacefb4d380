package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins, swaps and crashes in one group. {@code -Dbaton.members=1000} sets its size. */
final class LargeGroupTest {
  private static final int MEMBER_COUNT = Integer.getInteger("baton.members", 60);
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);
  private static final List<ModuleSpec> MODULES =
      List.of(
          ModuleSpec.of(ModuleKind.TOTAL_ORDER, "rotating-sequencer"),
          ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid"),
          ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));

  @ParameterizedTest
  @CsvSource({"1, false, SWAP_FINISHED", "2, true, SWAP_ORDERED"})
  void survivesConcurrentJoinsSwapsAndSilentCrashes(
      long seed, boolean hasArchive, Milestone leaderCrashMilestone) {
    ClusterSettings settings = ClusterSettings.of(1);
    if (hasArchive) {
      settings = settings.withArchive(new ClusterSettings.Archive(3, 256 << 20));
    }
    Scripts.assertPasses(
        seed,
        settings,
        cluster -> {
          cluster.forbidEvictions();
          joinThroughFounder(cluster);
          for (ModuleSpec module : MODULES) {
            CompletableFuture<SwapRecord> result = requestSwap(cluster, module);
            awaitStep(cluster, "swap to " + module.name(), result::isDone, Duration.ofSeconds(10));
            assertThat(result.join().state()).isEqualTo(SwapRecord.State.COMPLETED);
            cluster.runFor(Duration.ofSeconds(1));
          }
          crashLeaderDuringSwap(cluster, leaderCrashMilestone);
          crashFivePercent(cluster);
        });
  }

  private static void joinThroughFounder(Cluster cluster) {
    List<SimulatedMember> seeds = cluster.listActive();
    while (cluster.getMembers().size() < MEMBER_COUNT) {
      cluster.getFaults().joinThrough(seeds);
    }
    awaitStep(
        cluster, "joins", () -> cluster.listActive().size() == MEMBER_COUNT, Duration.ofMinutes(1));
  }

  private static void crashLeaderDuringSwap(Cluster cluster, Milestone crashMilestone) {
    SimulatedMember leader = Scripts.getLeader(cluster);
    cluster.setObserver(
        (milestone, _) -> {
          if (milestone == crashMilestone) {
            cluster.schedule(0, () -> cluster.getFaults().crash(leader, true));
          }
        });
    CompletableFuture<SwapRecord> result =
        requestSwap(cluster, ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"));
    Scripts.awaitCondition(cluster, () -> !leader.isRunning(), Duration.ofSeconds(10));
    awaitRemoval(cluster, "removal of the leader");
    assertThat(cluster.await(result).state())
        .isIn(SwapRecord.State.COMPLETED, SwapRecord.State.ABORTED);
  }

  /** The crashed members include all coordinators. */
  private static void crashFivePercent(Cluster cluster) {
    List<SimulatedMember> targets = new ArrayList<>(cluster.listCoordinators());
    int ordinaryCount = MEMBER_COUNT / 20 - targets.size();
    targets.addAll(
        cluster.getWorld().splitRandom().sample(Scripts.listOrdinary(cluster), ordinaryCount));
    targets.forEach(target -> cluster.getFaults().crash(target, true));
    awaitRemoval(cluster, "removal of " + targets.size() + " members");
  }

  private static void awaitRemoval(Cluster cluster, String step) {
    List<SimulatedMember> survivors = cluster.listRunning();
    awaitStep(
        cluster,
        step,
        () ->
            survivors.stream()
                .allMatch(it -> it.getApplication().getView().members().size() == survivors.size()),
        REMOVAL_TIMEOUT);
  }

  private static CompletableFuture<SwapRecord> requestSwap(Cluster cluster, ModuleSpec module) {
    return Scripts.listOrdinary(cluster)
        .getLast()
        .swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
  }

  /** Awaits {@code condition}, and prints the elapsed virtual time. */
  private static void awaitStep(
      Cluster cluster, String step, BooleanSupplier condition, Duration timeout) {
    long startNanos = cluster.getWorld().getNanos();
    assertThat(cluster.runUntil(condition, timeout)).as("%s within %s", step, timeout).isTrue();
    Duration elapsed = Duration.ofNanos(cluster.getWorld().getNanos() - startNanos);
    System.out.printf(
        "%d members, %s: %d ms%n", cluster.getMembers().size(), step, elapsed.toMillis());
  }
}
