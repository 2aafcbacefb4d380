package org.baton.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.baton.cli.operator.MonitorOptions;
import org.baton.scenario.deployment.ClusterOptions;
import org.baton.scenario.format.Action;
import org.baton.scenario.run.RunOptions;
import org.baton.scenario.run.ScenarioRunner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a scenario file, and checks the recorded history. */
@Command(
    name = "run",
    description = "Run a scenario file, and check the recorded history.",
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
      description = "Replaces the file's archive_members. 0 keeps messages in memory only.")
  private @Nullable Integer archiveMembers;

  @Option(
      names = "--old-build",
      paramLabel = "DIR",
      description =
          "The installation or built checkout that members start with. Default: this one.")
  private @Nullable Path oldBuild;

  @Option(
      names = "--new-build",
      paramLabel = "DIR",
      description = "The one to which an upgrade event takes them. Default: this one.")
  private @Nullable Path newBuild;

  @Mixin private MonitorOptions monitorOptions;

  @ArgGroup(exclusive = false, heading = "%nOn several machines, run this on each:%n")
  private @Nullable ClusterArguments cluster;

  private static final class ClusterArguments {
    @Option(
        names = "--hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "Every machine's name or address, in the same order on all.")
    List<String> hosts;

    @Option(
        names = "--host-index",
        required = true,
        paramLabel = "N",
        description = "This machine's index in --hosts, from 0.")
    int hostIndex;

    @Option(
        names = "--start-time",
        required = true,
        paramLabel = "SECONDS",
        description = "The earliest Unix time at which the load starts; equal on all machines.")
    long startSeconds;

    @Option(
        names = "--credentials",
        paramLabel = "DIR",
        description = "The output of 'baton credentials create', the same on all machines.")
    @Nullable Path credentials;

    @Option(
        names = "--group",
        paramLabel = "NAME",
        description = "The group that the credentials are for. Default: scenario.")
    String group = "scenario";

    @Option(
        names = "--first-port",
        paramLabel = "PORT",
        description =
            "The UDP port of the clock. Members use the TCP ports after it. Default: 7800.")
    int firstPort = 7800;

    ClusterOptions toOptions() {
      return new ClusterOptions(
          hosts,
          hostIndex,
          Instant.ofEpochSecond(startSeconds),
          firstPort,
          group,
          Optional.ofNullable(credentials));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<Action.Build, Path> builds = new EnumMap<>(Action.Build.class);
    Optional.ofNullable(oldBuild).ifPresent(path -> builds.put(Action.Build.OLD, path));
    Optional.ofNullable(newBuild).ifPresent(path -> builds.put(Action.Build.NEW, path));
    var options =
        new RunOptions(
            scenarioFile,
            outputDirectory,
            seed == null ? OptionalLong.empty() : OptionalLong.of(seed),
            Optional.ofNullable(payloadFile),
            rateFactor,
            archiveMembers == null ? OptionalInt.empty() : OptionalInt.of(archiveMembers),
            Optional.ofNullable(cluster).map(ClusterArguments::toOptions),
            Optional.empty(),
            monitorOptions.findConfig(),
            builds);
    return ScenarioRunner.runAndCheck(options, command.commandLine().getOut());
  }
}
