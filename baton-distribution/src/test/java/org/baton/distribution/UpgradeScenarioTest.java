package org.baton.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.baton.core.platform.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs two builds in one group, on real processes, and checks every invariant. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpgradeScenarioTest {
  private static final int MISSING_COMMIT_EXIT_CODE = 3;

  /** Host 0 has both releases when all members are killed, and they restart on another mix. */
  private static final String RESTART_SCENARIO =
      """
      {"members": 6, "members_per_host": 2, "duration_s": 13,
       "rate": [{"at_s": 0, "messages_per_s": 500}],
       "events": [
         {"at_s": 1, "action": "upgrade", "target": [1, 2, 3]},
         {"at_s": 2, "action": "swap", "module": "total_order", "expect": {"outcome": "complete"}},
         {"at_s": 5, "action": "kill", "target": "all"},
         {"at_s": 6, "action": "restart", "target": [0, 1, 4], "build": "new"},
         {"at_s": 6, "action": "restart", "target": [2, 3, 5], "build": "old"},
         {"at_s": 8, "action": "upgrade"},
         {"at_s": 9, "action": "finalize"},
         {"at_s": 10, "action": "swap", "module": "total_order", "expect": {"outcome": "complete"}}],
       "expect": {"invariants": ["total_order", "accepted_delivered"]}}
      """;

  /** The leader crashes while the releases are mixed, and one host goes back. */
  private static final String ROLLING_SCENARIO =
      """
      {"members": 6, "members_per_host": 2, "duration_s": 9,
       "rate": [{"at_s": 0, "messages_per_s": 2000}],
       "events": [
         {"at_s": 1, "action": "upgrade", "target": [2, 4], "scope": "host"},
         {"at_s": 2, "action": "swap", "module": "total_order", "expect": {"outcome": "complete"}},
         {"at_s": 4, "action": "kill", "target": "leader"},
         {"at_s": 5, "action": "restart"},
         {"at_s": 6, "action": "upgrade", "target": 2, "scope": "host", "build": "old"},
         {"at_s": 7, "action": "upgrade"},
         {"at_s": 8, "action": "finalize"}],
       "expect": {"invariants": ["total_order", "accepted_delivered"], "max_unexpected_evictions": 0}}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("streamEarlierLevels")
  void previousReleaseIsUpgradedWhileItRuns(int level) throws Exception {
    Path oldBuild = buildLevel(level);

    assertThat(
            runScenario(
                ROLLING_SCENARIO, oldBuild, Installation.extractTo(directory.resolve("new"))))
        .contains("the group is at feature level " + Release.CURRENT.maxLevel());
  }

  @ParameterizedTest
  @MethodSource("streamEarlierLevels")
  void mixWithThePreviousReleaseRestartsFromDisk(int level) throws Exception {
    Path oldBuild = buildLevel(level);

    assertThat(
            runScenario(
                RESTART_SCENARIO, oldBuild, Installation.extractTo(directory.resolve("new"))))
        .contains(
            "started from disk", "the group is at feature level " + Release.CURRENT.maxLevel());
  }

  @Test
  void mixWithAPatchedNextReleaseRestartsFromDisk() throws Exception {
    Path oldBuild = Installation.extractTo(directory.resolve("old")).resolve("");

    assertThat(
            runScenario(
                RESTART_SCENARIO, oldBuild, NextRelease.extractTo(directory.resolve("new"))))
        .contains("started from disk", "the group is at feature level " + NextRelease.LEVEL);
  }

  static IntStream streamEarlierLevels() {
    return IntStream.range(Release.CURRENT.minLevel(), Release.CURRENT.maxLevel());
  }

  /** Skips the test in a checkout without the history. */
  private static Path buildLevel(int level) throws Exception {
    Path home = Path.of(System.getProperty("baton.home"));
    var builder = new ProcessBuilder(home.resolve("bin/build-level").toString(), "" + level);
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assumeFalse(process.waitFor() == MISSING_COMMIT_EXIT_CODE, output);
    assertThat(process.exitValue()).as(output).isZero();
    return home.resolve("target/level-" + level);
  }

  private String runScenario(String scenario, Path oldBuild, Installation newBuild)
      throws Exception {
    String output =
        newBuild.runCommand(
            "scenario",
            "run",
            Files.writeString(directory.resolve("upgrade.json"), scenario).toString(),
            "--old-build=" + oldBuild,
            "--output-directory=" + directory.resolve("output"));
    assertThat(output).doesNotContain("(failed)", "exited by itself");
    return output;
  }
}
