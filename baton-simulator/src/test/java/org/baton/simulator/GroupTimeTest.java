package org.baton.simulator;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The checker verifies that all members agree on the time. These tests compare it to the clocks.
 */
final class GroupTimeTest {
  private static final ClusterSettings THREE_HOSTS =
      RestartScripts.createSettings(6).withHostCount(3);
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** From a slot's proposal to its delivery. */
  private static final long MAX_DELAY_MICROS = MILLISECONDS.toMicros(20);

  /** The correct clocks differ by this much. */
  private static final long SKEW_MICROS = 100;

  @ParameterizedTest
  @ValueSource(longs = {365, -365})
  void wrongClockOfTheFounderAndLeaderHasNoEffect(long errorDays) {
    runScript(
        THREE_HOSTS,
        cluster -> cluster.getWorld().setClockError("host0", DAYS.toMicros(errorDays)),
        cluster -> {
          assertThat(Scripts.getLeader(cluster).getSelf().host()).isEqualTo("host0");
          assertTimeIsCorrect(cluster);
          cluster.getWorld().setClockError("host0", DAYS.toMicros(-errorDays));
          cluster.runFor(SECOND);
          assertTimeIsCorrect(cluster);
          // The successor on the same host has yet to hear of any other clock.
          cluster.getFaults().crash(Scripts.getLeader(cluster), false);
          cluster.runFor(SECOND);
          assertTimeIsCorrect(cluster);
          RestartScripts.restartAll(cluster);
          assertTimeIsCorrect(cluster);
        });
  }

  @ParameterizedTest
  @CsvSource({"host0, 365", "host0, -365", "host1, 365", "host1, -365"})
  void stepOfOneOfTwoClocksHasNoEffect(String host, long errorDays) {
    runScript(
        RestartScripts.createSettings(4).withHostCount(2),
        _ -> {},
        cluster -> {
          cluster.runFor(SECOND);
          cluster.getWorld().setClockError(host, DAYS.toMicros(errorDays));
          cluster.runFor(Duration.ofSeconds(5));
          assertTimeIsCorrect(cluster);
        });
  }

  @Test
  void timeSlewsAfterAllClocksStepBackDuringARestart() {
    runScript(
        THREE_HOSTS,
        _ -> {},
        cluster -> {
          long beforeMicros = sendAndGetTimestamp(cluster);
          setAllClockErrors(cluster, -HOURS.toMicros(1));
          RestartScripts.restartAll(cluster);
          long afterMicros = sendAndGetTimestamp(cluster);
          assertThat(afterMicros).isGreaterThan(beforeMicros);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(sendAndGetTimestamp(cluster) - afterMicros).isBetween(9_000_000L, 9_100_000L);

          setAllClockErrors(cluster, 0);
          cluster.runFor(SECOND);
          assertTimeIsCorrect(cluster);
        });
  }

