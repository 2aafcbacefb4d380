package org.baton.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedApplication;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.kit.ForwardingFactory;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.FailureDetector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the failure detector decides, in virtual time, and the limits of that. */
final class DetectorDecisionTest {
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({
    "heartbeat, observers, 2, 2000",
    "heartbeat, timeout_ms, 50, 1500",
    "heartbeat, timeout_ms, 1500, 1500",
    "heartbeat, timeout_ms, 3500, 3500",
    "heartbeat, timeout_ms, 30000, 4000",
    "heartbeat, eviction_ms, 3000, 3000",
    "phi-accrual, timeout_ms, 2500, 2500",
    "swim, timeout_ms, 2500, 2500"
  })
  void evictsAFollowerAndANodeAfterItsTimeout(
      String detector, String parameter, String value, long expectedMillis) {
    ModuleSpec spec =
        ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, detector)
            .withParameters(Map.of(parameter, value));
    Scripts.assertPasses(
        1,
        ClusterSettings.of(12).withHostCount(4).withModules(List.of(spec)),
        cluster -> {
          SimulatedMember delegate = cluster.listCoordinators().get(1);
          List<SimulatedMember> followers = TakeoverSituation.listFollowers(cluster, delegate);
          List<SimulatedMember> others =
              new ArrayList<>(followers.subList(0, followers.size() - 1));
          others.add(delegate);
          for (List<SimulatedMember> stopped : List.of(List.of(followers.getLast()), others)) {
            stopped.forEach(member -> cluster.getFaults().pause(member, Duration.ofSeconds(6)));
            SimulatedApplication observer = Scripts.getLeader(cluster).getApplication();
            long viewId = observer.getView().id();
            assertThat(measureMillis(cluster, () -> observer.getView().id() > viewId))
                .isBetween(expectedMillis - 100, expectedMillis + 400);
            assertThat(observer.getView().members()).doesNotContain(stopped.getFirst().getSelf());
          }
        });
  }

  /** The delegate that created the node has the node's id. */
  @Test
  void evictsADeposedDelegateAfterItsTimeout() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(9).withHostCount(3).withModules(List.of(createDetector(2500))),
        cluster -> {
          SimulatedMember delegate = cluster.listCoordinators().get(1);
          cluster.getFaults().pause(delegate, Duration.ofSeconds(6));

          assertThat(measureMillis(cluster, () -> Scripts.isRemoved(cluster, delegate)))
              .isBetween(2400L, 2900L);
        });
  }

  @Test
  void nodeThatTheDetectorTrustsIsNotEvictedTogetherWithACrashedOne() {
    runWithDetector(
        3500,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          cluster.getFaults().pause(ordinary.getFirst(), Duration.ofSeconds(3));
          cluster.runFor(Duration.ofMillis(300));
          cluster.getFaults().crash(ordinary.getLast(), false);
          cluster.runFor(REMOVAL_TIMEOUT);

          assertThat(Scripts.isRemoved(cluster, ordinary.getLast())).isTrue();
          assertThat(ordinary.getFirst().isActive()).isTrue();
        });
  }

  /** The second leader pauses too, so the third starts to lead late in the first one's silence. */
  @ParameterizedTest
  @ValueSource(strings = {"eviction_ms", "timeout_ms"})
  void failoversDoNotShortenATimeoutOf3500Millis(String parameter) {
    ModuleSpec spec =
        ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat")
            .withParameters(Map.of(parameter, "3500"));
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withModules(List.of(spec)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          cluster.forbidEvictions();
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          cluster.getFaults().pause(coordinators.get(0), Duration.ofSeconds(3));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().pause(coordinators.get(1), Duration.ofMillis(500));
          cluster.runFor(REMOVAL_TIMEOUT);

          assertThat(coordinators).allMatch(SimulatedMember::isActive);
          assertThat(Scripts.getLeader(cluster)).isEqualTo(coordinators.get(2));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspicionHastensADemotion(boolean pausesLeader) {
    assertThat(sumDemotionMillis(20, pausesLeader))
        .isLessThan(sumDemotionMillis(30_000, pausesLeader) * 9 / 10);
  }

  /** Each pause is long enough for a verified suspicion, and too short for the fixed timeout. */
  @Test
  void suspicionsChangeRolesAtMostOnceASecond() {
    runWithDetector(
        20,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          List<SimulatedMember> demotedInPause = new ArrayList<>();
          for (SimulatedMember member : ordinary) {
            cluster.getFaults().pause(member, Duration.ofMillis(110));
            cluster.runFor(Duration.ofMillis(130));
            if (listDemoted(Scripts.getLeader(cluster)).contains(member.getSelf())) {
              demotedInPause.add(member);
            }
          }

          assertThat(demotedInPause).containsExactly(ordinary.getFirst());
        });
  }

  /** The detector itself suspects nobody here. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void everyOrderInstanceSuspectsAStoppedNodeUntilItRunsAgain(int stoppedIndex) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(30).withModules(List.of(createDetector(30_000))),
        cluster -> {
          var factory = new SubscribingFactory();
          Artifact jar = cluster.getCatalog().createJar(List.of(factory));
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, factory.describe().name());
          assertThat(Scripts.swap(cluster, module, jar).state())
              .isEqualTo(SwapRecord.State.COMPLETED);
          SimulatedMember stopped = cluster.getMembers().get(stoppedIndex);
          cluster.getFaults().pause(stopped, Duration.ofSeconds(3));
          factory.suspects.remove(stopped.getSelf());

          cluster.runFor(Duration.ofMillis(500));
          assertThat(factory.suspects.values()).containsOnly(Set.of(stopped.getSelf()));

          factory.suspects.clear();
          Scripts.swap(cluster, module, jar);
          cluster.runFor(Duration.ofMillis(50));
          assertThat(factory.suspects.values()).hasSize(29).containsOnly(Set.of(stopped.getSelf()));

          cluster.runFor(Duration.ofSeconds(8));
          assertThat(factory.suspects.values()).containsOnly(Set.of());
        });
  }

  /** Pauses the member at several phases of the probes. */
  private static long sumDemotionMillis(int timeoutMillis, boolean pausesLeader) {
    long[] sumMillis = {0};
    runWithDetector(
        timeoutMillis,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(200));
          for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
            SimulatedMember observer = Scripts.listOrdinary(cluster).getFirst();
            SimulatedMember paused =
                pausesLeader ? Scripts.getLeader(cluster) : Scripts.listOrdinary(cluster).getLast();
            cluster.getFaults().pause(paused, Duration.ofMillis(500));
            sumMillis[0] +=
                measureMillis(cluster, () -> listDemoted(observer).contains(paused.getSelf()));
            cluster.runFor(Duration.ofMillis(4527));
          }
        });
    return sumMillis[0];
  }

  private static List<Peer> listDemoted(SimulatedMember observer) {
    return observer.getStatus().roles().demoted();
  }

  private static void runWithDetector(int timeoutMillis, Consumer<Cluster> script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(9).withModules(List.of(createDetector(timeoutMillis))),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          script.accept(cluster);
        });
  }

  private static ModuleSpec createDetector(int timeoutMillis) {
    return ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat")
        .withParameters(Map.of("timeout_ms", Integer.toString(timeoutMillis)));
  }

  private static long measureMillis(Cluster cluster, BooleanSupplier condition) {
    long startNanos = cluster.getWorld().getNanos();
    Scripts.awaitCondition(cluster, condition, REMOVAL_TIMEOUT);
    return NANOSECONDS.toMillis(cluster.getWorld().getNanos() - startNanos);
  }

  /** The default order module, whose latest instance on each node records its suspects. */
  private static final class SubscribingFactory extends ForwardingFactory {
    final Map<Peer, Set<Peer>> suspects = new HashMap<>();

    SubscribingFactory() {
      super(findDefaultFactory());
    }

    private static ModuleFactory findDefaultFactory() {
      return ModuleCatalog.getBuiltInFactories().stream()
          .filter(factory -> factory.describe().kind() == ModuleKind.TOTAL_ORDER)
          .findFirst()
          .orElseThrow();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      Set<Peer> ownSuspects = new HashSet<>();
      suspects.put(roster.getSelf(), ownSuspects);
      context.subscribe(
          FailureDetector.SERVICE,
          new FailureDetector.Events() {
            @Override
            public void onSuspect(Peer member) {
              ownSuspects.add(member);
            }

            @Override
            public void onTrust(Peer member) {
              ownSuspects.remove(member);
            }
          });
      return super.create(context, roster, parameters);
    }
  }
}
