package org.baton.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs two builds in one group, on real processes, and checks every invariant. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpgradeScenarioTest {
  /** Host 0 has both releases when all members are killed, and they restart on another mix. */
  private static final String SCENARIO =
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

  @Test
  void mixedGroupSwapsRestartsAndIsFinalized(@TempDir Path directory) throws Exception {
    Installation oldBuild = Installation.extractTo(directory.resolve("old"));
    Installation newBuild = NextRelease.extractTo(directory.resolve("new"));

    String output =
        newBuild.runCommand(
            "scenario",
            "run",
            Files.writeString(directory.resolve("upgrade.json"), SCENARIO).toString(),
            "--old-build=" + oldBuild.resolve(""),
            "--output-directory=" + directory.resolve("output"));

    assertThat(output)
        .contains("started from disk", "the group is at feature level " + NextRelease.LEVEL)
        .doesNotContain("(failed)");
  }
}
