package org.baton.scenario.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The fixture is the output directory of a run of version 0.1.0, with that version's report. */
class ReleaseRunTest {
  private static final Path FIXTURE = Path.of("src/test/resources/run-0.1.0");

  @Test
  void runOfTheReleaseGivesTheSameReport(@TempDir Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(FIXTURE)) {
      for (Path file : files.skip(1).filter(file -> !file.endsWith("report.json")).toList()) {
        Files.copy(file, directory.resolve(FIXTURE.relativize(file)));
      }
    }
    var output = new StringWriter();
    assertThat(ScenarioChecker.check(directory, new PrintWriter(output))).as("%s", output).isZero();

    JsonNode expected = RunDirectory.JSON.readTree(FIXTURE.resolve("report.json"));
    JsonNode actual = RunDirectory.JSON.readTree(directory.resolve("report.json"));
    // The release did not report this field.
    actual.get("swaps").forEach(swap -> ((ObjectNode) swap).remove("first_outcome_s"));
    for (String pointer :
        List.of("/limits", "/metrics", "/swaps", "/faults", "/invariants/total_order")) {
      assertThat(actual.requiredAt(pointer)).isEqualTo(expected.requiredAt(pointer));
    }
  }
}
