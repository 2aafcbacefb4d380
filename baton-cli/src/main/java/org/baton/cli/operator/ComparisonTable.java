package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleComparison.Figures;
import org.baton.api.ModuleKind;
import org.baton.api.SwapRecord;

/** Prints the current and the candidate module of a swap side by side. */
final class ComparisonTable {
  private final ModuleComparison comparison;
  private final List<List<?>> rows = new ArrayList<>();

  private ComparisonTable(ModuleComparison comparison) {
    this.comparison = comparison;
  }

  /** Returns a table for each comparison of {@code swap}, each after an empty line. */
  static List<String> formatTables(SwapRecord swap) {
    List<String> lines = new ArrayList<>();
    for (ModuleComparison comparison : swap.comparisons()) {
      lines.add("");
      lines.addAll(new ComparisonTable(comparison).formatLines());
    }
    return lines;
  }

  /** Returns the main figure of each comparison: the current module's, and the candidate's. */
  static String formatSummary(SwapRecord swap) {
    return Console.formatList(swap.comparisons().stream().map(ComparisonTable::summarize).toList());
  }

  private static String summarize(ModuleComparison comparison) {
    Figures current = comparison.current();
    Figures candidate = comparison.candidate();
    return comparison.kind() == ModuleKind.FAILURE_DETECTOR
        ? "false suspicions %d -> %d"
            .formatted(current.falseSuspicionCount(), candidate.falseSuspicionCount())
        : "p99 %s -> %s ms"
            .formatted(
                formatDelay(current, current.p99Micros()),
                formatDelay(candidate, candidate.p99Micros()));
  }

  private List<String> formatLines() {
    String title =
        Console.formatEnum(comparison.kind())
            + ", "
            + formatQuotient(comparison.durationMillis(), 1e3)
            + " s";
    rows.add(List.of(title, "CURRENT", "CANDIDATE"));
    addRow("module", Figures::module);
    if (comparison.kind() == ModuleKind.FAILURE_DETECTOR) {
      addRow("false suspicions", Figures::falseSuspicionCount);
    } else {
      addRow("samples", Figures::sampleCount);
      addRow("delay p50, ms", it -> formatDelay(it, it.p50Micros()));
      addRow("delay p99, ms", it -> formatDelay(it, it.p99Micros()));
      rows.add(
          List.of(
              "declared latency, ms", "", formatQuotient(comparison.declaredLatencyMicros(), 1e3)));
    }
    addRow("CPU time, ms/s", it -> formatQuotient(it.cpuMicrosPerSecond(), 1e3));
    addRow("frames/s", Figures::framesPerSecond);
    for (ModuleComparison.Upload upload : comparison.uploads()) {
      rows.add(
          List.of(
              "upload of " + upload.node() + ", MB/s",
              formatQuotient(upload.currentBytesPerSecond(), 1e6),
              formatQuotient(upload.candidateBytesPerSecond(), 1e6)));
    }
    return Console.formatTable(rows);
  }

  private void addRow(String label, Function<Figures, ?> cell) {
    rows.add(List.of(label, cell.apply(comparison.current()), cell.apply(comparison.candidate())));
  }

  private static String formatDelay(Figures figures, long delayMicros) {
    return figures.sampleCount() == 0 ? "-" : formatQuotient(delayMicros, 1e3);
  }

  private static String formatQuotient(long value, double divisor) {
    return String.format(Locale.ROOT, "%.2f", (double) value / divisor);
  }
}
