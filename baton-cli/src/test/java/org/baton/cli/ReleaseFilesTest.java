package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.cli.ReleaseFixtures.copyFixture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Gives the commands the files of earlier releases that are not in a data directory. */
@Timeout(180)
class ReleaseFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0/run", "0.3.0/run", "0.4.0/run"})
  void scenarioCheckReadsTheRunRecordAndTheHistories(String name) throws IOException {
    Path run = copyFixture(name, directory);

    CommandResult.execute(List.of("scenario", "check", run.toString())).assertExitCode(0);

    JsonNode expected = JsonMapper.shared().readTree(run.resolve("expected-report.json"));
    JsonNode actual = JsonMapper.shared().readTree(run.resolve("report.json"));
    for (String pointer :
        List.of(
            "/invariants/payload_integrity/checked_count",
            "/metrics/messages_sent",
            "/metrics/mean_payload_bytes",
            "/swaps/0/outcome",
            "/swaps/0/window/p99_ms",
            "/faults/0/at_s")) {
      assertThat(actual.at(pointer)).as(pointer).isEqualTo(expected.requiredAt(pointer));
    }
  }

  /** Each coordinator of that module outputs its own order of arrival. */
  @Test
  @Tag("search")
  @Timeout(value = 1, unit = TimeUnit.HOURS)
  void moduleVerifyPassesAJarOfSpi2() throws IOException {
    String jar = copyFixture("0.2.0/arrival-order.jar", directory).toString();

    CommandResult.execute(List.of("module", "verify", jar, "--seeds=2", "--allow-disagreement"))
        .assertExitCode(0);
  }

  @Test
  void moduleVerifyNamesTheRemovedTypesOfSpi1() throws IOException {
    String jar = copyFixture("0.1.0/chain-order.jar", directory).toString();

    assertThat(CommandResult.execute(List.of("module", "verify", jar)).assertExitCode(2).errors())
        .contains("uses TotalOrder or VoteLog of SPI 1", "port the module to Agreement");
  }

  @Test
  void clusterDownStopsAProcessOfTheClusterRecord() throws IOException {
    Path file = copyFixture("0.1.0/cluster.json", directory);
    JsonNode member = JsonMapper.shared().readTree(file).requiredAt("/members/1");
    String token = "-Dbaton.process.token=" + member.get("token").asString();
    Process process = new ProcessBuilder("sh", "-c", "read line", "sh", token, "member").start();
    try {
      String recordedPid = "\"pid\":" + member.get("pid");
      Files.writeString(
          file, Files.readString(file).replace(recordedPid, "\"pid\":" + process.pid()));

      var command = List.of("cluster", "down", "--cluster-directory=" + directory);
      assertThat(CommandResult.execute(command).assertExitCode(0).output()).contains("stopped m2");
      assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      process.destroyForcibly();
    }
  }
}
