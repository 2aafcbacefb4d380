package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class BatonCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();
  private final CommandLine commandLine = BatonCommand.createCommandLine();

  @Test
  void printsHelp() {
    assertThat(executeCommand("--help")).isZero();
    assertThat(output.toString()).contains("Usage: baton", "Exit codes:");
  }

  @Test
  void reportsUnknownSubcommandInOneLine() {
    assertThat(executeCommand("absent")).isEqualTo(2);
    assertThat(errors.toString()).hasLineCount(1).contains("'absent'", "baton --help");
  }

  @Test
  void reportsInvalidArgumentInOneLine() {
    assertThat(executeFailingCommand(new IllegalArgumentException("rate -1\n  is negative")))
        .isEqualTo(2);
    assertThat(errors.toString()).isEqualToIgnoringNewLines("baton fail: rate -1 is negative");
  }

  @Test
  void reportsInvalidScenarioInOneLine(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("scenario.json"), "{\n\"member\": 3}");

    assertThat(
            executeCommand(
                "scenario",
                "run",
                file.toString(),
                "--output-directory=" + directory.resolve("output")))
        .isEqualTo(2);
    assertThat(errors.toString()).hasLineCount(1).contains("line 2: member: unknown field");
  }

  @Test
  void printsVersion() {
    assertThat(executeCommand("--version")).isZero();
    assertThat(output.toString()).containsPattern("^Baton \\d+\\.\\d+\\.\\d+");
  }

  @Test
  void namesMissingFile() {
    assertThat(executeFailingCommand(new UncheckedIOException(new NoSuchFileException("a.json"))))
        .isEqualTo(2);
    assertThat(errors.toString()).isEqualToIgnoringNewLines("baton fail: a.json does not exist");
  }

  @Test
  void printsStackTraceOfUnexpectedException() {
    assertThat(executeFailingCommand(new IllegalStateException("defect"))).isEqualTo(1);
    assertThat(errors.toString()).contains("IllegalStateException: defect", "\tat ");
  }

  private int executeFailingCommand(Exception error) {
    Callable<Integer> command =
        () -> {
          throw error;
        };
    commandLine.addSubcommand("fail", CommandSpec.wrapWithoutInspection(command));
    return executeCommand("fail");
  }

  private int executeCommand(String... arguments) {
    return commandLine
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }
}
