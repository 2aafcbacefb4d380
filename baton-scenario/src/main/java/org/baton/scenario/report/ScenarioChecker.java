package org.baton.scenario.report;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.ScenarioFormatException;
import org.baton.scenario.format.ScenarioReader;

/** Checks the output directory of a run, and writes {@code report.json} and {@code report.html}. */
public final class ScenarioChecker {
  public static final int PASSED = 0;
  public static final int INVARIANT_FAILED = 1;
  public static final int BAD_INPUT = 2;
  public static final int LIMIT_MISSED = 3;

  private static final int MAX_PRINTED_SWAPS = 12;
  private static final int MAX_PRINTED_VIOLATIONS = 3;

  private ScenarioChecker() {}

  /** Prints a summary, or the cause of bad input, to {@code out}. Returns the exit code. */
  public static int check(Path directory, PrintWriter out) {
    RunDirectory files = new RunDirectory(directory);
    try {
      Scenario scenario = ScenarioReader.read(files.getScenarioFile());
      Run run = Run.read(files, scenario);
      if (run.getSubscriberHistories().size() < scenario.subscribers().count()) {
        throw new IOException("it lacks the history of a subscriber; see the logs");
      }
      Optional<Run> control = readControlRun(files.getControlDirectory(), run);
      Report report = Report.create(run, control);
      Files.write(
          directory.resolve("report.json"),
          RunDirectory.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(report));
      Files.writeString(directory.resolve("report.html"), HtmlReport.render(report, run, control));
      printSummary(report, out);
      RefusalSummary.describeRefusals(run.getTimeline()).forEach(out::println);
      report.budget().describeBusiestMachine().ifPresent(out::println);
      out.println(report.describeVerdict() + " Report: " + directory.resolve("report.html"));
      report.budget().describeStages().ifPresent(out::println);
      printMetrics(report, out);
      return report.exitCode();
    } catch (IOException | ScenarioFormatException e) {
      out.println("cannot check " + directory + ": " + e.getMessage());
      return BAD_INPUT;
    } finally {
      out.flush();
    }
  }

  private static Optional<Run> readControlRun(RunDirectory directory, Run run) throws IOException {
    if (!Files.exists(directory.path())) {
      return Optional.empty();
    }
    Run control = Run.read(directory, run.getScenario());
    RunRecord expected = run.getRecords().getFirst();
    RunRecord actual = control.getRecords().getFirst();
    if (actual.seed() != expected.seed()
        || actual.rateFactor() != expected.rateFactor()
        || !control.getSwaps().isEmpty()) {
      throw new IOException(
          directory.path()
              + " is not a run without swaps with seed "
              + expected.seed()
              + " and rate factor "
              + expected.rateFactor());
    }
    return Optional.of(control);
  }

  private static void printSummary(Report report, PrintWriter out) {
    report
        .invariants()
        .forEach(
            (name, entry) -> {
              out.printf(
                  Locale.ROOT,
                  "%-4s %-32s %,d checked%n",
                  entry.passed() ? "ok" : "FAIL",
                  name,
                  entry.checkedCount());
              Stream.concat(
                      entry.violations().stream().limit(MAX_PRINTED_VIOLATIONS),
                      entry.notes().stream().limit(1))
                  .forEach(message -> out.println("       " + message));
            });
    report
        .limits()
        .forEach(
            (name, result) ->
                out.printf(
                    "%-4s %-32s %s (limit %s) %s%n",
                    result.passed() ? "ok" : "MISS",
                    name,
                    HtmlReport.formatValue(result.measured()),
                    HtmlReport.formatValue(result.limit()),
                    result.detail()));
    report.swaps().stream()
        .limit(MAX_PRINTED_SWAPS)
        .forEach(
            swap ->
                out.printf(
                    "swap %s (%s): %s after %s s; worst p99 in its window %s ms, without swaps %s ms%n",
                    swap.id(),
                    swap.modules(),
                    swap.outcome(),
                    HtmlReport.formatValue(swap.durationS()),
                    HtmlReport.formatValue(swap.window() == null ? null : swap.window().p99Ms()),
                    HtmlReport.formatValue(
                        swap.controlWindow() == null ? null : swap.controlWindow().p99Ms())));
  }

  private static void printMetrics(Report report, PrintWriter out) {
    out.println(
        Stream.of(
                "member_count",
                "delivered_messages_per_s",
                "mean_payload_bytes",
                "compression_ratio",
                "messages_refused",
                "p50_latency_ms",
                "p99_latency_ms",
                "p99_time_to_accepted_ms",
                "cpu_s_per_million_deliveries")
            .map(name -> name + " " + HtmlReport.formatValue(report.metrics().get(name)))
            .collect(Collectors.joining("; ")));
  }
}
