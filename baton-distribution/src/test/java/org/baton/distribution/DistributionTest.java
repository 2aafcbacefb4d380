package org.baton.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;
import static org.baton.distribution.Installation.runProcess;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DistributionTest {
  private static final String MODULE_BUILD_SCRIPT =
      """
      "$JAVA_HOME/bin/javac" -cp "$BATON/lib/*" -d classes src/main/java/org/baton/consensus/*.java
      echo 'Baton-SPI-Version: 2' > manifest.txt
      "$JAVA_HOME/bin/jar" -cfm atomic-broadcast.jar manifest.txt -C classes . -C src/main/resources .
      """;

  private Installation installation;

  @BeforeEach
  void extractArchive(@TempDir Path directory) throws Exception {
    installation = Installation.extractTo(directory.resolve("path with spaces"));
  }

  @Test
  void swapsInTheExampleModuleAndTrainsTheCache() throws Exception {
    Path example = installation.resolve("examples/atomic-broadcast");
    assertThat(installation.resolve("docs/writing-a-module.md"))
        .content()
        .contains(MODULE_BUILD_SCRIPT);
    ProcessBuilder build = installation.createCommand().command("sh", "-ec", MODULE_BUILD_SCRIPT);
    build.environment().put("BATON", installation.resolve("").toString());
    runProcess(0, build.directory(example.toFile()));

    try {
      installation.runCommand("cluster", "up", "--members=1", "--rate=100");
      String memberJar = installation.resolve("lib/baton-core-").toString();
      assertThat(ProcessHandle.allProcesses().flatMap(it -> it.info().commandLine().stream()))
          .filteredOn(it -> it.contains("baton.process.token") && it.contains(memberJar))
          .singleElement(STRING)
          .doesNotContain("baton-simulator", "baton-scenario", "baton-checker", "bcprov");
      assertThat(
              installation.runCommand(
                  "swap",
                  "--jar=" + example.resolve("atomic-broadcast.jar"),
                  "--module=atomic-broadcast",
                  "--module=raft-consensus"))
          .contains("completed", "atomic-broadcast@", "+raft-consensus@");

      await()
          .atMost(Duration.ofMinutes(10))
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(installation.directory().resolve("cache"))
                      .isDirectoryRecursivelyContaining("glob:**/baton.aot"));
      ProcessBuilder status = installation.createCommand("status");
      // In this mode the JVM exits if it cannot use the cache.
      status.environment().put("BATON_JAVA_OPTIONS", "-XX:AOTMode=on -XX:+PrintCommandLineFlags");
      assertThat(runProcess(0, status))
          .contains("baton.aot", "atomic-broadcast@", "+raft-consensus@");
    } finally {
      installation.runCommand("cluster", "down");
    }
  }

  @Test
  void readsAndPrintsUtf8InTheCLocale() throws Exception {
    String name = "Z\u00fcrich";
    Files.writeString(
        installation.directory().resolve("member.toml"),
        """
        group = "orders"
        bind = "127.0.0.1:7800"
        name = "%1$s"
        data-directory = "%1$s"
        seeds = ["127.0.0.1:1"]
        disable-security = true
        """
            .formatted(name));
    ProcessBuilder command =
        installation.createCommand("member", "--config=member.toml", "--check");
    command.environment().put("LC_ALL", "C");

    assertThat(runProcess(0, command)).contains(name).doesNotContain("Z?rich");
  }

  @Test
  void namesTheMissingJdk() throws Exception {
    Path script = installation.resolve("bin/toolchain.sh");
    Files.writeString(
        script, Files.readString(script).replace("JAVA_VERSION=25", "JAVA_VERSION=999"));

    assertThat(runProcess(2, installation.createCommand("status")))
        .startsWith("baton: JDK 999 was not found")
        .hasLineCount(1);
  }
}
