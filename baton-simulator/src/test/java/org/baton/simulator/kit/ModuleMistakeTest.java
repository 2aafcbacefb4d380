package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockRoute;
import org.baton.spi.service.BlockStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each mistake fails only its module, whatever the module's kind, in a dry run and when active. */
final class ModuleMistakeTest {
  private static final List<String> BUILT_IN_NAMES = List.of("heartbeat", "direct", "sequencer");
  private static final int MEMBER_COUNT = 3;

  /** The watchdog's timeout, and then the suspension of the modules for as long. */
  private static final Duration MAX_SIMULATED_LATENCY = Duration.ofSeconds(2);

  /**
   * A built-in module with one more handler, which runs every 10 ms while {@code isEnabled} is set.
   */
  private record Factory(
      String builtInName,
      BiFunction<ModuleContext, Roster, Runnable> declaration,
      AtomicBoolean isEnabled)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return FaultyModule.findBuiltIn(builtInName).describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      Runnable handler = declaration.apply(context, roster);
      return new InstrumentedModule(
              builtInName,
              _ -> {
                if (isEnabled.get()) {
                  handler.run();
                }
              })
          .create(context, roster, parameters);
    }
  }

  static Stream<Arguments> listCases() {
    return Stream.of(ModuleMistake.values())
        .flatMap(mistake -> BUILT_IN_NAMES.stream().map(name -> Arguments.of(mistake, name)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void mistakeAbortsADryRunAndRollsBackAnActiveModule(ModuleMistake mistake, String builtInName) {
    assertContained(builtInName, mistake::declareHandler, mistake.getExpectedReason());
  }

  /** Only the delegate runs the module, so the rollback needs the fault of its successor too. */
  @ParameterizedTest
  @FieldSource("BUILT_IN_NAMES")
  void mistakeIsContainedInASingleNode(String builtInName) {
    ModuleMistake mistake = ModuleMistake.THROWS_ERROR;
    var factory = new Factory(builtInName, mistake::declareHandler, new AtomicBoolean(true));
    runGroup(
        ClusterSettings.of(MEMBER_COUNT).withHostCount(1),
        cluster -> assertContained(cluster, factory, mistake.getExpectedReason()));
  }

  static Stream<Arguments> listConstructorCases() {
    return Stream.of(ConstructorMistake.values())
        .flatMap(mistake -> BUILT_IN_NAMES.stream().map(name -> Arguments.of(mistake, name)));
  }

  /** A join gives the active module new instances. */
  @ParameterizedTest
  @MethodSource("listConstructorCases")
  void mistakeInAConstructorAbortsADryRunAndRollsBackAnActiveModule(
      ConstructorMistake mistake, String builtInName) {
    var isEnabled = new AtomicBoolean(true);
    ModuleFactory factory = mistake.createFactory(builtInName, isEnabled);
    runGroup(
        cluster -> {
          List<ModuleSpec> original = getStatus(cluster).modules();
          assertAbortsDryRun(cluster, factory, mistake.getExpectedReason());

          isEnabled.set(false);
          completeSwap(cluster, factory);
          isEnabled.set(true);
          SimulatedMember joiner = cluster.getFaults().join();

          assertRolledBack(cluster, original, mistake.getExpectedReason());
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(10));
          cluster.getFaults().leave(joiner);
        });
  }

  @Test
  void routeWithoutRolesFailsOnlyItsModule() {
    assertContained(
        "direct",
        (context, roster) -> {
          BlockStore store = context.require(BlockStore.SERVICE);
          Listener<BlockStore.Relay> relay = context.listen(BlockStore.SERVICE, (_, _, _) -> {});
          return () ->
              store.forward(
                  new BlockId(1, 1), roster.getMembers(), new BlockRoute(0, 0, 0, null), relay);
        },
        "roles");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void routeWithACycleFailsOnlyItsModule(boolean includesSelf) {
    assertContained(
        "direct",
        (context, roster) ->
            new Runnable() {
              private final BlockStore store = context.require(BlockStore.SERVICE);
              private final Listener<BlockStore.Relay> relay =
                  context.listen(
                      BlockStore.SERVICE, (block, attempt, _) -> forwardBlock(block, attempt + 1));
              private long sequence;

              @Override
              public void run() {
                while (store.contains(new BlockId(roster.getSelf().id(), sequence + 1))) {
                  forwardBlock(new BlockId(roster.getSelf().id(), ++sequence), 1);
                }
              }

              private void forwardBlock(BlockId block, int attempt) {
                store.forward(
                    block,
                    includesSelf ? roster.getMembers() : ModuleMistake.listOthers(roster),
                    new BlockRoute(attempt, 0, attempt, BlockRoute.RoleRanks.of(roster)),
                    relay);
              }
            },
        "forwarded one block");
  }

  /** On these links, the echo stays far below the limit on a module's calls. */
  @ParameterizedTest
  @FieldSource("BUILT_IN_NAMES")
  void echoOnSlowLinksAbortsADryRunAndIsRolledBack(String builtInName) {
    var factory =
        new Factory(
            builtInName,
            (context, roster) ->
                ModuleMistake.declareEcho(context, ModuleMistake.listOthers(roster)),
            new AtomicBoolean(true));
    runGroup(
        cluster -> {
          List<ModuleSpec> original = getStatus(cluster).modules();
          NetworkConditions clean = NetworkConditions.CLEAN;
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(
                  new NetworkConditions(
                      clean.delayNanos(), clean.jitterNanos(), 10_000_000, 0, 0, 0, true));
          SwapRecord dryRun = requestSwap(cluster, factory, SwapRequest.Mode.DRY_RUN);
          assertThat(dryRun.state()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(dryRun.reason()).contains("faster than its peers");
          assertThat(cluster.sumCounter("recoveries_opened")).isZero();

          factory.isEnabled().set(false);
          requestSwap(cluster, factory, SwapRequest.Mode.SWAP);
          factory.isEnabled().set(true);

          Scripts.awaitCondition(
              cluster, () -> getStatus(cluster).modules().equals(original), Duration.ofSeconds(10));
          assertThat(getStatus(cluster).swaps().getLast().reason())
              .contains("faster than its peers");
          assertThat(cluster.getMembers())
              .map(it -> Duration.ofNanos(it.getApplication().takeMaxLatencyNanos()))
              .allMatch(simulatedLatency -> simulatedLatency.toMillis() < 500);
        });
  }

  @Test
  void interruptStatusDoesNotOutlastItsHandler() {
    List<Boolean> interruptStatuses = new ArrayList<>();
    runGroup(
        cluster ->
            InstrumentedModule.install(
                cluster,
                List.of(
                    new InstrumentedModule(
                        "sequencer",
                        _ -> {
                          interruptStatuses.add(Thread.currentThread().isInterrupted());
                          Thread.currentThread().interrupt();
                        }))));

    assertThat(interruptStatuses).containsOnly(false);
  }

  private static void assertContained(
      String builtInName,
      BiFunction<ModuleContext, Roster, Runnable> declaration,
      String expectedReason) {
    var factory = new Factory(builtInName, declaration, new AtomicBoolean(true));
    runGroup(cluster -> assertContained(cluster, factory, expectedReason));
  }

  private static void assertContained(Cluster cluster, Factory factory, String expectedReason) {
    List<ModuleSpec> original = getStatus(cluster).modules();
    assertAbortsDryRun(cluster, factory, expectedReason);

    factory.isEnabled().set(false);
    completeSwap(cluster, factory);
    factory.isEnabled().set(true);
    assertRolledBack(cluster, original, expectedReason);
  }

  private static void assertAbortsDryRun(
      Cluster cluster, ModuleFactory factory, String expectedReason) {
    SwapRecord dryRun = requestSwap(cluster, factory, SwapRequest.Mode.DRY_RUN);
    assertThat(dryRun.state()).isEqualTo(SwapRecord.State.ABORTED);
    assertThat(dryRun.reason()).contains(expectedReason);
  }

  private static void completeSwap(Cluster cluster, ModuleFactory factory) {
    assertThat(requestSwap(cluster, factory, SwapRequest.Mode.SWAP).state())
        .isEqualTo(SwapRecord.State.COMPLETED);
    cluster.runFor(Duration.ofMillis(200));
  }

  private static void assertRolledBack(
      Cluster cluster, List<ModuleSpec> expectedModules, String expectedReason) {
    Scripts.awaitCondition(
        cluster,
        () -> getStatus(cluster).modules().equals(expectedModules),
        Duration.ofSeconds(10));
    assertThat(getStatus(cluster).swaps().getLast().reason()).contains(expectedReason);
  }

  private static SwapRecord requestSwap(
      Cluster cluster, ModuleFactory factory, SwapRequest.Mode mode) {
    Artifact jar = cluster.getCatalog().createJar(List.of(factory));
    ModuleDescription description = factory.describe();
    List<ModuleSpec> modules = List.of(jar.selectModule(description.kind(), description.name()));
    return cluster.await(Scripts.getLeader(cluster).swap(cluster.createSwap(mode, modules, jar)));
  }

  private static MemberStatus getStatus(Cluster cluster) {
    return Scripts.getLeader(cluster).getStatus();
  }

  private static void runGroup(Consumer<Cluster> script) {
    runGroup(ClusterSettings.of(MEMBER_COUNT), script);
  }

  /** Asserts that the traffic continues, and that no member is lost. */
  private static void runGroup(ClusterSettings settings, Consumer<Cluster> script) {
    Outcome outcome =
        HandlerWatchdog.run(
            new Simulation(1, settings, null),
            Scripts.addLoad(
                script.andThen(
                    cluster -> {
                      cluster.runFor(Duration.ofSeconds(1));
                      assertThat(cluster.listActive())
                          .hasSize(MEMBER_COUNT)
                          .map(it -> it.getStatus().swaps())
                          .containsOnly(getStatus(cluster).swaps());
                      assertThat(cluster.listActive())
                          .map(it -> Duration.ofNanos(it.getApplication().takeMaxLatencyNanos()))
                          .allMatch(latency -> latency.compareTo(MAX_SIMULATED_LATENCY) < 0);
                    })));
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("runs", "converged")).isEqualTo(1);
    assertThat(outcome.totals().get("terminations", "evicted")).isZero();
  }
}
