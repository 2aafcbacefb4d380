package org.baton.scenario.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.baton.scenario.deployment.Deployment;
import org.baton.scenario.deployment.SeveralMachines;
import org.baton.scenario.deployment.SingleMachine;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.ScenarioReader;
import org.baton.scenario.report.RunDirectory;
import org.baton.scenario.report.ScenarioChecker;
import org.baton.scenario.swap.SwapPlanner;
import org.baton.scenario.workload.Workload;

/** Runs a scenario file, or this machine's part of it, on member processes. */
public final class ScenarioRunner {
  private static final int INVARIANT_FAILED = 1;

  /** The archives of one machine share a disk. */
  private static final int SINGLE_MACHINE_ARCHIVE_MEMBERS = 3;

  private ScenarioRunner() {}

  /**
   * Records the run, and its control run if a limit needs one, and checks them.
   *
   * @param output receives the live display and the verdict
   * @return the exit code of {@link ScenarioChecker#check}; 0 for one of several machines, whose
   *     output can be checked only together
   * @throws IllegalArgumentException for bad input
   * @throws IOException if the run could not be carried out
   */
  public static int runAndCheck(RunOptions options, PrintWriter output)
      throws IOException, InterruptedException {
    Scenario file = ScenarioReader.read(options.scenarioFile());
    Scenario scenario =
        file.withOverrides(
            options.seed().orElse(file.seed()),
            options.rateFactor(),
            selectArchiveMembers(options, file));
    var workload = new Workload(scenario, options.payloadFile().map(Path::toAbsolutePath));
    workload.validate();
    var directory = new RunDirectory(options.outputDirectory().toAbsolutePath());
    requireEmptyDirectory(directory.path());

    // Refuses unknown module names before anything starts.
    var _ = new SwapPlanner(scenario, List.of());

    try (Deployment deployment =
        options.cluster().isPresent()
            ? new SeveralMachines(scenario, options.cluster().get())
            : new SingleMachine(scenario)) {
      List<String> jvmOptions =
          AotCache.prepareOptions(
              scenario, scenario.members() / deployment.getMachineCount(), output);
      var run = new GroupRun(options, workload, deployment, _ -> jvmOptions, output);
      List<Event> firedEvents = run.execute(directory, scenario.events(), scenario.subscribers());
      if (scenario.limits().needsControlRun()) {
        output.println("\nControl run: the same seed, without swaps or subscribers.");
        run.execute(
            directory.getControlDirectory(),
            firedEvents.stream().filter(event -> !(event.action() instanceof Action.Swap)).toList(),
            Scenario.Subscribers.NONE);
      }
    }
    output.println();
    if (options.cluster().isPresent()) {
      directory.compactHistories();
      if (scenario.limits().needsControlRun()) {
        directory.getControlDirectory().compactHistories();
      }
      output.println(
          "Copy every machine's output into one directory, and run 'scenario check' on it.");
      return 0;
    }
    int exitCode = ScenarioChecker.check(directory.path(), output);
    if (exitCode != INVARIANT_FAILED) {
      // Archives take gigabytes, and matter only as evidence of a violation.
      Cleanup.deleteRecursively(MemberLauncher.getDataDirectory(directory));
      Cleanup.deleteRecursively(MemberLauncher.getDataDirectory(directory.getControlDirectory()));
    }
    return exitCode;
  }

  /** Returns empty for the product's default. */
  static OptionalInt selectArchiveMembers(RunOptions options, Scenario file) {
    OptionalInt count =
        options.archiveMembers().isPresent() ? options.archiveMembers() : file.archiveMembers();
    return count.isEmpty() && options.cluster().isEmpty() && file.zoneCount() == 0
        ? OptionalInt.of(SINGLE_MACHINE_ARCHIVE_MEMBERS)
        : count;
  }

  private static void requireEmptyDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      if (!Files.isDirectory(directory)) {
        throw new IllegalArgumentException(directory + " is not a directory");
      }
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.findAny().isPresent()) {
          throw new IllegalArgumentException("the output directory " + directory + " is not empty");
        }
      }
    }
  }
}
