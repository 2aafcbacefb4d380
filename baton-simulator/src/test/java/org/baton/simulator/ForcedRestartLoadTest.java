package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SimulatedProcess;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced member loads the active jar more slowly than the other survivor. */
final class ForcedRestartLoadTest {
  /** Each load of a jar by {@code process} takes {@code duration}, whatever its result. */
  private record SlowLoader(ModuleLoader loader, SimulatedProcess process, Duration duration)
      implements ModuleLoader {
    @Override
    public ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact) throws Refused {
      if (artifact != null) {
        process.delayTaskResult(duration.toNanos());
      }
      return loader.load(spec, artifact);
    }

    @Override
    public void verifyJar(String hash, List<SwapRequest> requests) {}

    @Override
    public Optional<Grant> authorize(SwapRequest request) throws Refused {
      return loader.authorize(request);
    }
  }

  private record Restarting(
      Artifact jar, ModuleSpec module, SimulatedMember forced, SimulatedMember survivor) {}

  @ParameterizedTest
  @CsvSource({"3, 2", "3, 15", "3, 25", "1, 2", "1, 15", "1, 25"})
  void survivorOutlastsAModuleThatLoadsNowhere(int hostCount, int loadSeconds) {
    assertSurvivorOutlastsRollback(hostCount, loadSeconds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void survivorOutlastsAFallbackThatLoadsNowhere(int hostCount) {
    RestartScripts.runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          Artifact fallbackJar =
              cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec fallback = swapToSequencer(cluster, fallbackJar);
          Restarting restart = forceRestart(cluster, Duration.ofSeconds(8));
          cluster.getCatalog().setLoadable(fallbackJar, false);
          cluster.getCatalog().setLoadable(restart.jar(), false);

          awaitRollback(cluster, restart, List.of(restart.module(), fallback));
        });
  }

  /** Their faults are those of two hosts, and of a majority of the view. */
  @Test
  void twoMisconfiguredSurvivorsRollNothingBack() {
    RestartScripts.runScript(
        RestartScripts.createSettings(6).withHostCount(6),
        cluster -> {
          Restarting restart = forceRestart(cluster, Duration.ofSeconds(8), 3);
          cluster.listRunning().stream()
              .filter(it -> !it.equals(restart.forced()))
              .forEach(it -> it.getProcess().setModuleLoader(createEmptyCatalog(cluster)));

          cluster.runFor(TIMEOUT.plusSeconds(10));

          assertThat(cluster.listActive()).hasSize(3);
          assertThat(restart.forced().getStatus().modules()).contains(restart.module());
        });
  }

  /** The group would otherwise remember the failures of two hosts, once they run the module. */
  @Test
  void loadsThatFailOnlyAtFirstRollNothingBack() {
    RestartScripts.runScript(
        RestartScripts.createSettings(6).withHostCount(6),
        cluster -> {
          Restarting restart = forceRestart(cluster, Duration.ofSeconds(2), 3);
          List<SimulatedMember> others =
              cluster.listRunning().stream().filter(it -> !it.equals(restart.forced())).toList();

          others.forEach(it -> it.getProcess().setModuleLoader(createEmptyCatalog(cluster)));
          cluster.runFor(Duration.ofSeconds(4));

          others.forEach(it -> it.getProcess().setModuleLoader(cluster.getCatalog()));
          cluster.runFor(TIMEOUT);

          assertThat(cluster.listActive()).hasSize(3);
          assertThat(restart.forced().getStatus().modules()).contains(restart.module());
        });
  }

  private static void assertSurvivorOutlastsRollback(int hostCount, int loadSeconds) {
    RestartScripts.runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          Restarting restart = forceRestart(cluster, Duration.ofSeconds(loadSeconds));
          cluster.getCatalog().setLoadable(restart.jar(), false);

          awaitRollback(cluster, restart, List.of(restart.module()));
        });
  }

  /** The load ends over 5 s after the replay, when a view of one would count as a majority. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void lateFailureOfTheForcedMemberRollsNothingBack(int hostCount) {
    RestartScripts.runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          Restarting restart = forceRestart(cluster, Duration.ofSeconds(8));
          SimulatedProcess process = restart.forced().getProcess();
          process.setModuleLoader(
              new SlowLoader(createEmptyCatalog(cluster), process, Duration.ofSeconds(8)));

          awaitBothMembers(cluster, restart);
          cluster.runFor(Duration.ofSeconds(15));

          assertThat(restart.forced().getStatus().modules()).contains(restart.module());
        });
  }

  @ParameterizedTest
  @CsvSource({"mesh, 2", "grid, 2", "grid, 3", "striped-tree, 2", "direct, 2"})
  void multicastModuleThatIsStillLoadingIsNotRolledBack(String name, int survivorCount) {
    assertMulticastModuleStays(name, survivorCount, true);
  }

  @ParameterizedTest
  @CsvSource({"mesh, 2", "grid, 3", "grid, 4", "striped-tree, 3"})
  void multicastModuleThatFailsOnlyOnTheForcedMemberIsNotRolledBack(
      String name, int survivorCount) {
    assertMulticastModuleStays(name, survivorCount, false);
  }

  @Test
  void gridThatFailsOnOneOfThreeHostsIsNotRolledBack() {
    RestartScripts.runScript(
        RestartScripts.createSettings(3).withHostCount(3),
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = swapToModule(cluster, jar, ModuleKind.RELIABLE_MULTICAST, "grid");
          List<SimulatedMember> members = cluster.listActive();
          RestartScripts.losePower(cluster, members);
          SimulatedMember faulty = RestartScripts.restart(cluster, members).getFirst();
          faulty.getProcess().setModuleLoader(createEmptyCatalog(cluster));

          cluster.runFor(TIMEOUT);

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  private static void assertMulticastModuleStays(
      String name, int survivorCount, boolean isLoadable) {
    RestartScripts.runScript(
        RestartScripts.createSettings(2 * survivorCount).withHostCount(2 * survivorCount),
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = swapToModule(cluster, jar, ModuleKind.RELIABLE_MULTICAST, name);
          Restarting restart =
              forceRestart(cluster, jar, module, Duration.ofSeconds(30), survivorCount);
          if (!isLoadable) {
            restart.forced().getProcess().setModuleLoader(createEmptyCatalog(cluster));
          }

          awaitCondition(
              cluster, () -> cluster.listActive().size() == survivorCount, TIMEOUT.multipliedBy(2));
          cluster.runFor(Duration.ofSeconds(18));

          assertThat(restart.forced().getStatus().modules()).contains(module);
        });
  }

  @Test
  void joinerThatCannotLoadTheModuleTerminatesOnceAllNodesRunIt() {
    Consumer<Cluster> script =
        cluster -> {
          RestartScripts.awaitFullArchive(cluster);
          Restarting restart = forceRestart(cluster, Duration.ofSeconds(2));
          awaitBothMembers(cluster, restart);
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember joiner = cluster.getFaults().join();
          joiner.getProcess().setModuleLoader(createEmptyCatalog(cluster));

          awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);

          assertThat(restart.forced().getStatus().modules()).contains(restart.module());
        };

    Outcome outcome =
        new Simulation(1, RestartScripts.createSettings(3), null).run(Scripts.addLoad(script));

    assertThat(outcome.violations())
        .singleElement()
        .asString()
        .contains("member_failed", "cannot load");
  }

  @Test
  void loadThatHangsDoesNotBlockTheRestart() {
    RestartScripts.runScript(
        3,
        cluster -> {
          Restarting restart = forceRestart(cluster, RestartScripts.FOREVER);

          awaitBothMembers(cluster, restart);

          assertThat(restart.forced().getStatus().modules()).contains(restart.module());
        });
  }

  private static ModuleCatalog createEmptyCatalog(Cluster cluster) {
    return new ModuleCatalog(cluster.getWorld().splitRandom());
  }

  private static void awaitRollback(Cluster cluster, Restarting restart, List<ModuleSpec> modules) {
    awaitBothMembers(cluster, restart);
    awaitCondition(
        cluster,
        () -> Collections.disjoint(restart.forced().getStatus().modules(), modules),
        TIMEOUT.multipliedBy(2));
    assertThat(cluster.listActive())
        .containsExactlyInAnyOrder(restart.forced(), restart.survivor());
  }

  private static void awaitBothMembers(Cluster cluster, Restarting restart) {
    awaitCondition(
        cluster,
        () -> restart.survivor().isActive() || !restart.survivor().isRunning(),
        TIMEOUT.multipliedBy(2));
    assertThat(cluster.listActive())
        .containsExactlyInAnyOrder(restart.forced(), restart.survivor());
  }

  private static ModuleSpec swapToSequencer(Cluster cluster, Artifact jar) {
    return swapToModule(cluster, jar, ModuleKind.TOTAL_ORDER, "sequencer");
  }

  private static ModuleSpec swapToModule(
      Cluster cluster, Artifact jar, ModuleKind kind, String name) {
    ModuleSpec module = jar.selectModule(kind, name);
    assertThat(Scripts.swap(cluster, module, jar).state()).isEqualTo(SwapRecord.State.COMPLETED);
    return module;
  }

  private static Restarting forceRestart(Cluster cluster, Duration loadDuration) {
    return forceRestart(cluster, loadDuration, 2);
  }

  /** Returns before any member has started to load the jar. */
  private static Restarting forceRestart(Cluster cluster, Duration loadDuration, int memberCount) {
    Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
    return forceRestart(cluster, jar, swapToSequencer(cluster, jar), loadDuration, memberCount);
  }

  private static Restarting forceRestart(
      Cluster cluster, Artifact jar, ModuleSpec module, Duration loadDuration, int memberCount) {
    List<SimulatedMember> members = cluster.listActive();
    cluster.runFor(Duration.ofSeconds(1));
    RestartScripts.losePower(cluster, members);
    List<SimulatedMember> waiting =
        RestartScripts.restart(cluster, members.subList(0, memberCount));
    SimulatedMember forced = RestartScripts.forceRestart(cluster, waiting);
    SimulatedProcess process = forced.getProcess();
    process.setModuleLoader(new SlowLoader(cluster.getCatalog(), process, loadDuration));
    return new Restarting(jar, module, forced, waiting.get(1 - waiting.indexOf(forced)));
  }
}
