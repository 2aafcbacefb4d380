package org.baton.simulator.kit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.RunRange;
import org.junit.jupiter.api.Test;

/** What the order modules output, and what the stack makes of any output. */
final class AgreementTest {
  /** A built-in module whose output passes through a function, which gets the member's roster. */
  private record InterceptedFactory(
      String name, BiFunction<Roster, List<RunRange>, List<RunRange>> interceptor)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return FaultyModule.findBuiltIn(name).describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      Agreement.Events events = context.getNotifier(Agreement.SERVICE);
      Agreement.Events intercepted =
          new Agreement.Events() {
            @Override
            public void onAgreed(List<RunRange> runs) {
              events.onAgreed(interceptor.apply(roster, runs));
            }

            @Override
            public void onLatencyDeclared(long latencyNanos) {
              events.onLatencyDeclared(latencyNanos);
            }

            @Override
            public void onRestartRequired() {
              events.onRestartRequired();
            }
          };
      ModuleContext interceptingContext =
          new ForwardingContext(context) {
            @Override
            public <N> N getNotifier(Service<?, ?, N> service) {
              return service.notifications().cast(intercepted);
            }
          };
      return FaultyModule.findBuiltIn(name).create(interceptingContext, roster, parameters);
    }
  }

  @Test
  void outputsThatDisagreeRepeatAndSplitBlocksBreakNoPromise() {
    for (int seed = 1; seed <= 5; seed++) {
      Random random = new Random(seed);
      ModuleFactory factory =
          new InterceptedFactory(
              "timestamp-merge",
              (_, runs) -> {
                List<RunRange> scrambled = new ArrayList<>(runs);
                scrambled.addAll(runs);
                scrambled.add(RunRange.ofRun(runs.getFirst().block(), random.nextInt(8)));
                Collections.shuffle(scrambled, random);
                return scrambled;
              });
      Scripts.assertPasses(
          seed,
          createSettingsWithOneLane(9),
          cluster -> {
            swapTo(cluster, factory, Map.of("hold_us", "20000", "tick_us", "1"));
            for (int change = 0; change < 3; change++) {
              cluster.getWorkload().start(Workload.Settings.steady(5000));
              cluster.runFor(Duration.ofMillis(100));
              cluster.getFaults().crash(Scripts.getLeader(cluster), false);
              SimulatedMember joiner = cluster.getFaults().join();
              Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(5));
            }
            cluster.getWorkload().stop();
            cluster.runFor(Duration.ofSeconds(2));

            assertThat(cluster.listActive())
                .allSatisfy(
                    member ->
                        assertThat(member.getStatus().counters())
                            .containsEntry("retained_bytes", 0L));
          });
    }
  }

  @Test
  void declaredLatencyExtendsTheDeadline() {
    Scripts.assertPasses(
        5,
        cluster -> {
          swapTo(cluster, FaultyModule.findBuiltIn("timestamp-merge"), Map.of("hold_us", "400000"));
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(Scripts.getLeader(cluster).getApplication().takeMaxLatencyNanos())
              .isGreaterThan(MILLISECONDS.toNanos(400));
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isZero();
        });
  }

  @Test
  void moduleThatOutputsNothingOnOneLeaderLosesThatLeaderAndStays() {
    Scripts.assertPasses(
        5,
        cluster -> {
          Set<Peer> faultyMembers = new HashSet<>();
          swapTo(
              cluster,
              new InterceptedFactory(
                  "sequencer",
                  (roster, runs) -> faultyMembers.contains(roster.getSelf()) ? List.of() : runs),
              Map.of());
          SimulatedMember leader = Scripts.getLeader(cluster);
          faultyMembers.add(leader.getSelf());
          cluster.runFor(Duration.ofSeconds(15));

          assertThat(Scripts.getLeader(cluster)).isNotEqualTo(leader);
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isBetween(3L, 5L);
          assertThat(cluster.listSwapOutcomes()).hasSize(1);
        });
  }

  /** The simulated clocks differ by up to 100 microseconds, and the senders by their distance. */
  @Test
  void timestampMergeGivesEachSenderAFairShareOfSimultaneousSends() {
    ModuleSpec module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "timestamp-merge");
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withModules(List.of(module)),
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          List<Peer> senders = new ArrayList<>();
          Scripts.getLeader(cluster)
              .getApplication()
              .setMessageObserver(message -> senders.add(message.sender()));
          Map<Peer, Integer> winCounts = new HashMap<>();
          for (int round = 0; round < 1000; round++) {
            senders.clear();
            cluster.listActive().forEach(member -> member.send(new byte[8]));
            cluster.runFor(Duration.ofNanos(20_137_000));
            winCounts.merge(senders.getFirst(), 1, Integer::sum);
          }
          assertThat(winCounts.values()).hasSize(5).allMatch(count -> count >= 150 && count <= 250);
        });
  }

  /** With one writer, a block has the runs of several senders. */
  private static ClusterSettings createSettingsWithOneLane(int memberCount) {
    ModuleSpec multicast = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "striped-tree");
    return ClusterSettings.of(memberCount)
        .withModules(List.of(multicast.withParameters(Map.of("lanes", "1"))));
  }

  private static void swapTo(
      Cluster cluster, ModuleFactory factory, Map<String, String> parameters) {
    Artifact jar = cluster.getCatalog().createJar(List.of(factory));
    ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, factory.describe().name());
    assertThat(Scripts.swap(cluster, module.withParameters(parameters), jar).state())
        .isEqualTo(SwapRecord.State.COMPLETED);
  }
}
