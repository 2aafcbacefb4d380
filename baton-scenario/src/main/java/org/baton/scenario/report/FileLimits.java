package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;
import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Refusal;
import org.baton.api.Termination;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.scenario.format.Limits;
import org.baton.scenario.format.Scenario.RateSegment;
import org.baton.scenario.report.MemberLatencies.Summary;
import org.baton.scenario.report.SwapImpact.Window;

/** Measures the numeric limits under a file's top-level {@code expect}. */
final class FileLimits {
  private final Run run;
  private final Timeline timeline;
  private final List<SwapImpact> swaps;
  private final Optional<Run> control;

  FileLimits(Run run, List<SwapImpact> swaps, Optional<Run> control) {
    this.run = run;
    this.timeline = run.getTimeline();
    this.swaps =
        swaps.stream()
            .filter(s -> run.getMeasuredSpan().contains(s.swap().getRequestNanos()))
            .toList();
    this.control = control;
  }

  LimitResult evaluate(Limits.Name name, double limit) {
    return switch (name) {
      case P99_LATENCY_MS ->
          LimitResult.compare(limit, measureP99(), "no fault-free deliveries after the first 10 s");
      case BURST_P99_LATENCY_MS ->
          LimitResult.compare(
              limit,
              measureP99(this::isBurst),
              "no fault-free deliveries above the most common rate");
      case SWAP_ADDED_P99_MS -> compareIncrease(limit, Window::p99Ms);
      case SWAP_ADDED_P999_MS -> compareIncrease(limit, Window::p999Ms);
      case SWAP_ADDED_MAX_LATENCY_MS -> compareIncrease(limit, Window::maxLatencyMs);
      case SWAP_ADDED_DELIVERY_GAP_MS -> compareIncrease(limit, Window::maxDeliveryGapMs);
      case MAX_SWAP_DURATION_S ->
          compare(
              limit,
              swaps.stream().flatMap(s -> s.duration().stream()),
              "no swap after the first 10 s");
      case MAX_JOIN_DURATION_S -> compare(limit, measureJoins(), "no member joined");
      case MAX_RECOVERY_S ->
          compare(
              limit,
              IntStream.range(0, run.getFaultSpans().size())
                  .boxed()
                  .flatMap(i -> measureRecovery(i).stream()),
              "no fault ended under traffic");
      case MAX_REFUSED_FRACTION ->
          compare(
              limit,
              timeline.getMembers().parallelStream()
                  .flatMap(m -> measureRefusedFraction(m).stream()),
              "no unaffected member sent after the first 10 s");
      case MAX_REFUSAL_DELAY_S ->
          compare(
              limit,
              timeline.getMembers().parallelStream().flatMap(this::measureRefusalDelays),
              "no member sent without a majority");
      case MAX_UNEXPECTED_EVICTIONS -> compare(limit, Stream.of(countUnexpectedEvictions()), "");
      case MAX_DELIVERY_GAP_MS ->
          LimitResult.compare(
              limit,
              new ProgressLimits(run).measureLongestGap(),
              "no member was unaffected after the first 10 s");
      case MIN_GOODPUT_FRACTION -> new ProgressLimits(run).checkGoodput(limit);
      case SUBSCRIBER_P99_MS ->
          compare(limit, new SubscriberLimits(run).measureP99(), "no subscriber ran throughout");
      case SUBSCRIBER_ADDED_P99_PERCENT ->
          LimitResult.compare(
              limit, measureAddedP99Percent(), "no control run with fault-free deliveries");
      case MIN_SUBSCRIBER_CATCH_UP_FACTOR -> new SubscriberLimits(run).checkCatchUp(limit);
      case MIN_RESUMED_CHECKPOINT_COUNT -> {
        double count =
            run.getRecords().stream()
                .mapToDouble(it -> it.metrics().getOrDefault("resumed_checkpoint_count", 0.0))
                .sum();
        yield new LimitResult(count >= limit, limit, count, "");
      }
      case QUIET_SENDER_P99_MS ->
          compare(
              limit,
              new IsolationLimits(run).measureQuietSenders().stream(),
              "no rate entry has drain_s");
      case FAULT_P99_LATENCY_MS ->
          compare(
              limit,
              new IsolationLimits(run).measureFaults(),
              "no fault had a duration_ms above 1000");
    };
  }

