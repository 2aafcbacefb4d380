package org.baton.cli;

import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.simulator.CountRange;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.overload.MarketOpenCase;
import org.baton.simulator.overload.OverloadRun;
import org.baton.simulator.overload.OverloadSettings;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.TraceLoggerProvider;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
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

  @Option(
      names = "--backlog",
      description =
          "Give the harsh seeds slow applications, and traffic that fills their retention.")
  private boolean backlog;

  @Option(
      names = "--gaps",
      description = "Give the nodes logs so small that paused members read gaps from the history.")
  private boolean gaps;

  @Option(
      names = "--readers",
      description = "With --archive: add subscribers, and give most joiners a local checkpoint.")
  private boolean readers;

  @Option(
      names = "--clocks",
      description = "Add ticks, read barriers, and a host whose wall clock is wrong and jumps.")
  private boolean clocks;

  @Option(
      names = "--overload",
      description =
          "Give work a cost, draw bursts and slow hosts, and check goodput and delivery gaps during them. The defaults become 6..60 members, 1 to 10 per host.")
  private boolean overload;

  @Option(
      names = "--market-open",
      paramLabel = "CASE",
      description =
          "Run a fixed overload of up to 400 members: ${COMPLETION-CANDIDATES}. One seed takes minutes.")
  private Optional<MarketOpenCase> marketOpenCase = Optional.empty();

  @Override
  public Integer call() {
    Optional<CountRange> memberCounts =
        members.map(text -> MEMBER_COUNTS.parseSubrange("--members", text));
    Optional<CountRange> hostSizes =
        membersPerHost.map(text -> HOST_SIZES.parseSubrange("--members-per-host", text));
    if (readers && !archive) {
      throw new IllegalArgumentException("--readers needs --archive");
    }
    if (overload && archive) {
      throw new IllegalArgumentException(
          "--overload and --archive exclude each other; most overload seeds have an archive");
    }
    if (Stream.of(overload, backlog, gaps).filter(it -> it).count() > 1) {
      throw new IllegalArgumentException("--overload, --backlog and --gaps exclude each other");
    }
    if (clocks && (overload || marketOpenCase.isPresent())) {
      throw new IllegalArgumentException("--clocks excludes --overload and --market-open");
    }
    if (overload) {
      seeds.limitThreadsToHeap(
          OverloadSettings.estimateHeapBytes(memberCounts.map(CountRange::max).orElse(0)));
    }
    if (marketOpenCase.isPresent()) {
      if (overload || archive || members.isPresent() || membersPerHost.isPresent()) {
        throw new IllegalArgumentException(
            "--market-open excludes --overload, --archive, --members and --members-per-host");
      }
      seeds.limitThreadsToHeap(
          OverloadSettings.estimateHeapBytes(marketOpenCase.get().createSettings().memberCount()));
    }
    TraceLoggerProvider.install();
    PrintWriter output = command.commandLine().getOut();
    boolean passed =
        seeds.runSeeds(
            seed -> runSeed(seed, memberCounts, hostSizes, seeds.getTraceOutput(output)),
            "bin/baton simulate"
                + (archive ? " --archive" : "")
                + (backlog ? " --backlog" : "")
                + (gaps ? " --gaps" : "")
                + (readers ? " --readers" : "")
                + (clocks ? " --clocks" : "")
                + (overload ? " --overload" : "")
                + marketOpenCase.map(name -> " --market-open " + name).orElse("")
                + members.map(text -> " --members " + text).orElse("")
                + membersPerHost.map(text -> " --members-per-host " + text).orElse(""),
            /* stopsAtFailure= */ false,
            output);
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Outcome runSeed(
      long seed,
      Optional<CountRange> memberCounts,
      Optional<CountRange> hostSizes,
      @Nullable Consumer<String> traceOutput) {
    if (marketOpenCase.isPresent()) {
      return OverloadRun.runSeed(seed, marketOpenCase.get().createSettings(), traceOutput);
    }
    SeededRandom random = new SeededRandom(Long.reverse(seed));
    int memberCount = memberCounts.map(it -> it.drawCount(random)).orElse(0);
    int hostSize = hostSizes.map(it -> it.drawCount(random)).orElse(0);
    if (overload) {
      return OverloadRun.runSeed(
          seed, OverloadSettings.draw(seed, memberCount, hostSize), traceOutput);
    }
    RunSettings settings = RunSettings.draw(seed, memberCount);
    if (hostSize > 0) {
      settings = settings.withMembersPerHost(hostSize);
    }
    if (backlog) {
      settings = settings.withBacklog();
    }
    if (clocks) {
      settings = settings.withClocks();
    }
    if (gaps) {
      settings = settings.withGaps();
    }
    if (readers) {
      return RandomRun.runWithReaders(seed, settings.withArchive(seed), traceOutput);
    }
    return RandomRun.run(seed, archive ? settings.withArchive(seed) : settings, traceOutput);
  }
}
