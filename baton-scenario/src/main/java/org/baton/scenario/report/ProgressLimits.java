package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.SECOND;
import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.baton.api.Refusal;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.history.DeliveryTimes;

/** Measures how steadily members deliver while messages wait. Fault windows and bursts count. */
final class ProgressLimits {
  private static final long WINDOW_NANOS = 2 * SECOND;
  private static final long BACKLOG_AGE_NANOS = SECOND;

  private final Run run;
  private final List<Incarnation> members;
  private final WaitingMessages waiting;
  private final TimeSpan measuredSpan;

  ProgressLimits(Run run) {
    this.run = run;
    members = run.getTimeline().getMembers();
    waiting = new WaitingMessages(run);
    measuredSpan =
        new TimeSpan(
            run.getMeasuredSpan().startNanos(), run.getTimeline().getFaultLog().endNanos());
  }

  Optional<Measurement> measureLongestGap() {
    return Measurement.findWorst(
        members.parallelStream()
            .flatMap(
                member ->
                    run.listUnaffectedSpans(member, measuredSpan).stream()
                        .map(span -> measureGap(member, span))));
  }

  private Measurement measureGap(Incarnation member, TimeSpan span) {
    DeliveryTimes times = member.getHistory().getDeliveries().readTimes();
    var longest = new TimeSpan(span.startNanos(), span.startNanos());
    for (int step = 0; step < times.getStepCount(); step++) {
      boolean isLast = step + 1 == times.getStepCount();
      long startNanos = Math.max(times.getTimeNanos(step), span.startNanos());
      long endNanos =
          isLast ? span.endNanos() : Math.min(times.getTimeNanos(step + 1), span.endNanos());
      if (endNanos - startNanos <= longest.getDurationNanos()) {
        continue;
      }
      // A killed member has not written the times of its last deliveries.
      for (TimeSpan wait :
          waiting.findSpans(isLast ? member.getLastIndex() : times.getLastIndex(step), 0)) {
        var gap =
            new TimeSpan(
                Math.max(startNanos, wait.startNanos()), Math.min(endNanos, wait.endNanos()));
        longest = gap.getDurationNanos() > longest.getDurationNanos() ? gap : longest;
      }
    }
    return new Measurement(
        longest.getDurationNanos() / 1e6,
        member + " from " + run.getTimeline().formatTime(longest.startNanos()));
  }

  LimitResult checkGoodput(double minFraction) {
    Optional<Measurement> median =
        Measurement.findMedian(
            members.parallelStream().flatMap(member -> measureGoodput(member).stream()));
    if (median.isEmpty()) {
      return LimitResult.compare(
          minFraction, median, "no member was unaffected for 2 s after the first 10 s");
    }
    // A group that sheds load has no backlog, and would pass.
    Optional<String> loadShedding = describeLoadShedding();
    return new LimitResult(
        median.get().value() >= minFraction && loadShedding.isEmpty(),
        minFraction,
        LimitResult.round(median.get().value()),
        loadShedding.orElse(median.get().detail()));
  }

  /** Divides the lowest rate in a window with a backlog throughout by the highest in any window. */
  private Optional<Measurement> measureGoodput(Incarnation member) {
    DeliveryTimes times = member.getHistory().getDeliveries().readTimes();
    var counts = new LongSummaryStatistics();
    var backlogStartsByCount = new TreeMap<Long, Long>();
    for (TimeSpan span : run.listUnaffectedSpans(member, measuredSpan)) {
      long backlogStartNanos = span.startNanos();
      for (long endNanos = span.startNanos();
          endNanos <= span.endNanos();
          endNanos += INTERVAL_NANOS) {
        long index = times.findLastIndex(endNanos);
        if (!TimeSpan.anyContains(waiting.findSpans(index, BACKLOG_AGE_NANOS), endNanos)) {
          backlogStartNanos = endNanos + INTERVAL_NANOS;
        }
        long startNanos = endNanos - WINDOW_NANOS;
        long count = index - times.findLastIndex(startNanos);
        if (startNanos >= span.startNanos()) {
          counts.accept(count);
        }
        if (startNanos >= backlogStartNanos) {
          backlogStartsByCount.putIfAbsent(count, startNanos);
        }
      }
    }
    Map.Entry<Long, Long> lowest = backlogStartsByCount.firstEntry();
    if (lowest == null) {
      return counts.getCount() == 0
          ? Optional.empty()
          : Optional.of(new Measurement(1, "no backlog lasted 2 s"));
    }
    return Optional.of(
        new Measurement(
            (double) lowest.getKey() / Math.max(1, counts.getMax()),
            "%s delivered %d messages/s from %s, and %d at best"
                .formatted(
                    member,
                    lowest.getKey() * SECOND / WINDOW_NANOS,
                    run.getTimeline().formatTime(lowest.getValue()),
                    counts.getMax() * SECOND / WINDOW_NANOS)));
  }

  private Optional<String> describeLoadShedding() {
    double unsentCount =
        run.getRecords().stream()
            .mapToDouble(machine -> machine.metrics().getOrDefault("unsent_message_count", 0.0))
            .sum();
    return unsentCount > 0
        ? Optional.of(Math.round(unsentCount) + " messages remained unsent at the end")
        : members.stream().flatMap(member -> describeRefusals(member).stream()).findFirst();
  }

  private Optional<String> describeRefusals(Incarnation sender) {
    List<TimeSpan> spans = run.listUnaffectedSpans(sender, measuredSpan);
    Set<Refusal> reasons = EnumSet.noneOf(Refusal.class);
    sender
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              if (send.result() < 0 && TimeSpan.anyContains(spans, send.timeNanos())) {
                reasons.add(Refusal.fromCode(send.result()));
              }
            });
    reasons.remove(Refusal.BACKPRESSURE);
    return reasons.isEmpty()
        ? Optional.empty()
        : Optional.of(sender + " refused sends with " + reasons);
  }
}
