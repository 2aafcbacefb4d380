package org.baton.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of the {@code blackbox} script. Exit code 1 reports a violation. */
@Command(
    name = "blackbox",
    subcommands = Client.class,
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }

  @Command(name = "check", description = "Checks the records under a directory.")
  int checkDirectory(@Parameters(paramLabel = "DIRECTORY") Path directory) throws IOException {
    return printVerdict(History.readDirectory(directory));
  }

  @Command(name = "run", description = "Runs and checks one schedule on this machine.")
  int runSchedule(
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(names = "--rate", defaultValue = "1000", description = "Messages per second.")
          int rate,
      @Option(names = "--faults", defaultValue = "24", description = "How many.") int faultCount,
      @Option(names = "--only", description = "Repeats this fault: ${COMPLETION-CANDIDATES}.")
          Fault onlyFault,
      @Option(names = "--jar", description = "As for client.") Path moduleJar,
      @Option(names = "--memory-only") boolean memoryOnly,
      @Parameters(paramLabel = "DIRECTORY", description = "A new directory.") Path directory)
      throws IOException {
    Driver.Settings settings =
        Driver.drawSettings(seed, rate, !memoryOnly, faultCount, onlyFault, moduleJar);
    System.out.println(settings);
    return printVerdict(
        Driver.runSchedule(settings, Files.createDirectory(directory.toAbsolutePath())));
  }

  private static int printVerdict(List<History> histories) {
    Violations violations = Checker.checkRecords(histories);
    System.out.println(Checker.countEvents(histories));
    System.out.println(violations);
    return violations.getFailedChecks().isEmpty() ? 0 : 1;
  }
}
