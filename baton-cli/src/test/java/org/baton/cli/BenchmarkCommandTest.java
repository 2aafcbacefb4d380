package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.latency.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class BenchmarkCommandTest {
  @TempDir Path directory;

  private CommandResult runBenchmark(String options) {
    List<String> arguments = new ArrayList<>(List.of(("benchmark " + options).split(" ")));
    arguments.add("--output-directory=" + directory);
    return CommandResult.execute(arguments);
  }

  @Test
  void heldRateIsCheckedAndReported() {
    CommandResult result =
        runBenchmark(
            "--members 2 --rate 500 --no-tls --archive-members 0 --warm-up 1 --duration 2");

    // The latency, and with it the choice between these two codes, depends on the machine.
    assertThat(result.exitCode()).as("%s", result).isIn(0, 3);
    JsonNode report = JsonMapper.shared().readTree(directory.resolve("report.json"));
    long sentCount = report.at("/metrics/messages_sent").asLong();
    assertThat(sentCount).isPositive();
    assertThat(report.at("/invariants/total_order/checked_count").asLong())
        .isEqualTo(2 * sentCount);
    assertThat(report.at("/metrics/offered_messages_per_s").asInt()).isEqualTo(500);
    assertThat(report.at("/limits/p99_latency_ms/measured").asDouble()).isPositive();
    double sumMs =
        Stage.PATH.stream()
            .mapToDouble(it -> report.at("/budget/stages/" + it.getLabel() + "/mean_ms").asDouble())
            .sum();
    assertThat(report.at("/budget/stages/total/mean_ms").asDouble())
        .isPositive()
        .isCloseTo(sumMs, withinPercentage(0.01));
    assertThat(report.at("/budget/machines/0/threads/protocol/cores").asDouble()).isPositive();
    assertThat(result.output().lines().toList().getLast()).startsWith("member_count 2;");
  }

  @ParameterizedTest
  @CsvSource({
    "--members 0, --members 0 must be at least 1",
    "--members 2 --rate NaN, --rate NaN must be at least 1",
    "--members 2 --members-per-host 0, members_per_host",
    "--members 2 --module total_order=zab, no total_order module is named"
  })
  void badOptionIsNamed(String options, String expectedError) {
    assertThat(runBenchmark(options).assertExitCode(2).errors()).contains(expectedError);
    assertThat(directory).isEmptyDirectory();
  }
}
