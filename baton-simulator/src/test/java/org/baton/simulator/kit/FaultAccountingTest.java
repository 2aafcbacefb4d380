package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults count against an installation, and only those of several hosts roll it back. */
final class FaultAccountingTest {
  private static final Duration ONSET = Duration.ofSeconds(6);

  /** After the probation, which would otherwise roll the module back first. */
  private static final Duration LATE_ONSET = ONSET.plusSeconds(60);

  private static final Duration ROLLBACK_TIMEOUT = Duration.ofSeconds(10);

  private final Set<Peer> runningMembers = new HashSet<>();
  private Predicate<Peer> isFaulty = _ -> false;

  @ParameterizedTest
  @ValueSource(strings = {"heartbeat", "host-shared", "sequencer", "rotating-sequencer"})
  void faultOnOneHostMovesItsRolesAndRollsNothingBack(String name) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          installThrowingModule(cluster, name);
          SimulatedMember leader = Scripts.getLeader(cluster);
          isFaulty = member -> member.host().equals(leader.getSelf().host());
          cluster.runFor(Duration.ofSeconds(20));

          assertThat(cluster.listSwapOutcomes()).hasSize(1);
          assertThat(leader.getStatus().roles().demoted()).hasSize(2).allMatch(isFaulty);
          assertThat(leader.getStatus().counters()).containsEntry("module_faults", 3L);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"heartbeat", "striped-tree", "sequencer"})
  void memberRestartsAModuleAfterATransientFault(String name) {
    Scripts.assertPasses(
        4,
        cluster -> {
          installThrowingModule(cluster, name);
          SimulatedMember faulty = Scripts.listOrdinary(cluster).getFirst();
          isFaulty = faulty.getSelf()::equals;
          cluster.runFor(Duration.ofSeconds(3));
          isFaulty = _ -> false;
          runningMembers.clear();
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(cluster.listSwapOutcomes()).hasSize(1);
          assertThat(runningMembers).hasSize(4);
          assertThat(faulty.getStatus().roles().demoted()).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"9, 9", "9, 3", "9, 1", "2, 2", "1, 1"})
  void faultThatFollowsTheLeaderIsRolledBack(int memberCount, int hostCount) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(memberCount).withHostCount(hostCount),
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          installThrowingModule(cluster, "sequencer");
          isFaulty = member -> member.equals(Scripts.getLeader(cluster).getSelf());

          Scripts.awaitCondition(
              cluster, () -> getModules(cluster).equals(founding), ROLLBACK_TIMEOUT);
          assertThat(cluster.sumCounter("module_faults")).isEqualTo(Math.min(memberCount, 2));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDERS_NOTHING", "DROPS_BLOCKS", "THROWS"})
  void moduleThatWasInstalledTwiceIsRolledBack(FaultyModule faulty) {
    Scripts.assertPasses(
        4,
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          installUntilOnset(cluster, faulty, 2);
          Scripts.awaitCondition(
              cluster, () -> getModules(cluster).equals(founding), ROLLBACK_TIMEOUT);
        });
  }

  @Test
  void faultCountsAfterATakeoverOnItsHost() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3),
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          installThrowingModule(cluster, "sequencer");
          List<SimulatedMember> delegates = cluster.listDelegates();
          isFaulty = node -> node.host().equals(delegates.get(1).getSelf().host());
          cluster.runFor(Duration.ofMillis(500));
          isFaulty = _ -> false;
          cluster.runFor(Duration.ofSeconds(3));
          cluster.getFaults().pause(delegates.get(1), Duration.ofMillis(300));
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(cluster.sumCounter("takeovers")).isOne();
          assertThat(getModules(cluster)).isNotEqualTo(founding);

          isFaulty = node -> node.host().equals(delegates.get(2).getSelf().host());

          Scripts.awaitCondition(
              cluster, () -> getModules(cluster).equals(founding), ROLLBACK_TIMEOUT);
        });
  }

  @ParameterizedTest
  @CsvSource({"direct, false", "direct, true", "mesh, false", "mesh, true", "grid, false"})
  void cutLinkRollsBackNoMulticastModule(String name, boolean isOneWay) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          ModuleSpec module = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, name);
          Scripts.swap(cluster, module);
          // With this detector, no demotion takes the link out of the routes.
          Scripts.swap(cluster, ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));
          cluster.getWorkload().stop();
          List<SimulatedMember> coordinators = cluster.listCoordinators();

          for (int cutMillis = 1500; cutMillis < 7000; cutMillis += 2500) {
            cluster
                .getFaults()
                .breakLink(
                    coordinators.get(1),
                    coordinators.get(2),
                    isOneWay,
                    Duration.ofMillis(cutMillis));
            for (int messageIndex = 0; messageIndex < 100; messageIndex++) {
              coordinators.subList(1, 3).forEach(sender -> sender.send(new byte[8]));
              cluster.runFor(Duration.ofMillis(100));
            }
          }

          assertThat(getModules(cluster)).contains(module);
        });
  }

  @Test
  @KnownIssue(
      value =
          "O4: after the probation, the repair beside a cut link is not held against the module",
      failure = "timeout of .* for: rollback of the module")
  void multicastModuleThatDropsBlocksAfterItsProbationIsRolledBackBesideACutLink() {
    assertDroppingModuleRolledBack(LATE_ONSET, Duration.ofMinutes(1));
  }

  @Test
  void multicastModuleThatDropsBlocksIsRolledBackBesideACutLink() {
    assertDroppingModuleRolledBack(ONSET, Duration.ofMinutes(1));
  }

  @Test
  void multicastModuleThatDropsBlocksIsRolledBackAfterACutLinkReturns() {
    assertDroppingModuleRolledBack(LATE_ONSET, Duration.ofSeconds(3));
  }

  private static void assertDroppingModuleRolledBack(Duration onset, Duration cutDuration) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          Scripts.swap(cluster, ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));
          List<ModuleSpec> correct = getModules(cluster);
          installUntilOnset(cluster, FaultyModule.DROPS_BLOCKS, 1, onset);
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          cluster
              .getFaults()
              .breakLink(coordinators.get(1), coordinators.get(2), false, cutDuration);

          Scripts.awaitCondition(
              cluster,
              "rollback of the module",
              () -> getModules(cluster).equals(correct),
              ROLLBACK_TIMEOUT);
        });
  }

  /** One distant voter is demoted, and then excuses no miss. Two are the majority, and stay. */
  @ParameterizedTest
  @CsvSource({"1, although the members were responsive", "2, slower than usual"})
  void orderModuleThatStopsInEachInstanceIsRolledBackBesideADistantVoter(
      int distantCount, String expectedReason) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          for (SimulatedMember voter : cluster.listCoordinators().subList(3 - distantCount, 3)) {
            cluster.getFaults().delay(voter, Duration.ofMillis(40), Duration.ofMinutes(1));
          }
          installUntilOnset(cluster, FaultyModule.STOPS_ORDERING, 1);

          Scripts.awaitCondition(
              cluster, () -> getModules(cluster).equals(founding), Duration.ofSeconds(45));
          assertThat(Scripts.getLeader(cluster).getStatus().swaps().getLast().reason())
              .contains(expectedReason);
        });
  }

  @Test
  void frequentNewInstancesDoNotHideAFault() {
    Scripts.assertPasses(
        6,
        cluster -> {
          List<ModuleSpec> founding = getModules(cluster);
          installUntilOnset(cluster, FaultyModule.DROPS_BLOCKS, 1);
          for (int joinCount = 0; joinCount < 10; joinCount++) {
            cluster.getFaults().join();
            cluster.runFor(Duration.ofSeconds(1));
          }
          assertThat(getModules(cluster)).isEqualTo(founding);
        });
  }

  private static void installUntilOnset(Cluster cluster, FaultyModule faulty, int swapCount) {
    installUntilOnset(cluster, faulty, swapCount, ONSET);
  }

  private static void installUntilOnset(
      Cluster cluster, FaultyModule faulty, int swapCount, Duration onset) {
    Artifact jar = cluster.getCatalog().createJar(List.of(faulty));
    ModuleSpec module =
        jar.selectModule(faulty.describe().kind(), faulty.name())
            .withParameters(Map.of(FaultyModule.ONSET_PARAMETER, Long.toString(onset.toMillis())));
    for (int swapIndex = 0; swapIndex < swapCount; swapIndex++) {
      Scripts.swap(cluster, module, jar);
    }
    cluster.runFor(onset.minusNanos(cluster.getWorld().getNanos()));
    assertThat(getModules(cluster)).contains(module);
  }

  private void installThrowingModule(Cluster cluster, String name) {
    InstrumentedModule.install(cluster, List.of(new InstrumentedModule(name, this::throwIfFaulty)));
  }

  private void throwIfFaulty(Peer self) {
    if (isFaulty.test(self)) {
      throw new IllegalStateException("planted exception");
    }
    runningMembers.add(self);
  }

  private static List<ModuleSpec> getModules(Cluster cluster) {
    return Scripts.getLeader(cluster).getStatus().modules();
  }
}
