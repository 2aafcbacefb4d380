package org.baton.simulator.kit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Modules that occupy the protocol thread. A handler of 60,000 ms is abandoned. */
final class SlowModuleTest {
  private static final String[] ONE_OF_EACH_KIND = {"heartbeat", "striped-tree", "sequencer"};
  private static final Duration INTERVAL = Duration.ofMillis(10);
  private static final Duration ROLLBACK_TIMEOUT = Duration.ofSeconds(40);

  private Predicate<Peer> isSlow = _ -> false;

  @ParameterizedTest
  @CsvSource({
    "90, 1",
    "150, 1",
    "400, 1",
    "650, 1",
    "60000, 1",
    "90, 3",
    "150, 3",
    "400, 3",
    "650, 3",
    "60000, 3",
    "150, 0",
    "650, 0",
    "60000, 0"
  })
  void crashIsRemovedWithin5sAlthoughAllModulesAndTheirFallbacksAreSlow(
      long handlerMillis, int crashedCoordinatorCount) {
    Scripts.assertPasses(
        7,
        cluster -> {
          cluster.forbidEvictions();
          List<ModuleSpec> founding = getModules(cluster);
          installSlowModules(cluster, INTERVAL, handlerMillis, ONE_OF_EACH_KIND);
          installSlowModules(cluster, INTERVAL, handlerMillis, ONE_OF_EACH_KIND);
          List<SimulatedMember> crashed =
              crashedCoordinatorCount == 0
                  ? Scripts.listOrdinary(cluster).subList(0, 1)
                  : cluster.listCoordinators().subList(0, crashedCoordinatorCount);

          isSlow = _ -> true;
          crashAndAwaitRemoval(cluster, crashed);
          awaitModules(cluster, founding);
        });
  }

  /** The survivors are a bare majority, so each election needs all of them. */
  @ParameterizedTest
  @ValueSource(longs = {300, 690, 60_000})
  void crashIsRemovedWithin5sAlthoughTheSurvivorsStallInTurn(long handlerMillis) {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.forbidEvictions();
          installSlowModules(cluster, INTERVAL, handlerMillis, ONE_OF_EACH_KIND);
          installSlowModules(cluster, INTERVAL, handlerMillis, ONE_OF_EACH_KIND);
          List<SimulatedMember> crashed = cluster.listCoordinators().subList(0, 2);
          long onsetNanos = 0;
          for (SimulatedMember member : cluster.listActive()) {
            if (!crashed.contains(member)) {
              cluster.schedule(onsetNanos, () -> isSlow = isSlow.or(member.getSelf()::equals));
              onsetNanos += MILLISECONDS.toNanos(450);
            }
          }

          crashAndAwaitRemoval(cluster, crashed);
          isSlow = _ -> false;
        });
  }

  @ParameterizedTest
  @CsvSource({"150, true", "650, true", "60000, true", "650, false", "60000, false"})
  void pauseOf1sEvictsNobodyBesideSlowModules(long handlerMillis, boolean isSlowEverywhere) {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.forbidEvictions();
          installSlowModules(cluster, INTERVAL, handlerMillis, ONE_OF_EACH_KIND);
          installSlowModules(cluster, INTERVAL, handlerMillis, ONE_OF_EACH_KIND);
          SimulatedMember paused = Scripts.getLeader(cluster);
          isSlow = member -> isSlowEverywhere || member.equals(paused.getSelf());
          for (int pauseIndex = 0; pauseIndex < 6; pauseIndex++) {
            cluster.runFor(Duration.ofMillis(170L * (pauseIndex + 1)));
            cluster.getFaults().pause(paused, Duration.ofSeconds(1));
            cluster.runFor(Duration.ofSeconds(2));
          }
          isSlow = _ -> false;
        });
  }

  @ParameterizedTest
  @CsvSource({
    "heartbeat, 150",
    "heartbeat, 650",
    "striped-tree, 150",
    "striped-tree, 60000",
    "sequencer, 150",
    "sequencer, 400",
    "sequencer, 60000"
  })
  void onlyTheSlowInstallationIsRolledBack(String slowName, long handlerMillis) {
    Scripts.assertPasses(
        5,
        cluster -> {
          List<ModuleSpec> correct =
              installSlowModules(cluster, Duration.ofMillis(30), 3, ONE_OF_EACH_KIND);
          installSlowModules(cluster, INTERVAL, handlerMillis, slowName);
          isSlow = _ -> true;

          awaitModules(cluster, correct);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(getModules(cluster)).isEqualTo(correct);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 650})
  void longHandlersAreRolledBackAlthoughTheThreadIsMostlyIdle(long handlerMillis) {
    Scripts.assertPasses(
        5,
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          installSlowModules(cluster, Duration.ofMillis(1500), handlerMillis, "heartbeat");
          isSlow = _ -> true;
          awaitModules(cluster, founding);
        });
  }

  @Test
  void moduleThatUses40PercentOfTheThreadIsKept() {
    Scripts.assertPasses(
        5,
        cluster -> {
          installSlowModules(cluster, Duration.ofMillis(100), 40, "heartbeat");
          isSlow = _ -> true;
          cluster.runFor(Duration.ofSeconds(20));
          assertThat(cluster.sumCounter("module_faults")).isZero();
          assertThat(cluster.listSwapOutcomes()).hasSize(1);
        });
  }

  private List<ModuleSpec> installSlowModules(
      Cluster cluster, Duration interval, long handlerMillis, String... names) {
    return InstrumentedModule.install(
        cluster,
        Stream.of(names)
            .map(
                name ->
                    new InstrumentedModule(
                        name, interval, self -> occupyThread(cluster, self, handlerMillis)))
            .toList());
  }

  private void occupyThread(Cluster cluster, Peer self, long handlerMillis) {
    for (SimulatedMember member : cluster.listRunning()) {
      if (member.getSelf().equals(self) && isSlow.test(self)) {
        member.getProcess().occupyProtocolThread(MILLISECONDS.toNanos(handlerMillis));
      }
    }
  }

  private static void crashAndAwaitRemoval(Cluster cluster, List<SimulatedMember> crashed) {
    crashed.forEach(member -> cluster.getFaults().crash(member, true));
    Scripts.awaitCondition(
        cluster,
        () -> crashed.stream().allMatch(member -> Scripts.isRemoved(cluster, member)),
        Duration.ofSeconds(5));
  }

  private static void awaitModules(Cluster cluster, List<ModuleSpec> expected) {
    cluster.runUntil(() -> getModules(cluster).equals(expected), ROLLBACK_TIMEOUT);
    assertThat(getModules(cluster)).as("%s", cluster.listSwapOutcomes()).isEqualTo(expected);
  }

  private static List<ModuleSpec> getModules(Cluster cluster) {
    return cluster.listActive().getFirst().getStatus().modules();
  }
}
