package org.baton.scenario.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.checker.FaultLog;
import org.baton.checker.TimeSpan;
import org.baton.checker.fixture.ScriptedGroup;
import org.baton.checker.history.FileHistorySink;
import org.baton.scenario.report.RunRecord.ResourceSample;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checks scripted runs, whose latencies are known, through the files of an output directory. */
abstract class ScriptedRunTestBase {
  @TempDir Path path;
  final StringWriter output = new StringWriter();
  final List<ResourceSample> samples = new ArrayList<>();
  final Map<String, Double> metrics = new HashMap<>(Map.of("compression_ratio", 2.5));
  List<RunRecord.Machine> machines =
      List.of(new RunRecord.Machine(0, List.of(0, 1, 2, 3), List.of()));
  String rate = "{'at_s': 0, 'messages_per_s': 200}";
  RunDirectory directory;
  ScriptedGroup group;
  JsonNode report;

  int getMemberCount() {
    return 4;
  }

  @BeforeEach
  void startRun() {
    directory = new RunDirectory(path);
    group = startGroup(directory);
  }

  /** Runs 12 s, of which the warm-up is so slow that it would miss every limit. */
  ScriptedGroup startGroup(RunDirectory files) {
    ScriptedGroup started =
        new ScriptedGroup(
            getMemberCount(),
            (index, incarnation) -> {
              try {
                return new FileHistorySink(files.getHistoryFile(index, incarnation));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    started.eventIndex = 0;
    started.runTraffic(5000, 900);
    started.runTraffic(7000, 2);
    return started;
  }

  int check(String events, String expect) throws IOException {
    FaultLog faultLog = group.finish();
    for (RunRecord.Machine machine : machines) {
      directory.writeRunRecord(
          machine.index(), new RunRecord(faultLog, 1, 1, 2, samples, metrics, null, machine));
    }
    Files.writeString(
        directory.getScenarioFile(),
        "{'name': '<b>', 'members': %d, 'duration_s': %d, 'rate': [%s], 'events': [%s], 'expect': {%s}}"
            .formatted(
                getMemberCount(),
                (faultLog.endNanos() - faultLog.startNanos()) / TimeSpan.SECOND,
                rate,
                events,
                expect)
            .replace('\'', '"'));
    int exitCode = ScenarioChecker.check(path, new PrintWriter(output));
    if (exitCode != ScenarioChecker.BAD_INPUT) {
      report = RunDirectory.JSON.readTree(path.resolve("report.json"));
    }
    return exitCode;
  }

  void assertLimit(String name, boolean passed, double expected) {
    JsonNode limit = report.get("limits").get(name);
    assertThat(limit.get("passed").asBoolean()).as("%s", limit).isEqualTo(passed);
    assertThat(limit.get("measured").asDouble())
        .as("%s", limit)
        .isCloseTo(expected, within(0.01 * expected + 0.001));
  }

  void assertMissed(String name, String expectedDetail) {
    JsonNode limit = report.get("limits").get(name);
    assertThat(limit.get("passed").asBoolean()).as("%s", limit).isFalse();
    assertThat(limit.get("detail").asString()).contains(expectedDetail);
  }
}
