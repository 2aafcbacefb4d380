package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Eviction must not depend on which detector is bound, or on its settings. */
final class EvictionTest {
  private static final int MEMBER_COUNT = 10;

  static List<ModuleSpec> listDetectors() {
    return ModuleCatalog.listBuiltIn(ModuleKind.FAILURE_DETECTOR, MEMBER_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listDetectors")
  void tighterTimeoutsDuringPausesOfAnyShareEvictNobody(ModuleSpec detector) {
    Scripts.assertPasses(
        MEMBER_COUNT,
        cluster -> {
          cluster.forbidEvictions();
          SeededRandom random = cluster.getWorld().splitRandom();
          for (int pausedCount = 1; pausedCount <= MEMBER_COUNT; pausedCount++) {
            ModuleSpec tighter = withTimeout(detector, 220 - 20 * pausedCount);
            var result =
                cluster
                    .getMembers()
                    .getFirst()
                    .swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(tighter)));
            cluster.runFor(Duration.ofMillis(random.nextInt(0, 400)));
            for (SimulatedMember member : random.sample(cluster.getMembers(), pausedCount)) {
              cluster.getFaults().pause(member, Duration.ofSeconds(1));
            }
            cluster.runFor(Duration.ofMillis(1300));
            assertThat(cluster.await(result).state()).isEqualTo(SwapRecord.State.COMPLETED);
          }
          assertThat(cluster.getIncarnations()).hasSize(MEMBER_COUNT).allMatch(it -> it.isActive());
        });
  }

