package org.baton.blackbox;

import static java.util.Objects.requireNonNullElse;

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
    List<History> histories = History.readDirectory(directory);
    RemovalTimes.describeRemovals(histories).forEach(System.out::println);
    return printVerdict(histories);
  }

  @Command(name = "run", description = "Runs and checks one schedule on this machine.")
  int runSchedule(
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(names = "--rate", defaultValue = "1000", description = "Messages per second.")
          int rate,
      @Option(names = "--clients", description = "How many. Default: by the seed.")
          Integer clientCount,
      @Option(names = "--hosts", description = "How many. Default: by the seed.") Integer hostCount,
      @Option(names = "--faults", description = "How many. Default: one of each kind.")
          Integer faultCount,
      @Option(names = "--only", split = ",", description = "The kinds: ${COMPLETION-CANDIDATES}.")
          List<Fault> onlyFaults,
      @Option(names = "--client-option", description = "Such as --client-option=--state-mib=64.")
          List<String> clientOptions,
      @Option(names = "--jar", description = "As for client.") Path moduleJar,
      @Option(names = "--memory-only") boolean memoryOnly,
      @Parameters(paramLabel = "DIRECTORY", description = "A new directory.") Path directory)
      throws IOException {
    List<Fault> kinds = requireNonNullElse(onlyFaults, List.of(Fault.values()));
    Hosts hosts = Hosts.selectHosts(seed, clientCount, hostCount);
    Driver.Settings settings =
        new Driver.Settings(
            seed,
            hosts,
            rate,
            !memoryOnly,
            Driver.drawFaults(seed, kinds, requireNonNullElse(faultCount, kinds.size())),
            moduleJar,
            requireNonNullElse(clientOptions, List.of()));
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
