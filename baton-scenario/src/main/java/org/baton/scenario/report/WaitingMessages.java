package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.MILLISECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;

/**
 * Tells when messages waited at a member. A message waits from its scheduled time until the member
 * delivers it, or until its sender is affected or stops.
 */
final class WaitingMessages {
  private final long startNanos;
  private final int millisecondCount;

  /**
   * The key is the time until which messages can wait. The value has, for each millisecond of the
   * run, the highest index among those that were scheduled by then.
   */
  private final Map<Long, long[]> highestIndexesByExpiry = new HashMap<>();

  WaitingMessages(Run run) {
    Timeline timeline = run.getTimeline();
    startNanos = MemberLatencies.getInterval(run.getStartNanos()).startNanos();
    var whole = new TimeSpan(startNanos, timeline.getFaultLog().endNanos());
    millisecondCount = Math.toIntExact(whole.getDurationNanos() / MILLISECOND + 2);
    for (Incarnation sender : timeline.getMembers()) {
      NavigableSet<Long> unsentTimes = ScheduledMessages.findUnsentTimes(sender);
      for (TimeSpan span : run.listUnaffectedSpans(sender, whole)) {
        ScheduledMessages.forEachMessage(timeline, sender, createCollector(span));
        if (!unsentTimes.isEmpty()) {
          // A sender discards its backlog when the load ends.
          var loadSpan =
              new TimeSpan(span.startNanos(), Math.min(span.endNanos(), run.getLoadEndNanos()));
          unsentTimes.forEach(
              timeNanos ->
                  createCollector(loadSpan).visit(timeNanos, ScheduledMessages.UNDELIVERED));
        }
      }
    }
    highestIndexesByExpiry.values().forEach(indexes -> Arrays.parallelPrefix(indexes, Math::max));
  }

  private ScheduledMessages.Visitor createCollector(TimeSpan span) {
    long[] indexes =
        highestIndexesByExpiry.computeIfAbsent(span.endNanos(), _ -> new long[millisecondCount]);
    return (scheduledNanos, index) -> {
      if (span.contains(scheduledNanos)) {
        int millisecond = (int) Math.ceilDiv(scheduledNanos - startNanos, MILLISECOND);
        indexes[millisecond] = Math.max(indexes[millisecond], index);
      }
    };
  }

  /**
   * Returns the spans in which a message after {@code deliveredIndex} has waited {@code
   * minAgeNanos}.
   */
  List<TimeSpan> findSpans(long deliveredIndex, long minAgeNanos) {
    List<TimeSpan> spans = new ArrayList<>();
    highestIndexesByExpiry.forEach(
        (expiryNanos, indexes) -> {
          long waitNanos =
              startNanos + findFirstAbove(indexes, deliveredIndex) * MILLISECOND + minAgeNanos;
          if (waitNanos < expiryNanos) {
            spans.add(new TimeSpan(waitNanos, expiryNanos));
          }
        });
    return TimeSpan.merge(spans, 0);
  }

  private static int findFirstAbove(long[] sortedValues, long threshold) {
    int low = 0;
    int high = sortedValues.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sortedValues[middle] > threshold) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
