package org.baton.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.baton.scenario.report.ScenarioChecker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Check the histories of a finished run, and write its reports.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:All invariants and limits hold.",
      "1:An invariant is violated.",
      "2:Bad input.",
      "3:Only limits are missed."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ScenarioCheckCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(paramLabel = "DIR", description = "The output directory, merged from all machines.")
  Path directory;

  @Override
  public Integer call() {
    return ScenarioChecker.check(directory, command.commandLine().getOut());
  }
}
