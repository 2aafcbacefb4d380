package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.consensus.AtomicBroadcast;
import org.baton.consensus.PaxosConsensus;
import org.baton.consensus.ProposalBatcher;
import org.baton.consensus.RaftConsensus;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.kit.ForwardingFactory;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The providers of examples/atomic-broadcast replace each other, each from a jar of its own. */
final class ConsensusSwapTest {
  private final List<Artifact> jars = new ArrayList<>();
  private int broadcastInstanceCount;

  @Test
  void broadcastKeepsRunningAndMissesNoDeadline() {
    Scripts.assertPasses(
        5,
        cluster -> {
          List<ModuleSpec> modules = listCompositions(cluster);
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          assertCompletes(cluster, modules.getLast());
          cluster.runFor(Duration.ofMillis(100));
          int instanceCount = broadcastInstanceCount;

          for (int index = 0; index < 20; index++) {
            assertCompletes(cluster, modules.get(index % modules.size()));
          }
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(broadcastInstanceCount - instanceCount).as("only trials").isEqualTo(20 * 5);
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isZero();
          assertThat(cluster.sumCounter("module_faults")).isZero();
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 5, 5", "2, 7, 7", "3, 9, 3", "4, 12, 4", "5, 3, 3"})
  void swapsSurviveCrashesAtAnyStep(long seed, int memberCount, int hostCount) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(memberCount).withHostCount(hostCount),
        cluster -> {
          List<ModuleSpec> modules = listCompositions(cluster);
          SeededRandom random = cluster.getWorld().splitRandom();
          cluster.getWorkload().start(Workload.Settings.steady(100));
          for (int index = 0; index < 9; index++) {
            SimulatedMember victim = random.choose(cluster.listCoordinators());
            List<SimulatedMember> others = new ArrayList<>(cluster.listActive());
            others.remove(victim);
            ModuleSpec module = modules.get(index % modules.size());
            CompletableFuture<SwapRecord> result =
                others.getLast().swap(createRequest(cluster, module));
            cluster.runFor(Duration.ofNanos(random.nextNanos(0, 250)));
            cluster.getFaults().crash(victim, random.nextBoolean(0.5));

            assertThat(cluster.await(result).state()).isEqualTo(SwapRecord.State.COMPLETED);
            Scripts.awaitCondition(
                cluster, () -> Scripts.isRemoved(cluster, victim), Duration.ofSeconds(5));
            SimulatedMember joiner = cluster.getFaults().restart(victim);
            Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(10));
            cluster.runFor(Duration.ofSeconds(1));
            assertOrdersWith(cluster, module);
          }
        });
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void swapsBreakNoInvariantUnderRandomFaults(long seed) {
    RunSettings drawn = RunSettings.draw(seed, 3 + (int) (seed % 7));
    RunSettings settings = seed % 2 == 0 ? drawn.withArchive(seed) : drawn;
    Outcome outcome =
        new Simulation(seed, settings.cluster(), null)
            .run(
                cluster ->
                    RandomRun.runWithModule(cluster, settings, listCompositions(cluster), jars));

    assertThat(outcome.violations()).isEmpty();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("baton.seeds", 6));
  }

  @Test
  void groupRestartsFromDiskWithAllJarsAndRollsBackItsProvider() {
    RestartScripts.runScript(
        5,
        cluster -> {
          List<ModuleSpec> modules = listCompositions(cluster);
          assertCompletes(cluster, modules.getFirst());
          assertCompletes(cluster, modules.getLast());

          RestartScripts.restartAll(cluster);
          cluster.runFor(Duration.ofSeconds(2));
          assertOrdersWith(cluster, modules.getLast());

          SwapRequest rollback = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
          cluster.await(cluster.listActive().getLast().swap(rollback));
          assertOrdersWith(cluster, modules.getFirst());
        });
  }

  private static void assertOrdersWith(Cluster cluster, ModuleSpec module) {
    long missCount = cluster.sumCounter("ordering_deadlines_missed");
    SimulatedMember sender = cluster.listActive().getLast();
    long sequence = sender.send(new byte[8]);
    cluster.runFor(Duration.ofMillis(500));
    assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
    assertThat(cluster.sumCounter("ordering_deadlines_missed")).isEqualTo(missCount);
    assertThat(cluster.sumCounter("module_faults")).isZero();
    assertThat(cluster.listActive())
        .allSatisfy(member -> assertThat(member.getStatus().modules()).contains(module));
  }

  /** Returns Raft, Paxos, and Paxos behind an interceptor. */
  private List<ModuleSpec> listCompositions(Cluster cluster) {
    ModuleFactory countingFactory =
        new ForwardingFactory(new AtomicBroadcast.Factory()) {
          @Override
          public ProtocolModule create(
              ModuleContext context, Roster roster, Parameters parameters) {
            broadcastInstanceCount++;
            return super.create(context, roster, parameters);
          }
        };
    ModuleSpec broadcast = addJar(cluster, countingFactory);
    ModuleSpec paxos =
        broadcast.withProvider("Consensus", addJar(cluster, new PaxosConsensus.Factory()));
    ModuleSpec batcher = addJar(cluster, new ProposalBatcher.Factory());
    return List.of(
        broadcast.withProvider("Consensus", addJar(cluster, new RaftConsensus.Factory())),
        paxos,
        paxos.withInterceptor(batcher.withParameters(Map.of("delay_us", "5000"))));
  }

  private ModuleSpec addJar(Cluster cluster, ModuleFactory factory) {
    jars.add(cluster.getCatalog().createJar(List.of(factory)));
    return jars.getLast().selectModule(ModuleKind.TOTAL_ORDER, factory.describe().name());
  }

  private SwapRequest createRequest(Cluster cluster, ModuleSpec module) {
    return cluster.createSwap(
        SwapRequest.Mode.SWAP, List.of(module), jars.toArray(Artifact[]::new));
  }

  private void assertCompletes(Cluster cluster, ModuleSpec module) {
    SwapRecord swap = Scripts.swap(cluster, module, jars.toArray(Artifact[]::new));
    assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
  }
}
