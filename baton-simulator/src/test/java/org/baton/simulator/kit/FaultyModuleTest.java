package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty module costs an abort or a rollback, and never a promise. */
final class FaultyModuleTest {
  private static final Duration LATE_ONSET = Duration.ofSeconds(12);
  private static final Duration ROLLBACK_TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SUSPECTS_NO_ONE")
  void immediateFaultIsAbortedOrRolledBack(FaultyModule faulty) {
    assertNoPromiseBreaks(
        cluster -> {
          List<ModuleSpec> original = getModules(cluster);
          SwapRecord result = swapTo(cluster, faulty, Duration.ZERO);
          if (result.state() == SwapRecord.State.COMPLETED) {
            assertRolledBack(cluster, faulty, original);
          } else {
            assertThat(result.state()).isEqualTo(SwapRecord.State.ABORTED);
            assertThat(result.reason()).contains(faulty.name());
            assertThat(getModules(cluster)).isEqualTo(original);
          }
        });
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SUSPECTS_NO_ONE")
  void lateFaultOnAllMembersIsRolledBack(FaultyModule faulty) {
    assertNoPromiseBreaks(
        cluster -> {
          List<ModuleSpec> original = getModules(cluster);
          swapTo(cluster, faulty, LATE_ONSET);
          cluster.runFor(LATE_ONSET.minusSeconds(2));
          assertThat(getModules(cluster)).extracting(ModuleSpec::name).contains(faulty.name());
          assertRolledBack(cluster, faulty, original);
        });
  }

  /** In a healthy group, such a detector looks like a good one, so its swap completes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void crashIsRemovedAlthoughTheDetectorSuspectsNoOne(int onsetSeconds) {
    assertNoPromiseBreaks(
        cluster -> {
          SwapRecord result =
              swapTo(cluster, FaultyModule.SUSPECTS_NO_ONE, Duration.ofSeconds(onsetSeconds));
          assertThat(result.state()).isEqualTo(SwapRecord.State.COMPLETED);
          cluster.runFor(Duration.ofSeconds(onsetSeconds));
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.getFaults().crash(leader, true);
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, leader), Duration.ofSeconds(5));
        });
  }

  /** The leader is demoted during the stall, so the instance that throws is already replaced. */
  @Test
  void faultOfARestartedInstanceStopsAllInstancesAndIsRolledBack() {
    assertNoPromiseBreaks(
        cluster -> {
          List<ModuleSpec> original = getModules(cluster);
          SimulatedMember leader = Scripts.getLeader(cluster);
          var factory = new FailsAfterRestart();
          Artifact jar = cluster.getCatalog().createJar(List.of(factory));
          Scripts.swap(
              cluster, jar.selectModule(ModuleKind.TOTAL_ORDER, factory.describe().name()), jar);

          cluster.getFaults().pause(leader, Duration.ofMillis(700));

          Scripts.awaitCondition(
              cluster, () -> getModules(cluster).equals(original), ROLLBACK_TIMEOUT);
          assertThat(Scripts.getLeader(cluster).getStatus().swaps().getLast().reason())
              .contains("planted exception");
          assertThat(factory.getHandlerCountAfterFault()).isZero();
        });
  }

  /** Half of the voters pause repeatedly, so a pause overlaps every missed deadline. */
  @Test
  void emptyCutsStopNoMessageAndAreRolledBackLaterInCongestion() {
    assertNoPromiseBreaks(
        cluster -> {
          List<ModuleSpec> original = getModules(cluster);
          List<SimulatedMember> paused = cluster.listCoordinators().subList(1, 3);
          swapTo(cluster, FaultyModule.CUTS_NOTHING, LATE_ONSET);
          long timeoutNanos = LATE_ONSET.plusSeconds(30).toNanos();
          SimulatedMember sender = Scripts.getLeader(cluster);
          while (!getModules(cluster).equals(original)
              && cluster.getWorld().getNanos() < timeoutNanos) {
            long sequence = sender.send(new byte[8]);
            for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
              paused.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(300)));
              cluster.runFor(Duration.ofMillis(310));
            }
            assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
          }

          assertThat(getModules(cluster)).isEqualTo(original);
          assertThat(cluster.getWorld().getNanos())
              .isGreaterThan(LATE_ONSET.plusSeconds(8).toNanos());
        });
  }

  /** An automatic rollback has no pending request, and changes no index. */
  @Test
  void convergenceWaitsUntilARollbackHasReachedEveryMember() {
    assertNoPromiseBreaks(
        5,
        cluster -> {
          List<ModuleSpec> original = getModules(cluster);
          swapTo(cluster, FaultyModule.THROWS, LATE_ONSET);
          cluster.getWorkload().stop();
          cluster.runFor(LATE_ONSET.minusMillis(100).minusNanos(cluster.getWorld().getNanos()));
          SimulatedMember paused = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().pause(paused, Duration.ofSeconds(1));
          assertRolledBack(cluster, FaultyModule.THROWS, original);
          assertThat(paused.getStatus().modules()).isNotEqualTo(original);

          new ProgressCheck(cluster).awaitConvergence();

          assertThat(paused.getStatus().modules()).isEqualTo(original);
        });
  }

  /** Every member of such a group is a coordinator, and writes its own probes. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void multicastThatForwardsNothingFailsItsTrialInASmallGroup(int memberCount) {
    assertNoPromiseBreaks(
        memberCount,
        cluster -> {
          SwapRecord result = swapTo(cluster, FaultyModule.FORWARDS_FORGED_BLOCKS, Duration.ZERO);
          assertThat(result.state()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(result.reason()).contains("delivered 0 of 5 probe blocks");
        });
  }

  private static void assertRolledBack(
      Cluster cluster, FaultyModule faulty, List<ModuleSpec> original) {
    Scripts.awaitCondition(cluster, () -> getModules(cluster).equals(original), ROLLBACK_TIMEOUT);
    SwapRecord rollback = Scripts.getLeader(cluster).getStatus().swaps().getLast();
    assertThat(rollback.state()).isEqualTo(SwapRecord.State.ROLLED_BACK);
    assertThat(rollback.reason()).contains(faulty.name());
  }

  private static void assertNoPromiseBreaks(Consumer<Cluster> script) {
    assertNoPromiseBreaks(4, script);
  }

  private static void assertNoPromiseBreaks(int memberCount, Consumer<Cluster> script) {
    Outcome outcome =
        HandlerWatchdog.run(
            new Simulation(1, ClusterSettings.of(memberCount), null),
            Scripts.addLoad(script.andThen(cluster -> cluster.runFor(Duration.ofSeconds(1)))));
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("runs", "converged")).isEqualTo(1);
    assertThat(outcome.totals().get("terminations", "evicted")).isZero();
  }

  private static SwapRecord swapTo(Cluster cluster, FaultyModule faulty, Duration onset) {
    Artifact jar = cluster.getCatalog().createJar(List.of(faulty));
    ModuleSpec module =
        jar.selectModule(faulty.describe().kind(), faulty.name())
            .withParameters(Map.of(FaultyModule.ONSET_PARAMETER, Long.toString(onset.toMillis())));
    return Scripts.swap(cluster, module, jar);
  }

  private static List<ModuleSpec> getModules(Cluster cluster) {
    return Scripts.getLeader(cluster).getStatus().modules();
  }
}
