package org.baton.scenario.report;

import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.checker.TimeSpan;
import org.baton.scenario.report.Chart.Marker;
import org.baton.scenario.report.Chart.Series;
import org.baton.scenario.report.MemberLatencies.Summary;
import org.baton.scenario.report.SwapImpact.Window;
import org.jspecify.annotations.Nullable;

/** Renders a report as one HTML file without scripts or external resources. */
final class HtmlReport {
  private static final int MAX_POINTS = 1200;
  private static final String STYLE =
      """
      body { font: 14px/1.45 system-ui, sans-serif; color: #1c2330; max-width: 1100px; margin: 24px auto; padding: 0 16px }
      h2 { font-size: 16px; margin: 28px 0 6px }
      table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
      th, td { text-align: left; vertical-align: top; padding: 3px 12px 3px 0; border-bottom: 1px solid #e3e6ec }
      td { white-space: pre-line }
      .passed { color: #17753a } .failed { color: #c01c28; font-weight: 600 }
      svg text { font-size: 12px; fill: #5a6475 } .grid { stroke: #e3e6ec }
      .series { fill: none; stroke: currentColor; stroke-width: 1.3 } rect { fill: currentColor }
      rect.swap, rect.fault { opacity: .25 }
      .primary { color: #1c2330 } .secondary { color: #9aa3b2 } .tertiary { color: #d98200 } .control { color: #1a9c8b }
      .swap { color: #1c64f2 } .fault { color: #e02424 } .view { color: #8a2be2 }
      .legend { margin: 0 } .legend span { margin-right: 16px } .legend span::before { content: "■ " }
      """;

  private final StringBuilder html = new StringBuilder();
  private final Report report;
  private final Run run;
  private final long stepNanos;
  private final int pointCount;

  private HtmlReport(Report report, Run run) {
    this.report = report;
    this.run = run;
    long intervalCount =
        Math.max(
            1,
            Math.ceilDiv(
                run.getTimeline().getFaultLog().endNanos() - run.getStartNanos(), INTERVAL_NANOS));
    stepNanos = Math.ceilDiv(intervalCount, MAX_POINTS) * INTERVAL_NANOS;
    pointCount = (int) Math.ceilDiv(intervalCount * INTERVAL_NANOS, stepNanos);
  }

  static String render(Report report, Run run, Optional<Run> control) {
    HtmlReport page = new HtmlReport(report, run);
    String name = escape(report.name());
    page.html.append(
        "<!doctype html><html lang='en'><meta charset='utf-8'><title>"
            + name
            + "</title><style>"
            + STYLE
            + "</style><h1>"
            + name
            + "</h1><p class='"
            + (report.exitCode() == ScenarioChecker.PASSED ? "passed" : "failed")
            + "'>"
            + report.describeVerdict()
            + "</p>");
    page.addCharts(control);
    page.addTables();
    return page.html + "</html>\n";
  }

  private void addCharts(Optional<Run> control) {
    List<Marker> markers = listMarkers();
    List<List<Summary>> summaries = summarizeSteps(run);
    List<Series> latencies =
        new ArrayList<>(
            List.of(
                new Series("p99", "primary", selectWorst(summaries, Summary::p99)),
                new Series("p50", "secondary", selectWorst(summaries, Summary::p50)),
                new Series("maximum", "tertiary", selectWorst(summaries, Summary::max))));
    control.ifPresent(
        other ->
            latencies.add(
                new Series(
                    "p99 without swaps",
                    "control",
                    selectWorst(summarizeSteps(other), Summary::p99))));
    html.append(
        "<h2>Latency in ms of the worst unaffected member, by scheduled send time, from unaffected senders</h2>");
    html.append(Chart.render(latencies, markers, stepNanos / 1e9, true));
    List<double[]> rates =
        IntStream.range(0, pointCount).parallel().mapToObj(this::measureRates).toList();
    html.append("<h2>Deliveries per second and member</h2>");
    html.append(
        Chart.render(
            List.of(
                new Series(
                    "median member",
                    "primary",
                    rates.stream()
                        .mapToDouble(r -> r.length == 0 ? Double.NaN : r[r.length / 2])
                        .toArray()),
                new Series(
                    "slowest member",
                    "tertiary",
                    rates.stream().mapToDouble(r -> r.length == 0 ? Double.NaN : r[0]).toArray())),
            markers,
            stepNanos / 1e9,
            false));
  }

