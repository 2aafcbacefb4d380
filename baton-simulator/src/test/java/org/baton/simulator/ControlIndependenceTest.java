package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.View;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.kit.TurnPassingOrder;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views, operators' commands and acceptance continue whatever the order module does. */
final class ControlIndependenceTest {
  private static final Duration ONSET = Duration.ofSeconds(4);
  private static final int FOREVER_MILLIS = Integer.MAX_VALUE;

  /** The ordering deadline, and a change of leader in the middle of it. */
  private static final Duration MAX_LATENCY = Duration.ofMillis(500);

  /** Holds each turn forever on the members that are not in {@code view}. */
  private record FailsOnNewMembers(View view) implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return TurnPassingOrder.FACTORY.describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      int holdMillis = view.members().contains(roster.getSelf()) ? 0 : FOREVER_MILLIS;
      return TurnPassingOrder.FACTORY.create(
          context, roster, new Parameters(Map.of("hold_ms", "" + holdMillis)));
    }
  }

  static List<ModuleSpec> listOrderModules() {
    return ModuleCatalog.listBuiltIn(ModuleKind.TOTAL_ORDER, 7);
  }

  /** The restored host displaces a coordinator, which may have the turn at that moment. */
  @ParameterizedTest
  @MethodSource("listOrderModules")
  void coordinatorsThatCrashAfterAPauseOfTheLeadersHostAreRemovedInTime(ModuleSpec order) {
    for (int seed = 1; seed <= 12; seed++) {

      boolean isSilent = seed % 2 == 0;
      Scripts.assertPasses(
          seed,
          ClusterSettings.of(7).withHostCount(3).withModules(List.of(order)),
          cluster -> {
            String host = Scripts.getLeader(cluster).getSelf().host();
            cluster.listActive().stream()
                .filter(member -> member.getSelf().host().equals(host))
                .forEach(member -> cluster.getFaults().pause(member, Duration.ofSeconds(1)));
            cluster.runFor(Duration.ofSeconds(6));
            assertCoordinatorsAreRemoved(cluster, isSilent);
          });
    }
  }

  @Test
  void coordinatorsAreRemovedInTimeWhileAnOrdinaryVoterHasTheTurn() {
    Scripts.assertPasses(
        7,
        cluster -> {
          swapToTurnPassing(cluster, 1, 0, ONSET);
          assertCoordinatorsAreRemoved(cluster, true);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, 150, 190, 200, 250, 350, 400, 450, 550, 650, 1000, 2000, 5000})
  void moduleThatHoldsEachTurnWorksOrIsRolledBack(int holdMillis) {
    for (Duration onset : List.of(Duration.ZERO, ONSET)) {
      Scripts.assertPasses(
          5,
          cluster -> {
            swapToTurnPassing(cluster, 1, holdMillis, onset);
            assertLatencyIsBounded(cluster, () -> cluster.runFor(Duration.ofSeconds(12)));

            long forcedCount = cluster.sumCounter("ordering_deadlines_missed");
            cluster.runFor(Duration.ofSeconds(2));
            assertThat(cluster.sumCounter("ordering_deadlines_missed")).isEqualTo(forcedCount);
            assertThat(isTurnPassingActive(cluster)).isEqualTo(holdMillis < 200);
          });
    }
  }

  @Test
  void operatorReplacesAModuleThatWasInstalledTwiceAndOrdersNothing() {
    Scripts.assertPasses(
        5,
        cluster -> {
          swapToTurnPassing(cluster, 2, FOREVER_MILLIS, ONSET);
          runPastOnset(cluster);
          ModuleSpec sequencer = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer");
          assertThat(Scripts.swap(cluster, sequencer).state())
              .isEqualTo(SwapRecord.State.COMPLETED);
        });
  }

  @Test
  void operatorRollsBackAModuleThatOrdersNothingBeforeTheGroupDoes() {
    Scripts.assertPasses(
        5,
        cluster -> {
          swapToTurnPassing(cluster, 1, FOREVER_MILLIS, ONSET);
          runPastOnset(cluster);
          SwapRequest rollback = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
          cluster.await(cluster.listActive().getLast().swap(rollback));
          assertThat(cluster.listSwapOutcomes())
              .extracting(SwapRecord::state)
              .containsExactly(SwapRecord.State.COMPLETED, SwapRecord.State.COMPLETED);
          assertThat(isTurnPassingActive(cluster)).isFalse();
        });
  }

  @Test
  void groupRestartsFromDiskWithAModuleThatOrdersNothing() {
    RestartScripts.runScript(
        5,
        cluster -> {
          cluster.getWorkload().stop();
          Artifact jar =
              cluster
                  .getCatalog()
                  .createJar(
                      List.of(
                          new FailsOnNewMembers(
                              cluster.listActive().getFirst().getApplication().getView())));
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, TurnPassingOrder.NAME);
          Scripts.swap(cluster, module, jar);
          Scripts.swap(cluster, module, jar);
          RestartScripts.restartAll(cluster);
          assertThat(isTurnPassingActive(cluster)).isTrue();

          assertLatencyIsBounded(cluster, () -> {});
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isPositive();
          SwapRequest rollback = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
          assertThat(cluster.await(cluster.listActive().getLast().swap(rollback)).state())
              .isEqualTo(SwapRecord.State.COMPLETED);
          assertThat(isTurnPassingActive(cluster)).isFalse();
        });
  }

  @Test
  void periodicPausesExcuseOnlyTheMissesThatTheyOverlap() {
    Scripts.assertPasses(
        7,
        cluster -> {
          swapToTurnPassing(cluster, 1, FOREVER_MILLIS, ONSET);
          runPastOnset(cluster);
          for (int period = 0; period < 4; period++) {
            List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
            cluster.getFaults().pause(ordinary.get(period), Duration.ofMillis(300));
            cluster.runFor(Duration.ofMillis(1500));
          }
          assertThat(isTurnPassingActive(cluster)).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {450, FOREVER_MILLIS})
  void voterWithLongRoundTripsOnlyDelaysTheRollback(int holdMillis) {
    Scripts.assertPasses(
        7,
        cluster -> {
          swapToTurnPassing(cluster, 1, holdMillis, ONSET);
          SimulatedMember distant = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().delay(distant, Duration.ofMillis(30), Duration.ofMinutes(1));
          runPastOnset(cluster);

          Scripts.awaitCondition(
              cluster, () -> !isTurnPassingActive(cluster), Duration.ofSeconds(15));
        });
  }

  /** The detector is too slow to demote the paused member, so the turn keeps reaching it. */
  @Test
  void correctModuleStaysAlthoughPausesMakeItMissTheDeadline() {
    ModuleSpec slowDetector =
        ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat")
            .withParameters(Map.of("timeout_ms", "60000"));
    Scripts.assertPasses(
        1,
        ClusterSettings.of(7).withModules(List.of(slowDetector)),
        cluster -> {
          swapToTurnPassing(cluster, 1, 0, ONSET);
          for (int period = 0; period < 60; period++) {
            // The stack would demote a paused minority before the deadline.
            Scripts.listOrdinary(cluster)
                .forEach(paused -> cluster.getFaults().pause(paused, Duration.ofMillis(400)));
            cluster.runFor(Duration.ofMillis(700));
          }
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isGreaterThan(12);
          assertThat(isTurnPassingActive(cluster)).isTrue();
        });
  }

  @Test
  void turnPassesBetweenNodesWithFollowers() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(12).withHostCount(3),
        cluster -> {
          swapToTurnPassing(cluster, 1, 0, ONSET);
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(isTurnPassingActive(cluster)).isTrue();
          assertThat(cluster.listDelegates()).hasSize(3);
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isZero();
        });
  }

  private static void assertCoordinatorsAreRemoved(Cluster cluster, boolean isSilent) {
    List<SimulatedMember> coordinators = cluster.listCoordinators();
    assertThat(coordinators).hasSize(3);
    coordinators.forEach(member -> cluster.getFaults().crash(member, isSilent));
    Scripts.awaitCondition(
        cluster,
        () -> coordinators.stream().allMatch(member -> Scripts.isRemoved(cluster, member)),
        Duration.ofSeconds(5));
  }

  private static void assertLatencyIsBounded(Cluster cluster, Runnable period) {
    SimulatedMember sender = cluster.listActive().getLast();
    sender.getApplication().takeMaxLatencyNanos();
    period.run();
    long sequence = sender.send(new byte[8]);
    Scripts.awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, MAX_LATENCY);
    assertThat(Duration.ofNanos(sender.getApplication().takeMaxLatencyNanos()))
        .isLessThan(MAX_LATENCY);
  }

  private static void swapToTurnPassing(
      Cluster cluster, int swapCount, int holdMillis, Duration onset) {
    Artifact jar = cluster.getCatalog().createJar(List.of(TurnPassingOrder.FACTORY));
    ModuleSpec module =
        jar.selectModule(ModuleKind.TOTAL_ORDER, TurnPassingOrder.NAME)
            .withParameters(
                Map.of("hold_ms", "" + holdMillis, "hold_onset_ms", "" + onset.toMillis()));
    for (int swapIndex = 0; swapIndex < swapCount; swapIndex++) {
      // A declaration leaves a slow module to the ordering deadline, which it does not extend.
      SwapRequest request =
          cluster
              .createSwap(SwapRequest.Mode.SWAP, List.of(module), jar)
              .withDeclaredLatency(
                  holdMillis > 25 ? SwapRequest.MAX_DECLARED_LATENCY : Duration.ZERO);
      cluster.await(cluster.listActive().getLast().swap(request));
    }
  }

  private static void runPastOnset(Cluster cluster) {
    cluster.runFor(ONSET.plusMillis(200).minusNanos(cluster.getWorld().getNanos()));
    assertThat(isTurnPassingActive(cluster)).isTrue();
  }

  private static boolean isTurnPassingActive(Cluster cluster) {
    return Scripts.getLeader(cluster).getStatus().modules().stream()
        .anyMatch(module -> module.name().equals(TurnPassingOrder.NAME));
  }
}
