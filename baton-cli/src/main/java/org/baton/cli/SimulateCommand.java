package org.baton.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.baton.simulator.platform.TraceLoggerProvider;
import org.baton.simulator.schedule.RandomRun;
import org.jspecify.annotations.Nullable;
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
  private static final int MAX_MEMBERS = 1000;

  @Spec private CommandSpec command;
  @Mixin private final SeedOptions seeds = new SeedOptions("1..100");

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "The size of the initial view. Default: 3 to 30, drawn from the seed.")
  private @Nullable Integer requestedMemberCount;

  @Option(
      names = "--archive",
      description =
          "Give the members disks, and add disk faults, power loss and restarts from disk.")
  private boolean archive;

  @Override
  public Integer call() {
    int memberCount = requestedMemberCount == null ? 0 : requestedMemberCount;
    if (requestedMemberCount != null && (memberCount < 2 || memberCount > MAX_MEMBERS)) {
      throw new IllegalArgumentException(
          "--members " + memberCount + " is outside the range 2 to " + MAX_MEMBERS);
    }
    TraceLoggerProvider.install();
    PrintWriter output = command.commandLine().getOut();
    boolean passed =
        seeds.runSeeds(
            seed ->
                archive
                    ? RandomRun.runWithArchive(seed, memberCount, seeds.getTraceOutput(output))
                    : RandomRun.run(seed, memberCount, seeds.getTraceOutput(output)),
            "bin/baton simulate"
                + (archive ? " --archive" : "")
                + (memberCount == 0 ? "" : " --members " + memberCount),
            /* stopsAtFailure= */ false,
            output);
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