  private static LimitResult compare(
      double limit, Stream<Measurement> values, String reasonIfAbsent) {
    return LimitResult.compare(limit, Measurement.findWorst(values), reasonIfAbsent);
  }

  private Optional<Measurement> measureAddedP99Percent() {
    Optional<Measurement> without =
        control.flatMap(it -> new FileLimits(it, List.of(), Optional.empty()).measureP99());
    return without.flatMap(
        base ->
            measureP99()
                .map(
                    own ->
                        new Measurement(
                            100 * (own.value() / base.value() - 1),
                            "%s ms against %s ms"
                                .formatted(
                                    HtmlReport.formatValue(own.value()),
                                    HtmlReport.formatValue(base.value())))));
  }

  /** Bursts count towards the ordinary p99 unless they have a limit of their own. */
  private Optional<Measurement> measureP99() {
    boolean hasBurstLimit =
        run.getScenario().limits().values().containsKey(Limits.Name.BURST_P99_LATENCY_MS);
    return measureP99(
        interval -> !run.isDraining(interval) && !(hasBurstLimit && isBurst(interval)));
  }

  private Optional<Measurement> measureP99(Predicate<TimeSpan> filter) {
    return Run.findWorst(
        run.summarizeUnaffected(run.getMeasuredSpan(), filter.and(run::isFaultFree)), Summary::p99);
  }

  private boolean isBurst(TimeSpan interval) {
    List<RateSegment> segments = run.getScenario().rate();
    Map<Double, Long> nanosByRate = new TreeMap<>();
    double highestRate = 0;
    for (int i = 0; i < segments.size(); i++) {
      Duration end =
          i + 1 < segments.size() ? segments.get(i + 1).start() : run.getScenario().duration();
      TimeSpan span =
          new TimeSpan(
              run.getStartNanos() + segments.get(i).start().toNanos(),
              run.getStartNanos() + end.toNanos());
      nanosByRate.merge(segments.get(i).messagesPerSecond(), span.getDurationNanos(), Long::sum);
      // Serialized swaps can extend the last segment beyond the duration.
      if (span.extend(0, i + 1 < segments.size() ? 0 : NEVER / 2).overlaps(interval)) {
        highestRate = Math.max(highestRate, segments.get(i).messagesPerSecond());
      }
    }
    return highestRate
        > Collections.max(nanosByRate.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private LimitResult compareIncrease(double limit, ToDoubleFunction<Window> statistic) {
    if (control.isEmpty()) {
      return LimitResult.compare(
          limit, Optional.empty(), "the output directory has no control run");
    }
    return compare(
        limit,
        swaps.stream().filter(SwapImpact::faultFree).map(s -> s.measureIncrease(statistic)),
        "no fault-free swap after the first 10 s");
  }

  private static boolean wasInterrupted(Incarnation joiner) {
    return joiner.getKillNanos() != NEVER || joiner.terminatedWith(Termination.Cause.RESTARTED);
  }

  private Stream<Measurement> measureJoins() {
    return run.getJoinTimes().entrySet().stream()
        .filter(e -> e.getValue() != NEVER || !wasInterrupted(e.getKey()))
        .map(
            e ->
                Measurement.ofSeconds(
                    e.getKey().getHistory().getStartNanos(),
                    e.getValue(),
                    "the join of " + e.getKey()));
  }

  /**
   * Measures the time from the end of a fault to the first second in which every member of the view
   * meets the p99 limit. If the next fault starts first, the time until then is a lower bound.
   */
  private Optional<Measurement> measureRecovery(int faultIndex) {
    List<TimeSpan> faults = run.getFaultSpans();
    long endNanos = faults.get(faultIndex).endNanos();
    long nextNanos =
        faultIndex + 1 < faults.size() ? faults.get(faultIndex + 1).startNanos() : NEVER;
    long trafficEndNanos = run.getLoadEndNanos();
    if (endNanos >= NEVER) {
      return Optional.of(
          Measurement.ofSeconds(
              0,
              NEVER,
              "the end of the fault that began at "
                  + timeline.formatTime(faults.get(faultIndex).startNanos())));
    }
    if (!run.getMeasuredSpan().contains(endNanos) || endNanos + INTERVAL_NANOS >= trafficEndNanos) {
      return Optional.empty();
    }
    String detail = "recovery from the fault that ended at " + timeline.formatTime(endNanos);
    long lastNanos = Math.min(nextNanos - Run.IN_FLIGHT_NANOS, trafficEndNanos);
    for (long startNanos = MemberLatencies.getInterval(endNanos).startNanos();
        startNanos < lastNanos;
        startNanos += INTERVAL_NANOS) {
      if (isRecovered(new TimeSpan(startNanos, Math.min(startNanos + SECOND, lastNanos)))) {
        return Optional.of(Measurement.ofSeconds(endNanos, Math.max(endNanos, startNanos), detail));
      }
    }
    return Optional.of(
        Measurement.ofSeconds(
            endNanos,
            nextNanos,
            detail + (nextNanos == NEVER ? "" : ", cut short by the next fault")));
  }

  private boolean isRecovered(TimeSpan window) {
    TimeSpan firstInterval = MemberLatencies.getInterval(window.startNanos());
    List<MemberLatencies> members =
        timeline.getMembers().stream()
            .filter(member -> member.getStopNanos() > window.endNanos() + Run.IN_FLIGHT_NANOS)
            .filter(member -> run.isInView(member, window.endNanos()))
            .map(run::getLatencies)
            .toList();
    return members.stream()
            .anyMatch(member -> member.listIntervals(firstInterval).findAny().isPresent())
        && members.parallelStream()
            .allMatch(
                member ->
                    member
                        .summarize(window, _ -> true)
                        .filter(s -> s.p99() <= run.getCurrentP99Ms())
                        .isPresent());
  }

  private Optional<Measurement> measureRefusedFraction(Incarnation member) {
    List<TimeSpan> affected = run.getAffectedSpans(member);
    TimeSpan measured = run.getMeasuredSpan();
    LongSummaryStatistics sendTimes = new LongSummaryStatistics();
    LongSummaryStatistics refusalTimes = new LongSummaryStatistics();
    Set<Refusal> reasons = EnumSet.noneOf(Refusal.class);
    member
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              if (measured.contains(send.scheduledNanos())
                  && !TimeSpan.anyContains(affected, send.timeNanos())) {
                sendTimes.accept(send.timeNanos());
                if (send.result() < 0) {
                  refusalTimes.accept(send.timeNanos());
                  reasons.add(Refusal.fromCode(send.result()));
                }
              }
            });
    String detail =
        reasons.isEmpty()
            ? ""
            : member
                + " refused "
                + refusalTimes.getCount()
                + " sends with "
                + reasons
                + " from "
                + timeline.formatTime(refusalTimes.getMin());
    return sendTimes.getCount() == 0
        ? Optional.empty()
        : Optional.of(
            new Measurement((double) refusalTimes.getCount() / sendTimes.getCount(), detail));
  }

