package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.schedule.Profile;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("search")
final class SeedTest {
  private static final int MAX_TIMING_OFFSET = 2000;

  /** Prints the trace hash of each seed in {@code arguments}, for a comparison between JVMs. */
  public static void main(String[] arguments) {
    for (String seed : arguments) {
      System.out.println(RandomRun.run(Long.parseLong(seed), 0, null).traceHash());
    }
  }

  static LongStream listSampleSeeds() {
    return LongStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("listSampleSeeds")
  void sampleSeedPasses(long seed) {
    assertThat(RandomRun.run(seed, 0, null).violations()).isEmpty();
  }

  /** LaggingEpochTest and RestartTest have scripts for the bugs that these seeds once found. */
  @ParameterizedTest
  @CsvSource({
    "6777, false",
    "42, true",
    "93, true",
    "4062, true",
    "17028, true",
    "3010106, false",
    "3013056, false",
    "5104127, false"
  })
  void furtherSampleSeedPasses(long seed, boolean hasArchive) {
    assertSeedPasses(seed, 0, hasArchive);
  }

  @Test
  void smallLogFailsNoDelegate() {
    assertGapSeedPasses(68);
  }

  @Test
  void smallLogsStallNoSender() {
    assertGapSeedPasses(117);
  }

  /** This seed stalls unless all held runs count against the leader's limit. */
  @Test
  void heldRunsDoNotFillSmallLogs() {
    assertGapSeedPasses(43);
  }

  @Test
  void smallLogFailsNoDelegateWithAnotherSeed() {
    assertGapSeedPasses(282);
  }

  @Test
  void smallLogsStallNoSenderWithAnotherSeed() {
    assertGapSeedPasses(36);
  }

  private static void assertGapSeedPasses(long seed) {
    RunSettings settings = RunSettings.draw(seed, 0).withGaps();
    assertThat(RandomRun.run(seed, settings, null).violations()).isEmpty();
  }

  @ParameterizedTest(name = "from a spool {0}")
  @ValueSource(booleans = {false, true})
  void backlogSeedsPassUntilOneReadsTheHistory(boolean readsSpool) {
    long fetchedCount = 0;
    for (long seed = 1; fetchedCount == 0 && seed <= 200; seed++) {
      RunSettings settings = RunSettings.draw(seed, 5).withBacklog().withArchive(seed);
      if (settings.profile() == Profile.HARSH) {
        Outcome outcome = RandomRun.run(seed, settings, null);
        assertThat(outcome.violations()).as("seed %d", seed).isEmpty();
        if (outcome.totals().get("protocol", "spool_bytes_read") > 0 == readsSpool) {
          fetchedCount = outcome.totals().get("protocol", "history_messages_fetched");
        }
      }
    }
    assertThat(fetchedCount).isPositive();
  }

  @ParameterizedTest(name = "archive {0}")
  @ValueSource(booleans = {false, true})
  void gapSeedsPassUntilTenStreamsHadAGap(boolean hasArchive) {
    long gapCount = 0;
    for (long seed = 1; gapCount < 10 && seed <= 100; seed++) {
      RunSettings settings = RunSettings.draw(seed, 6).withMembersPerHost(3).withGaps();
      Outcome outcome =
          RandomRun.run(seed, hasArchive ? settings.withArchive(seed) : settings, null);
      assertThat(outcome.violations()).as("seed %d", seed).isEmpty();
      gapCount += outcome.totals().get("protocol", "stream_gaps");
    }
    assertThat(gapCount).isGreaterThanOrEqualTo(10);
  }

  /**
   * A change to the stack changes a seed's timing, so the seed may no longer reach its bug. If none
   * of {@code seeds} does, the first one's settings run with other timings until one reaches all
   * {@code markers}.
   */
  @ParameterizedTest
  @CsvFileSource(resources = "regression-seeds.csv")
  void regressionSeedsPassAndReachTheirMarkers(
      String seeds, boolean hasArchive, String markers, String bug) {
    List<Long> seedList = Stream.of(seeds.split(" ")).map(Long::valueOf).toList();
    boolean isReached = false;
    for (long seed : seedList) {
      isReached |= hasMarkers(assertSeedPasses(seed, 0, hasArchive), markers);
    }
    for (int offset = 1; !isReached && offset <= MAX_TIMING_OFFSET; offset++) {
      isReached = hasMarkers(assertSeedPasses(seedList.getFirst(), offset, hasArchive), markers);
    }
    assertThat(isReached).as("a run with %s, in which %s", markers, bug).isTrue();
  }

  private static Outcome assertSeedPasses(long seed, int timingOffset, boolean hasArchive) {
    RunSettings settings = RunSettings.draw(seed, 0);
    Outcome outcome =
        RandomRun.run(
            seed + timingOffset,
            hasArchive ? settings.withArchive(seed) : settings,
            Boolean.getBoolean("baton.trace") ? System.out::println : null);
    assertThat(outcome.violations())
        .as("seed %d with timing offset %d", seed, timingOffset)
        .isEmpty();
    return outcome;
  }

  private static boolean hasMarkers(Outcome outcome, String markers) {
    return Stream.of(markers.split(" "))
        .map(marker -> marker.split("\\.", 2))
        .allMatch(key -> outcome.totals().get(key[0], key[1]) > 0);
  }

  @Test
  void seedReplaysExactlyInAnotherJvm() throws Exception {
    List<String> seeds = List.of("2", "3", "4", "7");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // Different identity hash codes expose any dependence on the order of a hash table.
    command.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:hashCode=0"));
    command.addAll(
        List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")));
    command.add(SeedTest.class.getName());
    command.addAll(seeds);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();

    List<String> expected =
        seeds.stream()
            .map(seed -> Long.toString(RandomRun.run(Long.parseLong(seed), 0, null).traceHash()))
            .toList();
    assertThat(process.inputReader(StandardCharsets.UTF_8).lines().toList())
        .isEqualTo(expected)
        .doesNotHaveDuplicates();
  }

  @Test
  void traceShowsFaultsAndMemberLogsWithoutChangingTheRun() {
    List<String> lines = new ArrayList<>();
    assertThat(RandomRun.run(3, 4, lines::add).traceHash())
        .isEqualTo(RandomRun.run(3, 4, null).traceHash());
    assertThat(lines)
        .anyMatch(line -> line.contains("simulator    FAULT"))
        .anyMatch(line -> line.matches(" +\\d+\\.\\d{6} m\\d#\\w+ +DEBUG \\w+: .*"));
  }

  @Test
  void crashedMajorityAcceptsNothing() {
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(4), null)
            .run(
                Scripts.addLoad(
                    cluster ->
                        cluster
                            .listActive()
                            .subList(2, 4)
                            .forEach(it -> cluster.getFaults().crash(it, true))));
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("runs", "majority_crashed")).isEqualTo(1);
    assertThat(outcome.totals().get("checks", "accepted_delivered")).isPositive();
    assertThat(outcome.totals().get("checks", "no_deadlock")).isPositive();
  }

