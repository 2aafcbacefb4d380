package org.baton.scenario.report;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.baton.checker.TimeSpan;
import org.baton.scenario.report.MemberLatencies.Summary;

/**
 * The latencies in one swap's window, beside those in the same window of the control run.
 *
 * @param duration from the request to the outcome on the last unaffected member
 */
record SwapImpact(
    SwapTrace swap,
    boolean faultFree,
    Optional<Measurement> duration,
    Optional<Window> window,
    Optional<Window> control) {
  /** Each value is that of the worst unaffected member for that value. */
  record Window(double p99Ms, double p999Ms, double maxLatencyMs, double maxDeliveryGapMs) {}

  static SwapImpact measure(SwapTrace swap, Run run, Optional<Run> control) {
    TimeSpan window = swap.getWindow();
    return new SwapImpact(
        swap,
        run.isFaultFree(window),
        SwapDuration.measureSwap(swap, run),
        measureWindow(run, window),
        control.flatMap(
            other -> {
              long shiftNanos = other.getStartNanos() - run.getStartNanos();
              return measureWindow(other, window.extend(-shiftNanos, shiftNanos));
            }));
  }

  private static Optional<Window> measureWindow(Run run, TimeSpan window) {
    List<Summary> summaries = run.summarizeUnaffected(window, _ -> true);
    if (summaries.isEmpty()) {
      return Optional.empty();
    }
    long maxGapNanos =
        run.getTimeline().getMembers().stream()
            .flatMap(
                member ->
                    run.getLatencies(member).getDeliveries(window).entrySet().stream()
                        .filter(
                            e -> !run.isAffected(member, MemberLatencies.getInterval(e.getKey()))))
            .mapToLong(e -> e.getValue().maxGapNanos())
            .max()
            .orElse(window.getDurationNanos());
    return Optional.of(
        new Window(
            getMax(summaries, Summary::p99),
            getMax(summaries, Summary::p999),
            getMax(summaries, Summary::max),
            maxGapNanos / 1e6));
  }

  private static double getMax(List<Summary> summaries, ToDoubleFunction<Summary> statistic) {
    return summaries.stream().mapToDouble(statistic).max().orElseThrow();
  }

  /** Returns the increase over the control run, or an infinite value if either lacks deliveries. */
  Measurement measureIncrease(ToDoubleFunction<Window> statistic) {
    if (window.isEmpty() || control.isEmpty()) {
      return new Measurement(
          Double.POSITIVE_INFINITY,
          "not measured: "
              + (window.isEmpty() ? "the run" : "the control run")
              + " has no deliveries in the window of "
              + swap.getId());
    }
    double withSwap = statistic.applyAsDouble(window.get());
    double withoutSwap = statistic.applyAsDouble(control.get());
    return new Measurement(
        withSwap - withoutSwap,
        String.format(
            Locale.ROOT, "%s: %.2f ms against %.2f ms", swap.getId(), withSwap, withoutSwap));
  }
}