  /** Measures, for each outage, the time until the last send that was not refused. */
  private Stream<Measurement> measureRefusalDelays(Incarnation member) {
    return timeline.getOutages(member).stream()
        .flatMap(
            outage -> {
              LongSummaryStatistics times = new LongSummaryStatistics();
              member
                  .getHistory()
                  .getSends()
                  .forEachSend(
                      send -> {
                        if (outage.contains(send.timeNanos())) {
                          times.accept(send.result() > 0 ? send.timeNanos() : outage.startNanos());
                        }
                      });
              return times.getCount() == 0
                  ? Stream.empty()
                  : Stream.of(
                      Measurement.ofSeconds(
                          outage.startNanos(),
                          times.getMax(),
                          member
                              + " without a majority from "
                              + timeline.formatTime(outage.startNanos())));
            });
  }

  private Measurement countUnexpectedEvictions() {
    List<String> evictions =
        timeline.getMembers().stream()
            .flatMap(
                member ->
                    timeline.findEviction(member).stream()
                        .filter(
                            view ->
                                view.timeNanos() >= run.getStartNanos()
                                    && !isExpected(member, view.timeNanos()))
                        .map(view -> member + " at " + timeline.formatTime(view.timeNanos())))
            .toList();
    return new Measurement(
        evictions.size(), evictions.stream().limit(10).collect(Collectors.joining(", ")));
  }

  private boolean isExpected(Incarnation evicted, long timeNanos) {
    return run.isAffectedBySteal(evicted, timeNanos)
        || run.getEpisodes().stream()
            .anyMatch(
                episode ->
                    episode.targets().contains(evicted)
                        && episode.span().extend(0, EventLimits.AFTERMATH_NANOS).contains(timeNanos)
                        && run.findEvent(episode)
                            .flatMap(event -> event.expect().eviction())
                            .isPresent());
  }
}
