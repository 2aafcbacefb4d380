package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crashes one member at each step of a swap. A first run finds the events at which any member's
 * state of the swap changes; each later run replays it up to one of them, and crashes there.
 *
 * <p>{@code -Dbaton.sweep.stride=1} also crashes at every event between those steps.
 */
@Tag("search")
final class SwapCrashSweepTest {
  private static final int STRIDE = Integer.getInteger("baton.sweep.stride", 400);
  private static final ClusterSettings GROUP = ClusterSettings.of(5);
  private static final long SEED = 1;

  /** The stack retires an instance at the first checkpoint after 500 ms, at the latest. */
  private static final Duration RETIREMENT_TIME = Duration.ofMillis(600);

  enum Role {
    INITIATOR,
    LEADER,
    ORDINARY
  }

  enum Phase {
    REQUESTED,
    PREPARING,
    TRIAL,
    PARTLY_COMMITTED,
    RETIRING
  }

  static Stream<Arguments> listCases() {
    return Stream.of(
            ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"),
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid"),
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"))
        .flatMap(module -> Stream.of(Role.values()).map(role -> Arguments.of(module, role)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void survivesACrashAtEveryStep(ModuleSpec module, Role role) {
    Set<Phase> reachedPhases = EnumSet.noneOf(Phase.class);
    List<Long> crashPoints = findCrashPoints(module);
    for (int index = 0; index < crashPoints.size(); index++) {
      long eventCount = crashPoints.get(index);
      boolean silent = index % 2 == 0;
      Scripts.assertPasses(
          SEED,
          GROUP,
          cluster -> reachedPhases.add(crashDuringSwap(cluster, module, role, eventCount, silent)));
    }
    assertThat(reachedPhases).containsExactly(Phase.values());
  }

  private static Phase crashDuringSwap(
      Cluster cluster, ModuleSpec module, Role role, long eventCount, boolean silent) {
    SimulatedMember target =
        switch (role) {
          case INITIATOR -> Scripts.listOrdinary(cluster).getFirst();
          case LEADER -> Scripts.getLeader(cluster);
          case ORDINARY -> Scripts.listOrdinary(cluster).getLast();
        };
    ModuleSpec requested = requestSwap(cluster, module);
    cluster.runEvents(eventCount, Duration.ofMinutes(1));
    Phase phase = getPhase(cluster, requested);
    cluster.getFaults().crash(target, silent);
    cluster.runFor(Duration.ofMillis(300));
    cluster.getWorkload().stop();
    new ProgressCheck(cluster).awaitConvergence();

    // Only the initiator has the jar at first, so only its early crash can prevent the swap.
    if (role != Role.INITIATOR || phase.compareTo(Phase.TRIAL) >= 0) {
      assertThat(cluster.listRunning())
          .as("crash of the %s after %d events, in phase %s", role, eventCount, phase)
          .allSatisfy(member -> assertThat(member.getStatus().modules()).contains(requested));
    }
    return phase;
  }

  private static List<Long> findCrashPoints(ModuleSpec module) {
    List<Long> points = new ArrayList<>();
    Scripts.assertPasses(
        SEED,
        GROUP,
        cluster -> {
          ModuleSpec requested = requestSwap(cluster, module);
          List<String> previousStep = List.of();
          long endNanos = Long.MAX_VALUE;
          for (long count = 0; cluster.getWorld().getNanos() < endNanos; count++) {
            List<String> step = describeStep(cluster);
            if (!step.equals(previousStep) || count % STRIDE == 0) {
              points.add(count);
            }
            previousStep = step;
            if (getPhase(cluster, requested) == Phase.RETIRING) {
              endNanos =
                  Math.min(endNanos, cluster.getWorld().getNanos() + RETIREMENT_TIME.toNanos());
            }
            cluster.runEvents(1, Duration.ofMinutes(1));
          }
        });
    return points;
  }

  private static ModuleSpec requestSwap(Cluster cluster, ModuleSpec module) {
    Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
    ModuleSpec spec = jar.selectModule(module.kind(), module.name());
    var _ =
        Scripts.listOrdinary(cluster)
            .getFirst()
            .swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(spec), jar));
    return spec;
  }

  private static List<String> describeStep(Cluster cluster) {
    return cluster.getMembers().stream()
        .map(member -> member.getStatus().counters())
        .map(counters -> counters.get("swap_phase") + " " + counters.get("swap_approvals"))
        .toList();
  }

  private static Phase getPhase(Cluster cluster, ModuleSpec requested) {
    List<MemberStatus> statuses =
        cluster.getMembers().stream().map(SimulatedMember::getStatus).toList();
    long commitCount = statuses.stream().filter(it -> it.modules().contains(requested)).count();
    if (commitCount > 0) {
      return commitCount < statuses.size() ? Phase.PARTLY_COMMITTED : Phase.RETIRING;
    }
    long phase = statuses.stream().mapToLong(it -> it.counters().get("swap_phase")).max().orElse(0);
    return phase == 0 ? Phase.REQUESTED : phase == 1 ? Phase.PREPARING : Phase.TRIAL;
  }
}
