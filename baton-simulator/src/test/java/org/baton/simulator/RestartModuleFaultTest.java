package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.createSettings;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.core.system.FixedModule;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that is briefly the only voter does not roll a module back for its own failure. */
final class RestartModuleFaultTest {
  private Predicate<Peer> isFaulty = _ -> false;
  private @Nullable Peer candidate;

  @ParameterizedTest
  @CsvSource({
    "sequencer, 3",
    "heartbeat, 3",
    "direct, 3",
    "sequencer, 2",
    "heartbeat, 2",
    "direct, 2"
  })
  void failureOfTheCandidateRollsNothingBack(String name, int memberCount) {
    Scripts.assertPasses(
        1,
        createSettings(memberCount).withHostCount(memberCount),
        cluster -> {
          ModuleSpec module = installModule(cluster, name);
          List<SimulatedMember> members = cluster.listActive();
          shutDownInOrder(cluster, members);
          failOn(members.getLast());

          restart(cluster, members);

          assertModuleSurvivesFault(cluster, module, memberCount);
        });
  }

  @Test
  void failureOfTheLastLeaverRollsNothingBack() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          List<SimulatedMember> members = cluster.listActive();
          failOn(members.getLast());
          shutDownInOrder(cluster, members);

          restart(cluster, members);

          assertModuleSurvivesFault(cluster, module, 3);
        });
  }

  @Test
  void failureOfTheForcedMemberRollsNothingBack() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);

          failOn(RestartScripts.forceRestart(cluster, restart(cluster, members.subList(0, 2))));

          assertModuleSurvivesFault(cluster, module, 2);
        });
  }

  /** The forced member needs 6 s for the snapshot that its first view waits for. */
  @Test
  void failureOfAForcedMemberWithASlowFirstViewRollsNothingBack() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);

          SimulatedMember forced =
              RestartScripts.forceRestart(cluster, restart(cluster, members.subList(0, 2)));
          failOn(forced);
          cluster.getFaults().failSnapshots(forced, Duration.ofSeconds(8));

          assertModuleSurvivesFault(cluster, module, 2);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequencer", "heartbeat", "direct"})
  void failureOfTheCandidateOfASingleNodeRollsNothingBack(String name) {
    runScript(
        createSettings(3).withHostCount(1),
        cluster -> {
          ModuleSpec module = installModule(cluster, name);
          losePower(cluster, cluster.listActive());
          failOnCandidate(Peer::name);

          restartAll(cluster);

          assertModuleSurvivesFault(cluster, module, 3);
          assertThat(cluster.listDelegates())
              .singleElement()
              .matches(it -> !isFaulty.test(it.getSelf()));
        });
  }

  /** The other hosts answer the candidate, but are admitted only after a fault on its host. */
  @Test
  void failuresOnTheCandidatesHostRollNothingBack() {
    runScript(
        createSettings(9).withHostCount(3),
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);
          failOnCandidate(Peer::host);
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  isAdmissionFrame(frame)
                          && candidate != null
                          && !isFaulty.test(frame.source().getSelf())
                      ? Scripts.dropFrame(frame)
                      : frame);

          restart(cluster, members);
          Scripts.awaitCondition(
              cluster,
              () -> cluster.listRunning().stream().anyMatch(it -> countFaults(it) > 0),
              TIMEOUT);
          cluster.runFor(Duration.ofSeconds(2));
          network.setInterceptor(UnaryOperator.identity());

          assertModuleSurvivesFault(cluster, module, 9);
        });
  }

  /** The forced member is alone for 3 s, and orders its own messages at each deadline. */
  @Test
  void deadlinesThatAStoppedOrderModuleMissesRollNothingBack() {
    Scripts.assertPasses(
        1,
        createSettings(2).withHostCount(2),
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);

          SimulatedMember forced =
              RestartScripts.forceRestart(cluster, restart(cluster, members.subList(0, 1)));
          failOn(forced);
          Scripts.awaitCondition(cluster, forced::isActive, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(3));
          restart(cluster, members.subList(1, 2));

          assertModuleSurvivesFault(cluster, module, 2);
        });
  }

  @Test
  void twoIncarnationsOfOneMemberCountOnceOnASingleHost() {
    runScript(
        createSettings(7).withHostCount(1),
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          // The seventh member shares no memory, so it runs its own instance.
          failOn(cluster.getMembers().get(6));
          restartAll(cluster);
          assertModuleSurvivesFault(cluster, module, 7);

          restartAll(cluster);

          assertModuleSurvivesFault(cluster, module, 7);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "sequencer, 3",
    "heartbeat, 3",
    "direct, 3",
    "sequencer, 1",
    "heartbeat, 1",
    "direct, 1"
  })
  void moduleThatFailsEverywhereIsRolledBack(String name, int hostCount) {
    runScript(
        createSettings(3).withHostCount(hostCount),
        cluster -> {
          ModuleSpec module = installModule(cluster, name);
          isFaulty = _ -> true;

          restartAll(cluster);

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).doesNotContain(module);
        });
  }

  @Test
  void gridThatFailsOnOneOfThreeRunningHostsIsNotRolledBack() {
    assertGridOutlastsLocalFailure(3, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9})
  void gridThatFailsOnAnyHostOfASmallGroupIsNotRolledBack(int hostCount) {
    for (int faultyIndex = 0; faultyIndex < hostCount; faultyIndex++) {
      isFaulty = _ -> false;
      assertGridOutlastsLocalFailure(hostCount, faultyIndex);
    }
  }

  private void assertGridOutlastsLocalFailure(int hostCount, int faultyIndex) {
    runScript(
        createSettings(hostCount).withHostCount(hostCount),
        cluster -> {
          ModuleSpec module = installModule(cluster, "grid");
          failOn(cluster.getMembers().get(faultyIndex));
          // Each view change creates new instances.
          SoleVoterTest.leave(cluster, joinMember(cluster));
          cluster.runFor(TIMEOUT);

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  private static SimulatedMember joinMember(Cluster cluster) {
    SimulatedMember joiner = cluster.getFaults().join();
    Scripts.awaitCondition(cluster, joiner::isActive, TIMEOUT);
    return joiner;
  }

  @Test
  void forcedMemberRollsItsFailedModuleBackOnceASecondMemberJoins() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installModule(cluster, "sequencer");
          List<SimulatedMember> members = cluster.listActive();
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          isFaulty = _ -> true;

          SimulatedMember forced =
              RestartScripts.forceRestart(cluster, restart(cluster, members.subList(0, 1)));
          cluster.runFor(Duration.ofSeconds(10));
          cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(forced.getStatus().counters().get("module_faults")).isPositive();
          assertThat(forced.getStatus().modules()).isNotEmpty().doesNotContain(module);
        });
  }

  private static long countFaults(SimulatedMember member) {
    return member.getStatus().counters().getOrDefault("module_faults", 0L);
  }

  private static boolean isAdmissionFrame(Frame frame) {
    return ByteBuffer.wrap(frame.header()).getLong() == FixedModule.ADMISSION.getIdentity().id();
  }

  /** The module fails wherever {@code getDomain} gives the same result as for the candidate. */
  private void failOnCandidate(Function<Peer, String> getDomain) {
    isFaulty =
        node -> {
          // The candidate creates the first instance.
          candidate = Objects.requireNonNullElse(candidate, node);
          return getDomain.apply(node).equals(getDomain.apply(candidate));
        };
  }

  private void failOn(SimulatedMember member) {
    isFaulty = node -> node.name().equals(member.getSelf().name());
  }

  private static void shutDownInOrder(Cluster cluster, List<SimulatedMember> members) {
    for (SimulatedMember member : members) {
      cluster.getFaults().leave(member);
      Scripts.awaitCondition(cluster, () -> !member.isRunning(), TIMEOUT);
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private static void assertModuleSurvivesFault(
      Cluster cluster, ModuleSpec module, int memberCount) {
    Scripts.awaitCondition(cluster, () -> cluster.listActive().size() == memberCount, TIMEOUT);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.sumCounter("module_faults")).isPositive();
    assertThat(Scripts.getLeader(cluster).getStatus().modules())
        .as("modules after %s", cluster.listSwapOutcomes().getLast().reason())
        .contains(module);
  }

  private ModuleSpec installModule(Cluster cluster, String name) {
    ModuleFactory builtIn =
        ModuleCatalog.getBuiltInFactories().stream()
            .filter(it -> it.describe().name().equals(name))
            .findAny()
            .orElseThrow();
    ModuleFactory factory =
        new ModuleFactory() {
          @Override
          public ModuleDescription describe() {
            return builtIn.describe();
          }

          @Override
          public ProtocolModule create(
              ModuleContext context, Roster roster, Parameters parameters) {
            if (isFaulty.test(roster.getSelf())) {
              throw new IllegalStateException("No space left on device");
            }
            return builtIn.create(context, roster, parameters);
          }
        };
    Artifact jar = cluster.getCatalog().createJar(List.of(factory));
    ModuleSpec module = jar.selectModule(builtIn.describe().kind(), name);
    assertThat(Scripts.swap(cluster, module, jar).state()).isEqualTo(SwapRecord.State.COMPLETED);
    return module;
  }
}