  @ParameterizedTest
  @MethodSource("listDetectors")
  void removesSilentCrashesWithin5SecondsUnderA30SecondTimeout(ModuleSpec detector) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(MEMBER_COUNT).withModules(List.of(withTimeout(detector, 30_000))),
        cluster -> {
          assertRemovedInTime(cluster, List.of(Scripts.listOrdinary(cluster).getFirst()));
          assertRemovedInTime(cluster, List.of(Scripts.getLeader(cluster)));
          assertRemovedInTime(cluster, cluster.listCoordinators());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesASilentCrashWithin5SecondsUnderContinuousSwaps(boolean crashesLeader) {
    List<ModuleSpec> modules =
        Stream.of(ModuleKind.values())
            .flatMap(kind -> ModuleCatalog.listBuiltIn(kind, MEMBER_COUNT).stream())
            .map(it -> it.kind() == ModuleKind.FAILURE_DETECTOR ? withTimeout(it, 30_000) : it)
            .toList();
    Outcome outcome =
        Scripts.assertPasses(
            MEMBER_COUNT,
            cluster -> {
              List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
              SimulatedMember target =
                  crashesLeader ? Scripts.getLeader(cluster) : ordinary.getLast();
              cluster.schedule(SECONDS.toNanos(1), () -> cluster.getFaults().crash(target, true));
              cluster.schedule(
                  SECONDS.toNanos(6),
                  () -> assertThat(Scripts.isRemoved(cluster, target)).isTrue());
              Scripts.swapContinuously(
                  cluster, ordinary.getFirst(), modules, Duration.ofSeconds(7));
            });
    assertThat(outcome.totals().get("swaps", "completed")).isGreaterThan(modules.size());
  }

  /**
   * The new leader has no status of its predecessors, and no checkpoint has passed the admission.
   */
  @Test
  void removalAfterAnAdmissionDoesNotWaitForCoordinatorsThatCrashedLater() {
    Scripts.assertPasses(
        9,
        cluster -> {
          SimulatedMember member = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().crash(member, true);
          cluster.runFor(Duration.ofMillis(500));
          cluster.getFaults().join();
          cluster.runFor(Duration.ofMillis(1400));

          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));

          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, member), Duration.ofMillis(1400));
        });
  }

  /**
   * Every slot needs every survivor's vote, although half of the relays and repair neighbors have
   * crashed. The 100 Mbit/s links expose a leader that resends its undecided slots.
   */
  @Test
  void removesTheLargestMinorityOfALargeGroupWithin5Seconds() {
    int memberCount = 151;
    List<ModuleSpec> modules =
        List.of(
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "striped-tree"),
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"));
    Scripts.assertPasses(
        1,
        ClusterSettings.of(memberCount).withModules(modules),
        cluster -> {
          cluster.forbidEvictions();
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(
                  new NetworkConditions(10_000_000, 5_000_000, 12_500_000, 0, 0, 0, true));
          List<SimulatedMember> targets = new ArrayList<>(cluster.listCoordinators());
          SeededRandom random = cluster.getWorld().splitRandom();
          targets.addAll(
              random.sample(Scripts.listOrdinary(cluster), memberCount / 2 - targets.size()));
          targets.forEach(target -> cluster.getFaults().crash(target, true));
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(targets).allMatch(target -> Scripts.isRemoved(cluster, target));
        });
  }

  /** With an archive, a view takes three slots. None may wait for further blocks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void removesASilentCrashWithin5SecondsWhileBlocksAreSlow(long seed) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(12).withArchive(new ClusterSettings.Archive(3, 256 << 20)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          long delayNanos = Duration.ofMillis(1300).toNanos();
          cluster.listActive().forEach(it -> network.setBulkDelay(it.getIndex(), delayNanos));

          assertRemovedInTime(cluster, List.of(Scripts.listOrdinary(cluster).getLast()));

          cluster.listActive().forEach(it -> network.setBulkDelay(it.getIndex(), 0));
        });
  }

  /** With an archive, a view takes three slots, and each waits for the queued blocks. */
  @Test
  void removesASilentCrashWithin5SecondsWhileBlocksQueueOnEveryLink() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(12).withArchive(new ClusterSettings.Archive(3, 256 << 20)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(new NetworkConditions(1_000_000, 0, 2_000_000, 0, 0, 0, true));
          cluster.getWorkload().start(new Workload.Settings(1000, 20, 1, 2000, 0, 0));

          assertRemovedInTime(cluster, List.of(Scripts.listOrdinary(cluster).getLast()));

          network.setConditions(NetworkConditions.CLEAN);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void pausesThatAre50MillisecondsApartEvictNobody(int hostCount) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(hostCount),
        cluster -> {
          cluster.forbidEvictions();
          for (SimulatedMember paused :
              List.of(Scripts.listOrdinary(cluster).getLast(), Scripts.getLeader(cluster))) {
            for (int pauseIndex = 0; pauseIndex < 4; pauseIndex++) {
              cluster.getFaults().pause(paused, Duration.ofSeconds(1));
              cluster.runFor(Duration.ofMillis(1050));
            }
          }
        });
  }

  /** Nobody observes the member between its pauses, because all coordinators have crashed. */
  @ParameterizedTest
  @ValueSource(ints = {250, 500, 750, 900})
  void twoPausesAroundAFailoverEvictNobody(int gapMillis) {
    Scripts.assertPasses(
        MEMBER_COUNT,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember paused = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().pause(paused, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(999));
          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
          cluster.runFor(Duration.ofMillis(gapMillis));
          cluster.getFaults().pause(paused, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofSeconds(2));
        });
  }

  /** Starvation slows every member's running time, and the pauses move the coordinators. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void removesASilentCrashWithin5SecondsAmongStarvedAndPausingMembers(long seed) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(20),
        cluster -> {
          cluster.forbidEvictions();
          SeededRandom random = cluster.getWorld().splitRandom();
          FaultInjector faults = cluster.getFaults();
          List<SimulatedMember> members = cluster.getMembers();
          members.forEach(it -> faults.starve(it, Duration.ofMillis(120), Duration.ofSeconds(10)));
          for (int second = 0; second < 9; second += 3) {
            for (SimulatedMember member : random.sample(members, members.size() / 4)) {
              cluster.schedule(
                  SECONDS.toNanos(second) + random.nextNanos(1, 500),
                  () -> faults.pause(member, Duration.ofSeconds(1)));
            }
          }
          cluster.runFor(Duration.ofSeconds(3));
          assertRemovedInTime(cluster, List.of(Scripts.listOrdinary(cluster).getLast()));
        });
  }

  private static void assertRemovedInTime(Cluster cluster, List<SimulatedMember> targets) {
    targets.forEach(target -> cluster.getFaults().crash(target, true));
    Scripts.awaitCondition(
        cluster,
        () -> targets.stream().allMatch(target -> Scripts.isRemoved(cluster, target)),
        Duration.ofSeconds(5));
  }

  private static ModuleSpec withTimeout(ModuleSpec detector, int millis) {
    return detector.withParameters(Map.of("timeout_ms", Integer.toString(millis)));
  }
}