  @Test
  void idleGroupSyncsOnlyForTheTicksThatAMemberNeeds() {
    RestartScripts.runScript(
        THREE_HOSTS,
        cluster -> {
          cluster.getWorkload().stop();
          assertIdleTicks(cluster, 0);

          cluster.setTickInterval(SECOND);
          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, joiner::isActive, RestartScripts.TIMEOUT);
          assertIdleTicks(cluster, 10);

          cluster.getFaults().leave(joiner);
          assertIdleTicks(cluster, 0);
        });
  }

  @Test
  void timeStartsWithLevel2() {
    runScript(
        THREE_HOSTS.withRelease(new Release("previous", 1, 1)),
        _ -> {},
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(50));
          for (int index = 0; index < THREE_HOSTS.memberCount(); index++) {
            SimulatedMember previous = cluster.getMembers().get(index);
            cluster.getFaults().leave(previous);
            Scripts.awaitCondition(
                cluster, previous.getProcess()::isShutDown, RestartScripts.TIMEOUT);
            cluster.installRelease(index, Release.CURRENT);
            Scripts.awaitCondition(
                cluster, cluster.getFaults().restart(previous)::isActive, RestartScripts.TIMEOUT);
          }
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember member = cluster.getMembers().getFirst();
          assertThat(sendAndGetTimestamp(cluster)).isZero();
          assertThat(member.getApplication().getTickCount()).isZero();
          assertThat(cluster.await(member.readBarrier()))
              .isEqualTo(member.getApplication().getLastIndex());

          assertThat(cluster.await(member.requestLevel(2))).isEmpty();
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(member.getApplication().getTickCount()).isPositive();
          assertTimeIsCorrect(cluster);
        });
  }

  @Test
  void dryRunOfALoneFounderDoesNotStartTheTime() {
    var outcome =
        new Simulation(1, RestartScripts.createSettings(1), null)
            .run(
                cluster -> {
                  cluster.getWorld().setClockError("host0", DAYS.toMicros(1));
                  cluster.getWorld().setStartEpochMicros(DAYS.toMicros(20_000));
                  cluster.startInitialMembers();
                },
                cluster -> {
                  var module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
                  SwapRequest request =
                      cluster.createSwap(SwapRequest.Mode.DRY_RUN, List.of(module));
                  assertThat(cluster.await(cluster.getMembers().getFirst().swap(request)).state())
                      .isEqualTo(SwapRecord.State.VALIDATED);

                  addTwoHosts(cluster);

                  assertTimeIsCorrect(cluster);
                });
    assertThat(outcome.violations()).isEmpty();
  }

  /** The leader orders messages at level 1 without a second clock, as beside an earlier release. */
  @Test
  void wrongClockAtLevel1HasNoEffectOnLevel2() {
    runScript(
        ClusterSettings.of(1)
            .withArchive(new ClusterSettings.Archive(1, 1 << 20))
            .withRelease(new Release("previous", 1, 1)),
        cluster -> cluster.getWorld().setClockError("host0", DAYS.toMicros(1)),
        cluster -> {
          IntStream.range(0, 3).forEach(index -> cluster.installRelease(index, Release.CURRENT));
          RestartScripts.restartAll(cluster);
          SimulatedMember leader = cluster.listActive().getFirst();
          assertThat(sendAndGetTimestamp(cluster)).isZero();
          addTwoHosts(cluster);

          assertThat(cluster.await(leader.requestLevel(2))).isEmpty();

          cluster.runFor(SECOND);
          assertTimeIsCorrect(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 99, 3_600_001})
  void invalidTickIntervalIsRefused(long millis) {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.setTickInterval(Duration.ofMillis(millis));
          assertThatThrownBy(cluster.getFaults()::join)
              .isInstanceOf(IllegalArgumentException.class)
              .hasMessage("the tick interval must be from 100 ms to 1 h, but is %d ms", millis);
        });
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomSeedWithClockFaultsPasses(long seed) {
    RunSettings settings = RunSettings.draw(seed, 5).withClocks();
    var outcome = RandomRun.run(seed, seed % 2 == 0 ? settings : settings.withArchive(seed), null);

    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("checks", "read_barrier")).isPositive();
    assertThat(outcome.totals().get("callbacks", "ticks")).isPositive();
  }

  private static void assertIdleTicks(Cluster cluster, long expectedCount) {
    cluster.runFor(Duration.ofSeconds(3));
    var application = cluster.getMembers().getFirst().getApplication();
    long tickCount = application.getTickCount();
    long syncCount = cluster.sumCounter("archive_syncs");
    long lastIndex = application.getLastIndex();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(application.getTickCount() - tickCount).isEqualTo(expectedCount);
    assertThat(cluster.sumCounter("archive_syncs") - syncCount).isEqualTo(3 * expectedCount);
    assertThat(application.getLastIndex()).isEqualTo(lastIndex);
  }

  private static void addTwoHosts(Cluster cluster) {
    for (int count = 0; count < 2; count++) {
      Scripts.awaitCondition(cluster, cluster.getFaults().join()::isActive, RestartScripts.TIMEOUT);
    }
  }

  private static void setAllClockErrors(Cluster cluster, long micros) {
    cluster
        .getMembers()
        .forEach(it -> cluster.getWorld().setClockError(it.getSelf().host(), micros));
  }

  private static void assertTimeIsCorrect(Cluster cluster) {
    long sendMicros = cluster.getWorld().getEpochMicros();
    assertThat(sendAndGetTimestamp(cluster) - sendMicros)
        .isBetween(-SKEW_MICROS - 1000, MAX_DELAY_MICROS);
  }

  private static long sendAndGetTimestamp(Cluster cluster) {
    SimulatedMember sender = cluster.listActive().getLast();
    long lastIndex = sender.getApplication().getLastIndex();
    assertThat(sender.send(new byte[16])).isPositive();
    Scripts.awaitCondition(
        cluster, () -> sender.getApplication().getLastIndex() > lastIndex, SECOND);
    return sender.getApplication().getTimestampMicros();
  }

  private static void runScript(
      ClusterSettings settings, Consumer<Cluster> setUp, Consumer<Cluster> script) {
    var outcome =
        new Simulation(1, settings, null)
            .run(
                cluster -> {
                  cluster.getWorld().setStartEpochMicros(DAYS.toMicros(20_000));
                  cluster.setTickInterval(Duration.ofMillis(100));
                  setUp.accept(cluster);
                  cluster.startInitialMembers();
                },
                cluster -> {
                  RestartScripts.awaitFullArchive(cluster);
                  script.accept(cluster);
                });
    assertThat(outcome.violations()).isEmpty();
  }
}
