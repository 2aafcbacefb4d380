package org.baton.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.baton.scenario.report.SeedComparison;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "compare",
    description =
        "Evaluate the swap_added limits over checked runs of one file with different seeds. The exit codes are those of check.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ScenarioCompareCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(paramLabel = "DIR", arity = "1..*", description = "Three or more output directories.")
  List<Path> directories;

  @Override
  public Integer call() {
    return SeedComparison.compareRuns(directories, command.commandLine().getOut());
  }
}