  private TimeSpan getStep(Run source, int index) {
    long startNanos =
        MemberLatencies.getInterval(source.getStartNanos()).startNanos() + index * stepNanos;
    return new TimeSpan(startNanos, startNanos + stepNanos);
  }

  private List<List<Summary>> summarizeSteps(Run source) {
    return IntStream.range(0, pointCount)
        .parallel()
        .mapToObj(i -> source.summarizeUnaffected(getStep(source, i), _ -> true))
        .toList();
  }

  private static double[] selectWorst(
      List<List<Summary>> steps, ToDoubleFunction<Summary> statistic) {
    return steps.stream()
        .mapToDouble(step -> step.stream().mapToDouble(statistic).max().orElse(Double.NaN))
        .toArray();
  }

  /** Returns the sorted delivery rates of the running members of the view. */
  private double[] measureRates(int index) {
    TimeSpan step = getStep(run, index);
    return run.getTimeline().getMembers().stream()
        .filter(member -> member.getStopNanos() > step.endNanos() + Run.IN_FLIGHT_NANOS)
        .filter(member -> run.isInView(member, step.startNanos()))
        .mapToDouble(member -> run.getLatencies(member).measureRate(step))
        .sorted()
        .toArray();
  }

  private List<Marker> listMarkers() {
    List<Marker> markers = new ArrayList<>();
    run.getSwaps()
        .values()
        .forEach(
            swap ->
                markers.add(
                    createMarker(
                        "swap", swap.getSpan(), swap.getId() + " " + swap.describeState())));
    run.getSwaps()
        .values()
        .forEach(
            swap ->
                swap.findRollbackTime()
                    .ifPresent(
                        timeNanos ->
                            markers.add(
                                createMarker(
                                    "swap",
                                    new TimeSpan(timeNanos, timeNanos),
                                    "rollback of " + swap.getId()))));
    for (TimeSpan span : run.getFaultSpans()) {
      markers.add(
          createMarker(
              "fault",
              span,
              run.getEpisodes().stream()
                  .filter(e -> run.isFault(e) && span.extend(0, 1).contains(e.span().startNanos()))
                  .map(e -> EventLimits.toKey(e.fault().kind()))
                  .distinct()
                  .collect(Collectors.joining(", "))));
    }
    run.getTimeline().getViews().values().stream()
        .filter(view -> view.timeNanos() > run.getStartNanos())
        .forEach(
            view ->
                markers.add(
                    createMarker(
                        "view",
                        new TimeSpan(view.timeNanos(), view.timeNanos()),
                        "view " + view.id() + " of " + view.memberIds().size() + " members")));
    return markers;
  }

  private Marker createMarker(String cssClass, TimeSpan span, String label) {
    return new Marker(
        cssClass,
        run.toRunSeconds(span.startNanos()),
        run.toRunSeconds(span.endNanos()),
        label + " at " + run.getTimeline().formatTime(span.startNanos()));
  }