  /** The last announced view keeps a running majority, but the committed one does not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashAfterAnUnannouncedEvictionIsNoViolation(boolean isSilent) {
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(3), null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      List<SimulatedMember> members = cluster.listCoordinators();
                      Duration timeout = Duration.ofSeconds(4);
                      long deadlineNanos = cluster.getWorld().getNanos() + timeout.toNanos();
                      cluster.getFaults().pause(members.get(2), timeout);
                      while (members.getFirst().listExecutedDepartures().isEmpty()) {
                        assertThat(cluster.getWorld().getNanos()).isLessThan(deadlineNanos);
                        cluster.runEvents(1, timeout);
                      }
                      cluster.getFaults().crash(members.get(1), isSilent);
                    }));
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("runs", "majority_crashed_after_unannounced_eviction")).isOne();
  }

  @Test
  void stalledGroupWithARunningMajorityIsAViolation() {
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(3), null)
            .run(Scripts.addLoad(cluster -> cluster.getWorld().getNetwork().block((_, _) -> true)));
    assertThat(outcome.violations()).extracting(Violation::check).contains("no_deadlock");
  }

  @Test
  void leakedBufferIsAViolation() {
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(3), null)
            .run(cluster -> cluster.getMembers().getFirst().getProcess().getAllocator().buffer(8));
    assertThat(outcome.violations()).extracting(Violation::check).containsExactly("resource_leak");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5..", "a..b", "9..3", "-1..4", "1..2..3", "99999999999999999999"})
  void malformedSeedRangeIsRefused(String text) {
    assertThatThrownBy(() -> SeedRange.parse(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(text)
        .hasMessageContaining("FIRST");
  }
}
