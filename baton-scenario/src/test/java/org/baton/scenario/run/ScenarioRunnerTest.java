package org.baton.scenario.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.scenario.TestScenarios.formatScenario;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
    assertThat(runScenario(3, 4, "'tls': false, 'events': [" + events + "]"))
        .as(output::toString)
        .isZero();
    assertThat(output.toString())
        .containsPattern("event_0 aborted: .*injected initialization failure on member-1")
        .containsPattern("event_1 aborted: cannot load faulty.* on member-1")
        .containsPattern("event_2 aborted: .*timed out");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'archive_members': 3                   | this version has no archive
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