  private void addTables() {
    addTable(
        "Invariants",
        "Invariant|Result|Checked|Details",
        report.invariants().entrySet().stream()
            .map(
                e ->
                    createRow(
                        e.getKey(),
                        e.getValue().passed(),
                        e.getValue().checkedCount(),
                        Stream.concat(
                                e.getValue().violations().stream(), e.getValue().notes().stream())
                            .collect(Collectors.joining("\n")))));
    addTable(
        "Limits",
        "Name|Result|Limit|Measured|Details",
        report.limits().entrySet().stream()
            .map(
                e ->
                    createRow(
                        e.getKey(),
                        e.getValue().passed(),
                        e.getValue().limit(),
                        e.getValue().measured(),
                        e.getValue().detail())));
    addTable(
        "Swaps: the worst member in ms"
            + (report.swaps().stream().anyMatch(it -> it.controlWindow() != null)
                ? " (in parentheses: the run without swaps)"
                : ""),
        "Id|At (s)|Modules|Outcome|Duration (s)|p99|p99.9|Maximum|Longest gap",
        report.swaps().stream()
            .map(
                s ->
                    createRow(
                        s.id() + (s.faultFree() ? "" : " (with a fault)"),
                        s.atS(),
                        s.modules(),
                        s.outcome(),
                        s.durationS(),
                        formatWindows(s, Window::p99Ms),
                        formatWindows(s, Window::p999Ms),
                        formatWindows(s, Window::maxLatencyMs),
                        formatWindows(s, Window::maxDeliveryGapMs))));
    addTable(
        "Faults",
        "Action|At (s)|End (s)|Members|Swap phase",
        report.faults().stream()
            .map(
                f ->
                    createRow(
                        f.action(),
                        f.atS(),
                        f.endS(),
                        f.sides().isEmpty() ? f.members() : f.sides(),
                        f.swapPhase())));
    addBudgetTables(report.budget());
    addTable(
        "Steal time",
        "Machine|Mean fraction|Worst second|Members affected",
        report.machines().stream()
            .map(
                m ->
                    createRow(
                        m.index(),
                        m.stealFraction(),
                        m.maxStealFraction(),
                        m.affected() ? "yes" : "no")));
    addTable(
        "Metrics",
        "Name|Value",
        report.metrics().entrySet().stream().map(e -> createRow(e.getKey(), e.getValue())));
  }

  private void addBudgetTables(TimeBudget budget) {
    Function<TimeBudget.Spread, String> format =
        it ->
            "%s / %s / %s (%s)"
                .formatted(
                    TimeBudget.markLowerBound(it.medianHost()) + formatValue(it.medianHost()),
                    TimeBudget.markLowerBound(it.p90Host()) + formatValue(it.p90Host()),
                    TimeBudget.markLowerBound(it.worstHost()) + formatValue(it.worstHost()),
                    it.worstHostName());
    addTable(
        "Stages in ms: the median / 90th percentile / worst host",
        "Stage|Mean of all hosts|p50|p99",
        budget.stages().entrySet().stream()
            .map(
                e ->
                    createRow(
                        e.getKey(),
                        e.getValue().meanMs(),
                        format.apply(e.getValue().p50Ms()),
                        format.apply(e.getValue().p99Ms()))));
    addTable(
        "Machines",
        "Machine|Cores (waiting, busiest thread)|Sent bytes/s|Sent packets/s|Disk busy|Idle|Steal",
        budget.machines().entrySet().stream()
            .map(
                e ->
                    createRow(
                        e.getKey(),
                        TimeBudget.describeThreads(e.getValue(), "\n"),
                        e.getValue().sentBytesPerS(),
                        e.getValue().sentPacketsPerS(),
                        e.getValue().diskBusyFraction(),
                        e.getValue().idleFraction(),
                        e.getValue().stealFraction())));
  }

  private static String formatWindows(Report.SwapEntry swap, ToDoubleFunction<Window> statistic) {
    Function<@Nullable Window, String> format =
        window -> formatValue(window == null ? null : statistic.applyAsDouble(window));
    return format.apply(swap.window())
        + (swap.controlWindow() == null ? "" : " (" + format.apply(swap.controlWindow()) + ")");
  }

  private void addTable(String title, String headers, Stream<String> rows) {
    String body = rows.collect(Collectors.joining("\n"));
    if (!body.isEmpty()) {
      html.append(
          "<h2>"
              + title
              + "</h2><table><tr><th>"
              + headers.replace("|", "<th>")
              + "\n"
              + body
              + "</table>");
    }
  }

  private static String createRow(@Nullable Object... cells) {
    StringBuilder row = new StringBuilder("<tr>");
    for (Object cell : cells) {
      if (cell instanceof Boolean passed) {
        row.append(passed ? "<td class='passed'>passed" : "<td class='failed'>failed");
      } else {
        row.append("<td>").append(escape(formatValue(cell)));
      }
    }
    return row + "</tr>";
  }

  static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "none";
      case Long number -> String.format(Locale.ROOT, "%,d", number);
      case Double number when Math.abs(number) >= 1000 ->
          String.format(Locale.ROOT, "%,.0f", number);
      case Double number ->
          new BigDecimal(number, new MathContext(4)).stripTrailingZeros().toPlainString();
      default -> value.toString();
    };
  }

  static String escape(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("'", "&#39;")
        .replace("\"", "&quot;");
  }
}
