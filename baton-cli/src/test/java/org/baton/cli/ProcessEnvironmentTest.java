package org.baton.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.cli.CommandProcess.createFounder;
import static org.baton.cli.CommandProcess.runToExit;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** A member process with an unsuitable locale, temporary directory or standard error. */
@Timeout(120)
class ProcessEnvironmentTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LC_ALL=C exec "$@" --name "$(printf 'caf\\303\\251')"      | argument 9
          LC_ALL=C.UTF-8 exec "$@" --name "$(printf 'caf\\351')"     | argument 9
          LC_ALL=C BATON_GROUP="$(printf 'caf\\303\\251')" exec "$@" | BATON_GROUP
          """)
  void refusesTextThatTheLocaleCannotDecode(String script, String expectedSource) throws Exception {
    ProcessBuilder command = wrapInShell(script, createFounder(directory, "--check"));

    assertThat(runToExit(command).assertExitCode(2).errors())
        .hasLineCount(1)
        .contains(expectedSource, "LC_ALL");
  }

  @Test
  void failsBeforeTheJoinIfANativeLibraryCannotLoad() throws Exception {
    // Netty creates a temporary directory that is merely missing.
    Path absentDirectory = Files.createFile(directory.resolve("file")).resolve("absent");

    CommandResult result = runToExit(createFounder(absentDirectory)).assertExitCode(2);

    assertThat(result.output()).isEmpty();
    assertThat(result.errors()).contains("zstd", "java.io.tmpdir", absentDirectory.toString());
  }

  @Test
  void killedMemberLeavesNoNativeLibrary() throws Exception {
    Process founder = createFounder(directory, "--json").start();
    try {
      var firstLine = new FutureTask<>(founder.inputReader()::readLine);
      Thread.ofPlatform().start(firstLine);
      assertThat(firstLine.get(60, SECONDS)).contains("address");
    } finally {
      founder.destroyForcibly().waitFor();
    }

    assertThat(directory).isDirectoryNotContaining("glob:**.so*");
  }

  @Test
  void swapsSendsAndStopsWhileItsLogPipeIsFull() throws Exception {
    Process founder =
        wrapInShell(
                "head -c 2000000 /dev/zero >&2 & exec \"$@\"", createFounder(directory, "--json"))
            .start();
    try {
      var firstLine = new FutureTask<>(founder.inputReader()::readLine);
      Thread.ofPlatform().start(firstLine);
      String address =
          JsonMapper.shared().readTree(firstLine.get(30, SECONDS)).get("address").asString();
      for (String command : List.of("swap swim", "send text")) {
        String line = command + " --group=orders --disable-security --address=" + address;
        CommandResult.execute(List.of(line.split(" "))).assertExitCode(0);
      }

      // Process.destroy would also close the pipe.
      founder.toHandle().destroy();
      assertThat(founder.waitFor()).isZero();
    } finally {
      founder.destroyForcibly();
    }
  }

  private static ProcessBuilder wrapInShell(String script, ProcessBuilder builder) {
    builder.command().addAll(0, List.of("bash", "-c", script, "bash"));
    return builder;
  }
}
