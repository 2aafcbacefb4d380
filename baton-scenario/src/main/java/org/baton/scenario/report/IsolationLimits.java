package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario.RateSegment;
import org.baton.scenario.report.MemberLatencies.Summary;

/** Measures the latency of quiet senders during bursts, and of unaffected members during faults. */
final class IsolationLimits {
  private final Run run;
  private final Timeline timeline;

  IsolationLimits(Run run) {
    this.run = run;
    timeline = run.getTimeline();
  }

  /** Returns the worst member's p99 in each fault that has a duration, after its first second. */
  Stream<Measurement> measureFaults() {
    Map<List<Integer>, TimeSpan> spansByRepetition =
        run.getEpisodes().stream()
            .filter(run::isFault)
            .filter(
                episode ->
                    run.findEvent(episode)
                        .flatMap(Event::duration)
                        .filter(duration -> duration.toNanos() > SECOND)
                        .isPresent())
            .collect(
                Collectors.toMap(
                    episode -> List.of(episode.fault().eventIndex(), episode.fault().repetition()),
                    Run.Episode::span,
                    (first, next) ->
                        new TimeSpan(
                            first.startNanos(), Math.max(first.endNanos(), next.endNanos()))));
    return spansByRepetition.values().stream()
        .map(span -> span.extend(-SECOND, 0))
        .map(
            span ->
                requireAllSamples(
                    span,
                    Run.findWorst(run.summarizeUnaffected(span, _ -> true), Summary::p99),
                    run::isAffected));
  }

  /** Returns the median member's p99 of the quiet senders' messages in each drain period. */
  List<Measurement> measureQuietSenders() {
    List<Measurement> measurements = new ArrayList<>();
    long burstStartNanos = run.getStartNanos();
    double previousRate = 0;
    for (RateSegment segment : run.getScenario().rate()) {
      TimeSpan period = run.getDrainSpan(segment);
      if (segment.messagesPerSecond() > previousRate) {
        burstStartNanos = period.startNanos();
      }
      previousRate = segment.messagesPerSecond();
      if (period.getDurationNanos() > 0) {
        measurements.add(
            measureSenders(
                period, selectQuietSenders(new TimeSpan(burstStartNanos, period.endNanos()))));
      }
    }
    return measurements;
  }

  /**
   * Returns the quarter of the unaffected senders that scheduled the lowest rate in {@code span}.
   */
  private Set<Incarnation> selectQuietSenders(TimeSpan span) {
    Map<Incarnation, Double> rates = new LinkedHashMap<>();
    timeline.getMembers().stream()
        .filter(member -> !run.isAffected(member, span))
        .forEach(
            member ->
                measureScheduledRate(member, span).ifPresent(rate -> rates.put(member, rate)));
    return rates.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(Math.ceilDiv(rates.size(), 4))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns empty if nothing was scheduled. The history ends where an unsent backlog begins. */
  private OptionalDouble measureScheduledRate(Incarnation sender, TimeSpan span) {
    NavigableSet<Long> unsentTimes =
        ScheduledMessages.findUnsentTimes(sender).headSet(span.endNanos(), false);
    var known =
        new TimeSpan(
            span.startNanos(), unsentTimes.isEmpty() ? span.endNanos() : unsentTimes.first());
    var times = new LongSummaryStatistics();
    ScheduledMessages.forEachMessage(
        timeline,
        sender,
        (scheduledNanos, _) -> {
          if (known.contains(scheduledNanos)) {
            times.accept(scheduledNanos);
          }
        });
    return times.getCount() == 0 && unsentTimes.isEmpty()
        ? OptionalDouble.empty()
        : OptionalDouble.of((double) times.getCount() / Math.max(1, known.getDurationNanos()));
  }

  private Measurement measureSenders(TimeSpan period, Set<Incarnation> senders) {
    Set<TimeSpan> intervals =
        timeline.getMembers().stream()
            .flatMap(member -> run.getLatencies(member).listIntervals(period))
            .collect(Collectors.toSet());
    Stream<Measurement> percentiles =
        run.selectLatencies(intervals, (sender, _) -> senders.contains(sender)).entrySet().stream()
            .flatMap(
                entry ->
                    entry
                        .getValue()
                        .summarize(period, interval -> !run.isAffected(entry.getKey(), interval))
                        .stream())
            .map(summary -> new Measurement(summary.p99(), summary.member().toString()));
    return requireAllSamples(
        period, Measurement.findMedian(percentiles), (member, _) -> !senders.contains(member));
  }

  /** A percentile that lacks the slowest messages proves nothing, and becomes infinite. */
  private Measurement requireAllSamples(
      TimeSpan span,
      Optional<Measurement> percentile,
      BiPredicate<Incarnation, TimeSpan> isExempt) {
    String suffix = " in the period from " + timeline.formatTime(span.startNanos());
    Optional<String> missing = MissingLatencies.describeFirst(run, span, isExempt);
    return percentile.isPresent() && missing.isEmpty()
        ? new Measurement(percentile.get().value(), percentile.get().detail() + suffix)
        : new Measurement(
            Double.POSITIVE_INFINITY, "not measured: " + missing.orElse("no samples") + suffix);
  }
}
