package org.baton.cli;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.baton.simulator.SeedRange;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Totals;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the report that the simulator's subcommands share. */
final class SeedOptions {
  private static final int MAX_PRINTED_VIOLATIONS = 3;

  @Option(
      names = "--seeds",
      paramLabel = "FIRST..LAST",
      description = "The seeds to run, or one seed. Default: ${DEFAULT-VALUE}.")
  private String seeds;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "How many seeds run in parallel. Default: one per core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Print the schedule, the events and the members' logs, one seed at a time.")
  private boolean trace;

  SeedOptions(String defaultSeeds) {
    seeds = defaultSeeds;
  }

  /** Runs no more seeds in parallel than the heap holds. */
  void limitThreadsToHeap(long bytesPerSeed) {
    threadCount =
        (int) Math.min(threadCount, Math.max(1, Runtime.getRuntime().maxMemory() / bytesPerSeed));
  }

  /** Returns the receiver of trace lines, or null without {@code --trace}. */
  @Nullable Consumer<String> getTraceOutput(PrintWriter output) {
    return trace ? output::println : null;
  }

  /**
   * Runs the seeds, and prints each failure and the totals.
   *
   * @return whether all seeds passed
   */
  boolean runSeeds(
      LongFunction<Outcome> run, String replayCommand, boolean stopsAtFailure, PrintWriter output) {
    SeedRange range = SeedRange.parse(seeds);
    if (threadCount < 1) {
      throw new IllegalArgumentException("--threads " + threadCount + " is below 1");
    }
    Totals totals = new Totals();
    long startNanos = System.nanoTime();
    range.runAll(
        trace ? 1 : threadCount,
        run,
        outcome -> {
          totals.addAll(outcome.totals());
          totals.add("seeds", outcome.passed() ? "passed" : "failed", 1);
          if (range.getCount() == 1) {
            output.printf("trace hash: %016x%n", outcome.traceHash());
          }
          if (!outcome.passed()) {
            printFailure(outcome, replayCommand, output);
          }
          return outcome.passed() || !stopsAtFailure;
        });
    long passedCount = totals.get("seeds", "passed");
    output.print(totals);
    output.printf(
        Locale.ROOT,
        "%d of %d seeds passed in %.1f s%n",
        passedCount,
        passedCount + totals.get("seeds", "failed"),
        (System.nanoTime() - startNanos) / 1e9);
    return passedCount == range.getCount();
  }

  private static void printFailure(Outcome outcome, String replayCommand, PrintWriter output) {
    outcome.violations().stream()
        .limit(MAX_PRINTED_VIOLATIONS)
        .forEach(violation -> output.println("seed " + outcome.seed() + " FAILED " + violation));
    output.println("  replay: " + replayCommand + " --seeds " + outcome.seed() + " --trace");
  }
}
