package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class SwapTest {
  static Stream<Arguments> listPairs() {
    return Stream.of(ModuleKind.values())
        .map(kind -> ModuleCatalog.listBuiltIn(kind, 42))
        .flatMap(
            modules ->
                modules.stream()
                    .flatMap(from -> modules.stream().map(to -> Arguments.of(from, to))));
  }

  /** 42 members give the log three relay groups, and the trees two levels. */
  @ParameterizedTest
  @MethodSource("listPairs")
  void swapsBetweenEveryPairWithoutRecoveryOrResend(ModuleSpec from, ModuleSpec to) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(42).withModules(List.of(from)),
        cluster -> {
          assertThat(Scripts.swap(cluster, to).state()).isEqualTo(SwapRecord.State.COMPLETED);
          cluster.runFor(Duration.ofMillis(700));
          assertThat(cluster.getMembers())
              .allSatisfy(member -> assertThat(member.getStatus().modules()).contains(to));
          assertThat(cluster.sumCounter("recoveries_opened")).isZero();
          assertThat(cluster.sumCounter("runs_resent")).isZero();
          assertThat(cluster.sumCounter("slots_relayed")).isPositive();
        });
  }

  @ParameterizedTest
  @EnumSource(ModuleKind.class)
  void healthyGroupOrdersNoPartialApproval(ModuleKind kind) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(24).withHostCount(6),
        cluster -> {
          ModuleSpec module = ModuleCatalog.listBuiltIn(kind, 24).getLast();
          SimulatedMember member = cluster.getMembers().getLast();
          var outcome = member.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
          while (!outcome.isDone()) {
            assertThat(member.getStatus().counters()).containsEntry("swap_approvals", 0L);
            cluster.runEvents(1, Duration.ofSeconds(1));
          }
          assertThat(cluster.await(outcome).state()).isEqualTo(SwapRecord.State.COMPLETED);
        });
  }

  @Test
  void dryRunChangesNothingAndRollbackRestoresTheReplacedModule() {
    Scripts.assertPasses(
        4,
        cluster -> {
          SimulatedMember member = cluster.getMembers().getLast();
          List<ModuleSpec> original = member.getStatus().modules();
          ModuleSpec grid = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid");

          SwapRequest dryRun = cluster.createSwap(SwapRequest.Mode.DRY_RUN, List.of(grid));
          assertThat(cluster.await(member.swap(dryRun)).state())
              .isEqualTo(SwapRecord.State.VALIDATED);
          assertThat(member.getStatus().modules()).isEqualTo(original);

          Scripts.swap(cluster, grid);
          assertThat(member.getStatus().modules()).contains(grid);
          cluster.await(member.swap(cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of())));
          assertThat(member.getStatus().modules()).isEqualTo(original);
        });
  }

  @Test
  void joinerFetchesTheJarOfACrashedInitiator() {
    Scripts.assertPasses(
        4,
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "rotating-sequencer");
          Scripts.swap(cluster, module, jar);
          cluster.getFaults().crash(cluster.getMembers().getLast(), true);

          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(10));
          assertThat(joiner.getStatus().modules()).contains(module);
        });
  }
}
