package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.baton.api.ModuleKind.FAILURE_DETECTOR;
import static org.baton.api.ModuleKind.RELIABLE_MULTICAST;
import static org.baton.api.ModuleKind.TOTAL_ORDER;
import static org.baton.api.SwapRecord.State.ABORTED;
import static org.baton.api.SwapRecord.State.COMPLETED;
import static org.baton.api.SwapRecord.State.REJECTED;
import static org.baton.api.SwapRecord.State.ROLLED_BACK;
import static org.baton.api.SwapRecord.State.VALIDATED;
import static org.baton.api.SwapRequest.Mode.DRY_RUN;
import static org.baton.api.SwapRequest.Mode.SWAP;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Release;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.ModuleCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A module that is clearly slower is refused or rolled back, and no other one is. */
final class ModuleComparisonTest {
  private static final Duration DELAY = Duration.ofMillis(50);
  private static final Duration WHOLE_RUN = Duration.ofMinutes(10);

  private Duration delay = Duration.ZERO;
  private int blockCount;

  @ParameterizedTest
  @CsvSource({
    "TOTAL_ORDER, 1, 0",
    "TOTAL_ORDER, 5, 0",
    "TOTAL_ORDER, 5, 1",
    "TOTAL_ORDER, 24, 1",
    "RELIABLE_MULTICAST, 1, 0",
    "RELIABLE_MULTICAST, 5, 0",
    "RELIABLE_MULTICAST, 24, 0"
  })
  void moduleThatAdds50MsIsRefusedWithItsFigures(ModuleKind kind, int memberCount, int roundTrips) {
    delay = DELAY;
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          Map<String, String> parameters =
              roundTrips == 0 ? Map.of() : Map.of("round_trips", Integer.toString(roundTrips));

          SwapRecord swap =
              submit(cluster, createModule(kind).createRequest(cluster, SWAP, parameters));

          assertState(swap, ABORTED);
          assertThat(swap.reason()).contains("is too slow: its p99 is 5");
          assertAddsDelay(swap.comparisons().getFirst());
          assertThat(getModules(cluster)).isEqualTo(founding);
          assertThat(Scripts.getLeader(cluster).getStatus().swaps()).contains(swap);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"TOTAL_ORDER", "RELIABLE_MULTICAST"})
  void moduleThatAdds15MsPasses(ModuleKind kind) {
    delay = Duration.ofMillis(15);
    Scripts.assertPasses(5, cluster -> assertStays(cluster, createRequest(cluster, kind)));
  }

  @ParameterizedTest
  @EnumSource(names = {"TOTAL_ORDER", "RELIABLE_MULTICAST"})
  void latencyThatTheRequestDeclaresIsAccepted(ModuleKind kind) {
    delay = DELAY;
    Scripts.assertPasses(
        5,
        cluster -> assertStays(cluster, createRequest(cluster, kind).withDeclaredLatency(DELAY)));
  }

  @Test
  void latencyThatTheModuleDeclaresIsAccepted() {
    delay = DELAY;
    Scripts.assertPasses(
        5,
        cluster ->
            assertStays(
                cluster,
                createModule(TOTAL_ORDER)
                    .createRequest(cluster, SWAP, Map.of("declared_ms", "50"))));
  }

  @Test
  void moduleIsComparedWithItsPredecessorAndNotWithZero() {
    delay = DELAY;
    Scripts.assertPasses(
        5,
        cluster -> {
          assertStays(cluster, createRequest(cluster, TOTAL_ORDER).withDeclaredLatency(DELAY));
          assertStays(cluster, createRequest(cluster, TOTAL_ORDER));
        });
  }

  @Test
  void rollbackToASlowerModuleIsNotRefused() {
    delay = DELAY;
    Scripts.assertPasses(
        5,
        cluster -> {
          assertStays(cluster, createRequest(cluster, TOTAL_ORDER).withDeclaredLatency(DELAY));
          assertState(Scripts.swap(cluster, ModuleSpec.of(TOTAL_ORDER, "sequencer")), COMPLETED);
          assertStays(cluster, cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of()));
        });
  }

  /** Such handlers delay the live module and the probes as much as the candidate. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void moduleThatBlocksTheThreadFor50MsIsRefused(long seed) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(5),
        cluster -> {
          var module =
              new DelayingModule(
                  TOTAL_ORDER,
                  self -> {
                    cluster.listRunning().stream()
                        .filter(it -> it.getSelf().equals(self))
                        .forEach(it -> it.getProcess().occupyProtocolThread(DELAY.toNanos()));
                    return Duration.ZERO;
                  });

          SwapRecord swap = submit(cluster, module.createRequest(cluster, SWAP, Map.of()));

          assertState(swap, ABORTED);
        });
  }

  @Test
  void shadowFindsADelayOfOneBlockIn31() {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(500));
          var module =
              new DelayingModule(TOTAL_ORDER, _ -> ++blockCount % 31 == 0 ? DELAY : Duration.ZERO);

          SwapRecord swap =
              submit(
                  cluster,
                  module
                      .createRequest(cluster, DRY_RUN, Map.of())
                      .withShadow(Duration.ofSeconds(30)));

          assertState(swap, ABORTED);
          ModuleComparison comparison = swap.comparisons().getFirst();
          assertThat(comparison.candidate().p50Micros()).isLessThan(1000);
          assertThat(comparison.candidate().p99Micros()).isBetween(50_000L, 55_000L);
          assertThat(comparison.durationMillis()).isLessThan(5000);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "TOTAL_ORDER, 5, false",
    "TOTAL_ORDER, 5, true",
    "RELIABLE_MULTICAST, 5, false",
    "RELIABLE_MULTICAST, 5, true",
    "RELIABLE_MULTICAST, 24, false"
  })
  void moduleThatBecomesSlowInItsProbationIsRolledBack(
      ModuleKind kind, int memberCount, boolean leaderCrashes) {
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          assertStays(cluster, createRequest(cluster, kind));
          if (leaderCrashes) {
            cluster.getFaults().crash(Scripts.getLeader(cluster), false);
            cluster.runFor(Duration.ofSeconds(6));
          }

          delay = DELAY;
          Scripts.awaitCondition(
              cluster, () -> findRollback(cluster).isPresent(), Duration.ofSeconds(6));

          SwapRecord rollback = findRollback(cluster).orElseThrow();
          assertThat(rollback.reason()).contains("in its probation, its p99 is");
          assertAddsDelay(rollback.comparisons().getFirst());
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(getModules(cluster)).isEqualTo(founding);
        });
  }

  @Test
  void slowClockOfTheFormerLeaderDoesNotEndAProbation() {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.getWorld().setClockError(leader.getSelf().host(), -70_000_000);
          assertStays(cluster, createRequest(cluster, TOTAL_ORDER));
          cluster.getFaults().crash(leader, false);
          cluster.runFor(Duration.ofSeconds(6));

          delay = DELAY;

          Scripts.awaitCondition(
              cluster, () -> findRollback(cluster).isPresent(), Duration.ofSeconds(6));
        });
  }

  @Test
  void probationEndsAfter60s() {
    Scripts.assertPasses(
        3,
        cluster -> {
          assertState(submit(cluster, createRequest(cluster, TOTAL_ORDER)), COMPLETED);
          cluster.runFor(Duration.ofSeconds(60));

          delay = DELAY;
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(findRollback(cluster)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"TOTAL_ORDER", "RELIABLE_MULTICAST"})
  void newLeaderRefusesTheModuleToo(ModuleKind kind) {
    delay = DELAY;
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          CompletableFuture<SwapRecord> swap =
              Scripts.listOrdinary(cluster).getLast().swap(createRequest(cluster, kind));
          cluster.runFor(Duration.ofSeconds(1));

          cluster.getFaults().leave(leader);

          assertState(cluster.await(swap), ABORTED);
        });
  }

  /** The module waits for a host that becomes slow before the trial, or after the commit. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void slowHostOnWhichAModuleDependsIsNoRegression(boolean isStarved, boolean precedesTrial) {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember last = Scripts.listOrdinaryByRank(cluster).getLast();
          Runnable fault =
              isStarved
                  ? () -> cluster.getFaults().starve(last, Duration.ofMillis(40), WHOLE_RUN)
                  : () -> cluster.getFaults().delay(last, Duration.ofMillis(20), WHOLE_RUN);
          cluster.schedule(precedesTrial ? 0 : Duration.ofSeconds(2).toNanos(), fault);

          assertStays(
              cluster,
              createModule(TOTAL_ORDER).createRequest(cluster, SWAP, Map.of("round_trips", "2")));
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 5", "2, 8, 4"})
  void noneOf100SwapsOfCorrectModulesFailsUnderBurstsAndStarvedHosts(
      long seed, int memberCount, int hostCount) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(memberCount).withHostCount(hostCount),
        cluster -> {
          List<ModuleSpec> modules =
              Stream.of(ModuleKind.values())
                  .flatMap(kind -> ModuleCatalog.listBuiltIn(kind, memberCount).stream())
                  .toList();
          cluster.getWorkload().start(new Workload.Settings(10, 100, 1, 2000, 0, 0));
          for (int index = 0; index < 100; index++) {
            if (index % 5 == 0) {
              List<SimulatedMember> delegates = cluster.listDelegates();
              cluster.getFaults().liftAll();
              for (int offset = 0; offset < 2; offset++) {
                SimulatedMember starved = delegates.get((index / 5 + offset) % delegates.size());
                cluster.getFaults().starve(starved, Duration.ofMillis(20 + index / 2), WHOLE_RUN);
              }
            }
            assertState(Scripts.swap(cluster, modules.get(5 * index % modules.size())), COMPLETED);
            cluster.runFor(Duration.ofMillis(500));
          }
          assertThat(findRollback(cluster)).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"TOTAL_ORDER, raft", "RELIABLE_MULTICAST, grid", "FAILURE_DETECTOR, swim"})
  void viewsThatKeepRestartingTheTrialDoNotFailIt(ModuleKind kind, String name) {
    Scripts.assertPasses(
        5,
        cluster -> {
          CompletableFuture<SwapRecord> swap =
              Scripts.getLeader(cluster)
                  .swap(cluster.createSwap(SWAP, List.of(ModuleSpec.of(kind, name))));
          for (int index = 0; index < 30 && !swap.isDone(); index++) {
            cluster.getFaults().join();
            cluster.runFor(Duration.ofMillis(100));
          }

          assertThat(swap).as("the swap, after 3 s of joins").isDone();
          assertState(swap.resultNow(), COMPLETED);
        });
  }

  @Test
  void shadowReportsBothOrderModulesOnTheSameBlocks() {
    runUnderLoad(
        cluster -> {
          ModuleComparison comparison = runShadow(cluster, ModuleSpec.of(TOTAL_ORDER, "raft"), 25);

          assertThat(comparison.durationMillis()).isBetween(25_000L, 25_200L);
          assertThat(comparison.current().module()).isEqualTo("sequencer");
          assertThat(comparison.candidate().module()).isEqualTo("raft");
          assertThat(comparison.candidate().sampleCount() - comparison.current().sampleCount())
              .isBetween(-10L, 10L);
          assertThat(comparison.candidate().p50Micros())
              .isGreaterThan(comparison.current().p99Micros());
          assertThat(comparison.current().framesPerSecond()).isZero();
          assertThat(comparison.candidate().framesPerSecond()).isGreaterThan(1000);
        });
  }

  @Test
  void projectedUploadOfAMulticastModuleMatchesItsUploadAfterTheSwap() {
    runUnderLoad(
        cluster -> {
          ModuleSpec mesh = ModuleSpec.of(RELIABLE_MULTICAST, "mesh");
          ModuleComparison before = runShadow(cluster, mesh, 20);
          assertState(Scripts.swap(cluster, mesh), COMPLETED);
          ModuleComparison after = runShadow(cluster, mesh, 20);

          assertThat(before.uploads()).hasSize(5);
          for (ModuleComparison.Upload projected : before.uploads()) {
            long actualBytesPerSecond =
                after.uploads().stream()
                    .filter(it -> it.node().equals(projected.node()))
                    .findAny()
                    .orElseThrow()
                    .currentBytesPerSecond();
            assertThat(actualBytesPerSecond).isPositive();
            assertThat(projected.candidateBytesPerSecond())
                .isCloseTo(actualBytesPerSecond, withinPercentage(25));
          }
          assertThat(after.candidate().p50Micros())
              .isPositive()
              .isCloseTo(after.current().p50Micros(), withinPercentage(50));
        });
  }

  @Test
  void falseSuspicionsAreReportedAndAbortNothing() {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember paused = Scripts.listOrdinary(cluster).getLast();
          for (int second = 1; second <= 3; second++) {
            cluster.schedule(
                Duration.ofSeconds(second).toNanos(),
                () -> cluster.getFaults().pause(paused, Duration.ofMillis(50)));
          }

          ModuleComparison comparison =
              runShadow(
                  cluster,
                  ModuleSpec.of(FAILURE_DETECTOR, "heartbeat")
                      .withParameters(Map.of("timeout_ms", "20")),
                  5);

          assertThat(comparison.current().falseSuspicionCount()).isZero();
          assertThat(comparison.candidate().falseSuspicionCount()).isPositive();
        });
  }

  /** The group has one node, so each successor is the leader. */
  @Test
  void takeoversDoNotRestartAShadow() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1),
        cluster -> {
          CompletableFuture<SwapRecord> swap =
              cluster
                  .listActive()
                  .getLast()
                  .swap(createRequest(cluster, TOTAL_ORDER).withShadow(Duration.ofSeconds(8)));
          for (int index = 0; index < 2; index++) {
            cluster.runFor(Duration.ofSeconds(3));
            cluster.getFaults().crash(Scripts.getLeader(cluster), false);
          }

          cluster.runFor(Duration.ofMillis(1900));
          assertThat(swap).isNotDone();
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(swap).isDone();
          assertState(swap.resultNow(), COMPLETED);
        });
  }

  @Test
  void rollbackDoesNotWaitForAShadow() {
    Scripts.assertPasses(
        3,
        cluster -> {
          assertState(Scripts.swap(cluster, ModuleSpec.of(TOTAL_ORDER, "raft")), COMPLETED);
          CompletableFuture<SwapRecord> shadow =
              Scripts.getLeader(cluster)
                  .swap(createRequest(cluster, TOTAL_ORDER).withShadow(Duration.ofMinutes(5)));
          cluster.runFor(Duration.ofSeconds(2));

          assertState(
              submit(cluster, cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of())), COMPLETED);

          assertState(cluster.await(shadow), ABORTED);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rollbackAbortsTheShadowOfTheFirstSwap(int level) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withRelease(new Release("test", Release.FIRST_LEVEL, level)),
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          CompletableFuture<SwapRecord> shadow =
              Scripts.getLeader(cluster)
                  .swap(createRequest(cluster, TOTAL_ORDER).withShadow(Duration.ofSeconds(5)));
          cluster.runFor(Duration.ofSeconds(1));

          SwapRecord rollback =
              submit(cluster, cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of()));

          assertState(cluster.await(shadow), ABORTED);
          assertThat(shadow.resultNow().reason()).contains(rollback.id());
          assertState(rollback, REJECTED);
          if (level == 3) {
            assertThat(rollback.reason())
                .contains("has aborted the swap " + shadow.resultNow().id());
          }
          assertThat(getModules(cluster)).isEqualTo(founding);
        });
  }

  /** The module adds 50 ms after the second swap. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 50, false",
    "0, 50, 0, false",
    "5, 50, 0, false",
    "0, 50, 5, true",
    "5, 50, 10, true",
    "0, 0, 0, true"
  })
  void probationUsesTheLastLatencyThatARepeatedSwapDeclares(
      int moduleMillis, int firstMillis, int secondMillis, boolean isRolledBack) {
    Scripts.assertPasses(
        3,
        cluster -> {
          SwapRequest request =
              createModule(TOTAL_ORDER)
                  .createRequest(
                      cluster, SWAP, Map.of("declared_ms", Integer.toString(moduleMillis)));
          SwapRequest first = request.withDeclaredLatency(Duration.ofMillis(firstMillis));
          SwapRequest second =
              request.withId("repeated").withDeclaredLatency(Duration.ofMillis(secondMillis));
          assertState(submit(cluster, first), COMPLETED);
          assertState(submit(cluster, second), COMPLETED);

          delay = DELAY;
          cluster.runFor(Duration.ofSeconds(6));

          assertThat(findRollback(cluster).isPresent()).isEqualTo(isRolledBack);
        });
  }

  @Test
  void level1ComparesNothingAndRejectsAShadow() {
    delay = DELAY;
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3)
            .withRelease(new Release("previous", Release.FIRST_LEVEL, Release.FIRST_LEVEL)),
        cluster -> {
          SwapRecord rejected =
              submit(
                  cluster, createRequest(cluster, TOTAL_ORDER).withShadow(Duration.ofSeconds(1)));
          SwapRecord completed = submit(cluster, createRequest(cluster, TOTAL_ORDER));

          assertState(rejected, REJECTED);
          assertThat(rejected.reason()).contains("baton upgrade finalize");
          assertState(completed, COMPLETED);
          assertThat(completed.comparisons()).isEmpty();
        });
  }

  private DelayingModule createModule(ModuleKind kind) {
    return new DelayingModule(kind, _ -> delay);
  }

  private SwapRequest createRequest(Cluster cluster, ModuleKind kind) {
    return createModule(kind).createRequest(cluster, SWAP, Map.of());
  }

  private static void runUnderLoad(Consumer<Cluster> script) {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(500));
          script.accept(cluster);
        });
  }

  private static ModuleComparison runShadow(Cluster cluster, ModuleSpec module, int seconds) {
    SwapRecord dryRun =
        submit(
            cluster,
            cluster.createSwap(DRY_RUN, List.of(module)).withShadow(Duration.ofSeconds(seconds)));
    assertState(dryRun, VALIDATED);
    return dryRun.comparisons().getFirst();
  }

  private static SwapRecord submit(Cluster cluster, SwapRequest request) {
    return cluster.await(cluster.listActive().getLast().swap(request));
  }

  private static void assertStays(Cluster cluster, SwapRequest request) {
    assertState(submit(cluster, request), COMPLETED);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(findRollback(cluster)).isEmpty();
  }

  private static void assertAddsDelay(ModuleComparison comparison) {
    assertThat(comparison.candidate().module()).isEqualTo("delaying");
    assertThat(comparison.candidate().p50Micros()).isBetween(DELAY.toNanos() / 1100, 56_000L);
    assertThat(comparison.current().p99Micros()).isLessThan(5000);
  }

  private static void assertState(SwapRecord swap, SwapRecord.State expected) {
    assertThat(swap.state()).as("%s", swap).isEqualTo(expected);
  }

  private static Optional<SwapRecord> findRollback(Cluster cluster) {
    return cluster.listActive().getLast().getStatus().swaps().stream()
        .filter(it -> it.state() == ROLLED_BACK)
        .findAny();
  }

  private static List<ModuleSpec> getModules(Cluster cluster) {
    return cluster.listActive().getLast().getStatus().modules();
  }
}
