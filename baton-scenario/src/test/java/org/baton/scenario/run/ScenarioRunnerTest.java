package org.baton.scenario.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.scenario.TestScenarios.formatScenario;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.baton.scenario.deployment.ClusterOptions;
import org.baton.scenario.format.ScenarioReader;
import org.baton.scenario.network.Loopback;
import org.baton.scenario.report.ScenarioChecker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs real member processes, at a rate that two cores carry. */
@Timeout(180)
class ScenarioRunnerTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  private int runScenario(int members, int seconds, String fields) throws Exception {
    Path file = directory.resolve("scenario.json");
    Files.writeString(file, formatScenario(members, seconds, 300, fields));
    RunOptions options = RunOptions.withoutOverrides(file, directory.resolve("results"));
    return ScenarioRunner.runAndCheck(options, new PrintWriter(output));
  }

  private JsonNode readMetrics() {
    return JsonMapper.shared().readTree(directory.resolve("results/report.json")).get("metrics");
  }

  @AfterEach
  void assertNoProcessRemains() {
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @Test
  void groupSurvivesSwapAndLeaderKillAndTakesTheMemberBack() throws Exception {
    int exitCode =
        runScenario(
            3,
            8,
            """
            'payload': 'fix',
            'application': {'state_bytes': 100000, 'sender_thread_count': 2,
                            'send_from_callback_fraction': 0.2},
            'events': [
              {'at_s': 2, 'action': 'swap', 'id': 'order', 'module': 'total_order',
               'implementation': 'new_artifact', 'repeat': {'count': 1, 'serialize': true},
               'expect': {'outcome': 'complete'}},
              {'on': 'swap_first_activated', 'swap_id': 'order', 'action': 'kill',
               'target': 'leader'},
              {'at_s': 4, 'action': 'restart', 'target': 'all_removed'}],
            'expect': {'max_unexpected_evictions': 0,
                       'invariants': ['total_order', 'accepted_delivered', 'swap_atomicity',
                                      'crash_removal_within_5_s', 'rejoin_as_new_member']}""");
    assertThat(exitCode).as(output::toString).isZero();
    assertThat(readMetrics().get("swaps_completed").asInt()).isEqualTo(1);
    assertThat(output.toString()).containsPattern("total_order -> sequencer@\\p{XDigit}{12}");
  }

  @Test
  void groupRestartsFromDiskAfterAllMembersAreKilled() throws Exception {
    String fields =
        """
        'tls': false, 'application': {'state_bytes': 100000},
        'events': [{'at_s': 2, 'action': 'kill', 'target': 'all'},
                   {'at_s': 3, 'action': 'restart', 'target': 'all_removed'}],
        'expect': {'invariants': ['total_order', 'accepted_delivered']}""";
    assertThat(runScenario(3, 4, fields)).as(output::toString).isZero();
    assertThat(output.toString())
        .containsPattern("started from disk at index [1-9]")
        .contains("the group has drained");
    assertThat(directory.resolve("results/data")).doesNotExist();
  }

  @Test
  void subscribersAndACheckpointSurviveTheKillOfAnArchive() throws Exception {
    String fields =
        """
        'application': {'state_bytes': 100000, 'checkpoint_at_s': 1},
        'subscribers': {'count': 2, 'stop_at_s': 1, 'stop_duration_s': 3},
        'events': [{'at_s': 4, 'action': 'kill', 'target': 1},
                   {'at_s': 5, 'action': 'restart', 'target': 1}],
        'expect': {'invariants': ['total_order', 'no_gap_or_duplicate', 'accepted_delivered'],
                   'subscriber_p99_ms': 10000, 'min_resumed_checkpoint_count': 1}""";
    assertThat(runScenario(3, 10, fields)).as(output::toString).isZero();
    assertThat(output.toString()).contains("subscriber 0 continues");
  }

  @Test
  void swapWhoseTargetIsGoneIsAnErrorAndRunsOnNoOtherMember() {
    String fields =
        """
        'tls': false, 'archive_members': 0,
        'events': [{'at_s': 0, 'action': 'kill', 'target': 2},
                   {'at_s': 1, 'action': 'swap', 'module': 'total_order', 'target': 2}]""";
    assertThatThrownBy(() -> runScenario(3, 3, fields))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("events[1]: no eligible member matches the target 2");
    assertThat(output.toString()).doesNotContain("requests");
  }

  @Test
  void faultyModulesAreRefusedForTheirOwnReasons() throws Exception {
    String swap =
        """
        {'at_s': %d, 'action': 'swap', 'module': '%s', 'implementation': '%s', 'faulty_target': 1,
         'repeat': {'count': 1, 'serialize': true}, 'expect': {'outcome': 'abort'}}""";
    String events =
        String.join(
            ",",
            swap.formatted(1, "failure_detector", "initialization_failure"),
            swap.formatted(2, "reliable_multicast", "missing_artifact"),
            swap.formatted(3, "total_order", "no_progress"));
    assertThat(runScenario(3, 4, "'tls': false, 'archive_members': 0, 'events': [" + events + "]"))
        .as(output::toString)
        .isZero();
    assertThat(output.toString())
        .containsPattern("event_0 aborted: .*injected initialization failure on member-1")
        .containsPattern("event_1 aborted: cannot load faulty.* on member-1")
        .containsPattern("event_2 aborted: .*timed out");
  }

  @Test
  void slowModuleIsRefusedAndOneThatBecomesSlowIsRolledBack() throws Exception {
    String swap =
        """
        {'at_s': %d, 'action': 'swap', 'module': 'total_order', 'implementation': 'slow',
         'parameters': {'delay_ms': '150', 'onset_ms': '%d'},
         'repeat': {'count': 1, 'serialize': true}, 'expect': {'outcome': '%s'}}""";
    String events = swap.formatted(1, 0, "abort") + "," + swap.formatted(2, 2000, "rollback");
    assertThat(runScenario(3, 14, "'tls': false, 'archive_members': 0, 'events': [" + events + "]"))
        .as(output::toString)
        .isZero();
    assertThat(output.toString())
        .containsPattern("event_0 aborted: .* is too slow: its p99 is \\d+")
        .containsPattern("rolled back to .* in its probation, its p99 is \\d+");
  }

  @Test
  void twoMachinesEachActOnTheirOwnMembers() throws Exception {
    Path file = directory.resolve("scenario.json");
    String fields =
        """
        'tls': false,
        'events': [{'at_s': 1, 'action': 'swap', 'id': 'order', 'module': 'total_order', 'target': 1,
                    'repeat': {'count': 1, 'serialize': true}, 'expect': {'outcome': 'complete'}},
                   {'on': 'swap_first_activated', 'swap_id': 'order', 'action': 'kill',
                    'target': 'leader', 'mode': 'silent', 'expect': {'eviction': 'required'}}]""";
    Files.writeString(file, formatScenario(3, 3, 300, fields));
    Path merged = runOnTwoMachines(file);

    assertThat(JsonMapper.shared().readTree(merged.resolve("report.json")).get("machines"))
        .hasSize(2);
    assertThat(readMetrics().get("clock_error_bound_ms").asDouble()).isPositive();
    assertThat(JsonMapper.shared().readTree(merged.resolve("report.json")).get("faults"))
        .filteredOn(fault -> fault.toString().contains("kill"))
        .hasSize(1);
  }

  @Test
  void twoMachinesDrainAfterARestartFromDisk() throws Exception {
    String fields =
        """
        'tls': false,
        'events': [{'at_s': 1, 'action': 'kill', 'target': 'all'},
                   {'at_s': 2, 'action': 'restart'}]""";
    runOnTwoMachines(
        Files.writeString(directory.resolve("scenario.json"), formatScenario(3, 3, 300, fields)));

    assertThat(output.toString()).contains("generation 2").doesNotContain("did not drain");
  }

  /** Returns the merged output directory, which has passed the check. */
  private Path runOnTwoMachines(Path file) throws Exception {
    Instant startTime = Instant.now();
    Path merged = directory.resolve("results");
    try (var ports = new Loopback(4);
        var machines = Executors.newCachedThreadPool()) {
      int firstPort = Integer.parseInt(ports.getAddress(0).replaceAll(".*:", ""));
      List<String> hosts = List.of("127.0.0.1", "127.0.0.1");
      List<Callable<Integer>> runs = new ArrayList<>();
      for (int index = 0; index < hosts.size(); index++) {
        var cluster =
            new ClusterOptions(hosts, index, startTime, firstPort, "test", Optional.empty());
        var options =
            new RunOptions(
                file,
                directory.resolve("machine-" + index),
                OptionalLong.empty(),
                Optional.empty(),
                1,
                OptionalInt.empty(),
                Optional.of(cluster),
                Optional.empty(),
                Optional.empty(),
                Map.of());
        assertThat(ScenarioRunner.selectArchiveMembers(options, ScenarioReader.read(file)))
            .isEmpty();
        runs.add(() -> ScenarioRunner.runAndCheck(options, new PrintWriter(output)));
      }
      for (Future<Integer> run : machines.invokeAll(runs)) {
        assertThat(run.get()).isZero();
      }
    }
    copyFiles(directory.resolve("machine-0"), merged);
    copyFiles(directory.resolve("machine-1"), merged);

    assertThat(ScenarioChecker.check(merged, new PrintWriter(output)))
        .as(output::toString)
        .isZero();
    return merged;
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'modules': {'total_order': 'unknown'}  | no total_order module is named 'unknown'
          'events': [{'at_s': 1, 'action': 'swap', 'module': 'total_order',\
                      'implementation': 'swim'}] | no total_order module is named 'swim'
          """)
  void badInputIsRefusedBeforeAnythingIsWritten(String fields, String message) {
    assertThatThrownBy(() -> runScenario(3, 5, fields))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
    assertThat(directory.resolve("results")).doesNotExist();
  }

  @Test
  void earlierResultsAreNotOverwritten() throws IOException {
    Files.createDirectories(directory.resolve("results/histories"));
    assertThatThrownBy(() -> runScenario(3, 5, "'seed': 1")).hasMessageContaining("is not empty");
  }
}
