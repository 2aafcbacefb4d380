package org.baton.cli;

import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.baton.simulator.CountRange;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.TraceLoggerProvider;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Run the stack on virtual time under seeded faults, and check every invariant.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SimulateCommand implements Callable<Integer> {
  private static final CountRange MEMBER_COUNTS = new CountRange(2, 1000);
  private static final CountRange HOST_SIZES = new CountRange(1, 1000);

  @Spec private CommandSpec command;
  @Mixin private final SeedOptions seeds = new SeedOptions("1..100");

  @Option(
      names = "--members",
      paramLabel = "MIN..MAX",
      description =
          "The size of the initial view: one number, or a range from which each seed draws. Default: 3..30, and 42..50 for every 20th seed.")
  private Optional<String> members = Optional.empty();

  @Option(
      names = "--members-per-host",
      paramLabel = "MIN..MAX",
      description =
          "How many members share a host: one number, or a range from which each seed draws. Default: one, about four, or all.")
  private Optional<String> membersPerHost = Optional.empty();

  @Option(
      names = "--archive",
      description =
          "Give the members disks, and add disk faults, power loss and restarts from disk.")
  private boolean archive;

  @Override
  public Integer call() {
    Optional<CountRange> memberCounts =
        members.map(text -> MEMBER_COUNTS.parseSubrange("--members", text));
    Optional<CountRange> hostSizes =
        membersPerHost.map(text -> HOST_SIZES.parseSubrange("--members-per-host", text));
    TraceLoggerProvider.install();
    PrintWriter output = command.commandLine().getOut();
    boolean passed =
        seeds.runSeeds(
            seed ->
                RandomRun.run(
                    seed,
                    drawSettings(seed, memberCounts, hostSizes),
                    seeds.getTraceOutput(output)),
            "bin/baton simulate"
                + (archive ? " --archive" : "")
                + members.map(text -> " --members " + text).orElse("")
                + membersPerHost.map(text -> " --members-per-host " + text).orElse(""),
            /* stopsAtFailure= */ false,
            output);
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private RunSettings drawSettings(
      long seed, Optional<CountRange> memberCounts, Optional<CountRange> hostSizes) {
    SeededRandom random = new SeededRandom(Long.reverse(seed));
    RunSettings settings =
        RunSettings.draw(seed, memberCounts.map(it -> it.drawCount(random)).orElse(0));
    if (hostSizes.isPresent()) {
      settings = settings.withMembersPerHost(hostSizes.get().drawCount(random));
    }
    return archive ? settings.withArchive(seed) : settings;
  }
}
