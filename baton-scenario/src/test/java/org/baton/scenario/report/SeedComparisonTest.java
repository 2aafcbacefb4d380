package org.baton.scenario.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.baton.api.SwapRecord.State;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedComparisonTest extends ScriptedRunTestBase {
  /** Copies the report of one scripted pair, with other seeds and p99 values. */
  private int compareCopies(String swapValues, String controlValues) throws IOException {
    group.runSwap("swap", State.COMPLETED, 2500, 9);
    var control = startGroup(directory.getControlDirectory());
    control.runTraffic(2500, 3);
    directory
        .getControlDirectory()
        .writeRunRecord(
            0, new RunRecord(control.finish(), 1, 1, 0, List.of(), Map.of(), null, null));
    check("", "'swap_added_p99_ms': 5");
    String[] withSwap = swapValues.split(" ", -1);
    String[] withoutSwap = controlValues.split(" ", -1);
    List<Path> copies = new ArrayList<>();
    for (int seed = 0; seed < withSwap.length; seed++) {
      report.withObject("/metrics").put("seed", seed);
      report.withObject("/swaps/0/window").put("p99_ms", Double.parseDouble(withSwap[seed]));
      report
          .withObject("/swaps/0/control_window")
          .put("p99_ms", Double.parseDouble(withoutSwap[seed]));
      Path copy = Files.createDirectory(path.resolve("seed-" + seed));
      Files.copy(directory.getScenarioFile(), new RunDirectory(copy).getScenarioFile());
      Files.writeString(copy.resolve("report.json"), report.toString());
      copies.add(copy);
    }
    return SeedComparison.compareRuns(copies, new PrintWriter(output));
  }

  @ParameterizedTest
  @CsvSource({
    "12 17 19, 10 14 11, 0, 'seed 2: 19.00 ms against 11.00 ms'",
    "12 17 21, 10 14 11, 3, 'median 3.00, highest 10.00'",
    "16 20 11, 10 14 11, 3, 'median 6.00, highest 6.00'",
    "10 10, 10 10, 2, 'expected at least 3 runs'"
  })
  void medianMeetsTheLimitAndNoPairExceedsItByMoreThanTheSpread(
      String swapValues, String controlValues, int exitCode, String expectedOutput)
      throws IOException {
    assertThat(compareCopies(swapValues, controlValues)).as("%s", output).isEqualTo(exitCode);
    assertThat(output.toString()).contains(expectedOutput);
    assertThat(report.at("/swaps/0/window").propertyNames())
        .containsExactlyInAnyOrderElementsOf(SeedComparison.WINDOW_FIELDS.values());
  }
}
