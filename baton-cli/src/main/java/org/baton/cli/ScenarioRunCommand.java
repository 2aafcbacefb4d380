package org.baton.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.baton.scenario.run.RunOptions;
import org.baton.scenario.run.ScenarioRunner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a scenario file on this machine, and checks the recorded history. */
@Command(
    name = "run",
    description = "Run a scenario file on this machine, and check the recorded history.",
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:All invariants and limits hold.",
      "1:An invariant failed.",
      "2:Bad input, or the run could not be carried out.",
      "3:Only limits were missed."
    },
    exitCodeOnExecutionException = 2)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ScenarioRunCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "The scenario file.")
  private Path scenarioFile;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory for the histories, logs and reports.")
  private Path outputDirectory;

  @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--payload-file",
      paramLabel = "F",
      description = "Sends the lines of this file instead of generated payloads.")
  private @Nullable Path payloadFile;

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      defaultValue = "1",
      description = "Multiplies every rate.")
  private double rateFactor;

  @Option(
      names = "--archive-members",
      paramLabel = "N",
      description = "Replaces the file's archive_members. This version supports only 0.")
  private @Nullable Integer archiveMembers;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var options =
        new RunOptions(
            scenarioFile,
            outputDirectory,
            seed == null ? OptionalLong.empty() : OptionalLong.of(seed),
            Optional.ofNullable(payloadFile),
            rateFactor,
            archiveMembers == null ? OptionalInt.empty() : OptionalInt.of(archiveMembers));
    return ScenarioRunner.runAndCheck(options, command.commandLine().getOut());
  }
}
