package org.baton.scenario.report;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.checker.history.DeliveryTimes;
import org.baton.checker.history.LatencyLog;

/**
 * The messages of some senders in some intervals. A recorded histogram mixes all senders, so their
 * latencies are computed from each message's index, and the time at which a member delivered it.
 */
final class MessageSubset {
  interface IntervalVisitor {
    void visit(TimeSpan interval, long maxNanos, Histogram histogram);
  }

  /** A message is its index, above the nanoseconds from the start of its interval. */
  private static final int OFFSET_BITS = 27;

  private final Map<TimeSpan, long[]> sortedMessages = new HashMap<>();

  MessageSubset(
      Timeline timeline, Set<TimeSpan> intervals, BiPredicate<Incarnation, TimeSpan> isSelected) {
    Map<TimeSpan, LongStream.Builder> builders = new HashMap<>();
    intervals.forEach(interval -> builders.put(interval, LongStream.builder()));
    for (Incarnation sender : timeline.getMembers()) {
      ScheduledMessages.forEachMessage(
          timeline,
          sender,
          (scheduledNanos, index) -> {
            TimeSpan interval = MemberLatencies.getInterval(scheduledNanos);
            LongStream.Builder builder = builders.get(interval);
            if (builder != null
                && index != ScheduledMessages.UNDELIVERED
                && isSelected.test(sender, interval)) {
              builder.add(index << OFFSET_BITS | (scheduledNanos - interval.startNanos()));
            }
          });
    }
    builders.forEach(
        (interval, builder) -> sortedMessages.put(interval, builder.build().sorted().toArray()));
  }

  /** Visits every interval, or none if the history of {@code receiver} has no delivery times. */
  void measureLatencies(Incarnation receiver, IntervalVisitor visitor) {
    DeliveryTimes times = receiver.getHistory().getDeliveries().readTimes();
    if (times.getStepCount() > 1) {
      sortedMessages.forEach(
          (interval, messages) -> measureInterval(times, interval, messages, visitor));
    }
  }

  private static void measureInterval(
      DeliveryTimes times, TimeSpan interval, long[] messages, IntervalVisitor visitor) {
    Histogram histogram = LatencyLog.createHistogram();
    long maxNanos = 0;
    int step = 0;
    for (long message : messages) {
      long index = message >>> OFFSET_BITS;
      if (index > times.getLastIndex(step)) {
        step = times.findStep(index);
      }
      if (step == times.getStepCount()) {
        break;
      }
      if (step > 0) {
        long scheduledNanos = interval.startNanos() + (message & ((1L << OFFSET_BITS) - 1));
        long latencyNanos = Math.max(0, times.getTimeNanos(step) - scheduledNanos);
        histogram.recordValue(latencyNanos);
        maxNanos = Math.max(maxNanos, latencyNanos);
      }
    }
    visitor.visit(interval, maxNanos, histogram);
  }
}
