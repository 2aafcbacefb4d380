package org.baton.scenario.report;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Evaluates the {@code swap_added_*} limits over runs of one file with different seeds, because one
 * pair of a run and its control run is too noisy.
 */
public final class SeedComparison {
  private static final int MIN_SEED_COUNT = 3;

  /** The field of a swap's window in {@code report.json}, by the name of the limit. */
  static final Map<String, String> WINDOW_FIELDS =
      new TreeMap<>(
          Map.of(
              "swap_added_p99_ms",
              "p99_ms",
              "swap_added_p999_ms",
              "p999_ms",
              "swap_added_max_latency_ms",
              "max_latency_ms",
              "swap_added_delivery_gap_ms",
              "max_delivery_gap_ms"));

  /** One seed's values in the window of a swap. A value that was not measured is NaN. */
  private record Pair(long seed, double withSwapMs, double controlMs) {
    double getIncreaseMs() {
      return withSwapMs - controlMs;
    }
  }

  private SeedComparison() {}

  /** Prints every pair to {@code out}, and returns an exit code of {@link ScenarioChecker}. */
  public static int compareRuns(List<Path> directories, PrintWriter out) {
    try {
      return compareReports(readReports(directories), out);
    } catch (IOException | JacksonException e) {
      out.println("cannot compare the runs: " + e.getMessage());
      return ScenarioChecker.BAD_INPUT;
    } finally {
      out.flush();
    }
  }

  private static List<JsonNode> readReports(List<Path> directories) throws IOException {
    List<JsonNode> reports = new ArrayList<>();
    for (Path directory : directories) {
      Path file = directory.resolve("report.json");
      if (!Files.exists(file)) {
        throw new IOException(file + " does not exist; run 'scenario check' on its directory");
      }
      if (Files.mismatch(
              new RunDirectory(directories.getFirst()).getScenarioFile(),
              new RunDirectory(directory).getScenarioFile())
          >= 0) {
        throw new IOException(
            directories.getFirst() + " and " + directory + " have different scenario files");
      }
      reports.add(RunDirectory.JSON.readTree(file));
    }
    List<Long> seeds = reports.stream().map(SeedComparison::getSeed).toList();
    if (Set.copyOf(seeds).size() < Math.max(MIN_SEED_COUNT, seeds.size())) {
      throw new IOException(
          "expected at least %d runs, each with its own seed, but the seeds are %s"
              .formatted(MIN_SEED_COUNT, seeds));
    }
    return reports;
  }

  private static int compareReports(List<JsonNode> reports, PrintWriter out) {
    List<String> swapIds =
        reports.stream()
            .flatMap(SeedComparison::listMeasuredSwaps)
            .map(swap -> swap.required("id").asString())
            .distinct()
            .toList();
    boolean passed = true;
    for (String name : WINDOW_FIELDS.keySet()) {
      JsonNode limit = reports.getFirst().required("limits").path(name).path("limit");
      for (String id : limit.isNumber() ? swapIds : List.<String>of()) {
        List<Pair> pairs =
            reports.stream().map(report -> findPair(report, id, WINDOW_FIELDS.get(name))).toList();
        passed &= comparePairs(name + " of " + id, pairs, limit.asDouble(), out);
      }
    }
    for (JsonNode report : reports) {
      for (var limit : report.required("limits").properties()) {
        boolean isCompared = WINDOW_FIELDS.containsKey(limit.getKey()) && !swapIds.isEmpty();
        if (!isCompared && !limit.getValue().required("passed").asBoolean()) {
          out.printf("MISS %s with seed %d%n", limit.getKey(), getSeed(report));
          passed = false;
        }
      }
    }
    for (JsonNode report : reports) {
      if (report.required("exit_code").asInt() == ScenarioChecker.INVARIANT_FAILED) {
        out.printf("FAIL an invariant is violated with seed %d%n", getSeed(report));
        return ScenarioChecker.INVARIANT_FAILED;
      }
    }
    return passed ? ScenarioChecker.PASSED : ScenarioChecker.LIMIT_MISSED;
  }

  /**
   * The median must meet the limit, and no pair may exceed it by more than the controls' spread.
   */
  private static boolean comparePairs(
      String title, List<Pair> pairs, double limitMs, PrintWriter out) {
    double[] increases = pairs.stream().mapToDouble(Pair::getIncreaseMs).sorted().toArray();
    DoubleSummaryStatistics controls =
        pairs.stream().mapToDouble(Pair::controlMs).summaryStatistics();
    double spreadMs = controls.getMax() - controls.getMin();
    double medianMs = increases[increases.length / 2];
    double highestMs = increases[increases.length - 1];
    boolean passed = medianMs <= limitMs && highestMs <= limitMs + spreadMs;
    out.printf(
        Locale.ROOT,
        "%-4s %s: median %.2f, highest %.2f (limit %.2f, spread of the controls %.2f)%n",
        passed ? "ok" : "MISS",
        title,
        medianMs,
        highestMs,
        limitMs,
        spreadMs);
    pairs.forEach(
        pair ->
            out.printf(
                Locale.ROOT,
                "       seed %d: %.2f ms against %.2f ms%n",
                pair.seed(),
                pair.withSwapMs(),
                pair.controlMs()));
    return passed;
  }

  private static Pair findPair(JsonNode report, String swapId, String field) {
    JsonNode swap =
        listMeasuredSwaps(report)
            .filter(entry -> entry.required("id").asString().equals(swapId))
            .findFirst()
            .orElse(MissingNode.getInstance());
    return new Pair(
        getSeed(report),
        swap.path("window").path(field).asDouble(Double.NaN),
        swap.path("control_window").path(field).asDouble(Double.NaN));
  }

  private static Stream<JsonNode> listMeasuredSwaps(JsonNode report) {
    return report
        .required("swaps")
        .valueStream()
        .filter(
            swap ->
                swap.required("fault_free").asBoolean()
                    && swap.required("at_s").asDouble() * 1e9 >= Run.WARM_UP_NANOS);
  }

  private static long getSeed(JsonNode report) {
    return report.requiredAt("/metrics/seed").asLong();
  }
}
