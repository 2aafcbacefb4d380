package org.baton.scenario.report;

import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.history.LatencyLog;

/** One member's latencies and deliveries by interval. Histograms are decoded per query. */
final class MemberLatencies {
  /** Latencies in milliseconds. */
  record Summary(Incarnation member, double p50, double p99, double p999, double max) {}

  /** The deliveries of one interval of delivery time. */
  record Deliveries(long count, long maxGapNanos) {}

  private record Part(long maxNanos, Supplier<Histogram> histogram) {}

  private final Incarnation member;
  private final NavigableMap<Long, List<Part>> parts = new TreeMap<>();
  private final NavigableMap<Long, Deliveries> deliveries;

  MemberLatencies(Incarnation member) {
    this.member = member;
    deliveries = new TreeMap<>();
    LatencyLog log = member.getHistory().getLatencies();
    log.forEachHistogram(
        (startNanos, maxNanos, histogram) ->
            parts
                .computeIfAbsent(startNanos, _ -> new ArrayList<>(1))
                .add(new Part(maxNanos, histogram)));
    log.forEachInterval(
        (startNanos, count, maxGapNanos) ->
            deliveries.merge(
                startNanos,
                new Deliveries(count, maxGapNanos),
                (a, b) ->
                    new Deliveries(
                        a.count() + b.count(), Math.max(a.maxGapNanos(), b.maxGapNanos()))));
  }

  private MemberLatencies(MemberLatencies original) {
    member = original.member;
    deliveries = original.deliveries;
    parts.putAll(original.parts);
  }

  /** Returns a copy in which the intervals of {@code subset} have only its messages. */
  MemberLatencies restrictTo(MessageSubset subset) {
    var copy = new MemberLatencies(this);
    subset.measureLatencies(member, copy::replaceInterval);
    return copy;
  }

  private void replaceInterval(TimeSpan interval, long maxNanos, Histogram histogram) {
    parts.remove(interval.startNanos());
    if (histogram.getTotalCount() > 0) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      byte[] encoded = Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
      parts.put(
          interval.startNanos(),
          List.of(
              new Part(
                  maxNanos, () -> Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0))));
    }
  }

  static TimeSpan getInterval(long timeNanos) {
    long startNanos = Math.floorDiv(timeNanos, INTERVAL_NANOS) * INTERVAL_NANOS;
    return new TimeSpan(startNanos, startNanos + INTERVAL_NANOS);
  }

  private static <V> NavigableMap<Long, V> selectOverlapping(
      NavigableMap<Long, V> intervals, TimeSpan span) {
    long startNanos = getInterval(span.startNanos()).startNanos();
    return intervals.subMap(startNanos, true, Math.max(startNanos, span.endNanos()), false);
  }

  /**
   * Returns the intervals that overlap {@code span} and in which delivered messages were scheduled.
   */
  Stream<TimeSpan> listIntervals(TimeSpan span) {
    return selectOverlapping(parts, span).keySet().stream().map(MemberLatencies::getInterval);
  }

  /** Returns the number of delivered messages that were scheduled in {@code interval}. */
  long countMessages(TimeSpan interval) {
    return parts.getOrDefault(interval.startNanos(), List.of()).stream()
        .mapToLong(part -> part.histogram().get().getTotalCount())
        .sum();
  }

  long getMaxNanos(TimeSpan interval) {
    return parts.getOrDefault(interval.startNanos(), List.of()).stream()
        .mapToLong(Part::maxNanos)
        .max()
        .orElse(0);
  }

  /**
   * Summarizes the messages scheduled in the intervals of {@code span} that pass {@code filter}.
   */
  Optional<Summary> summarize(TimeSpan span, Predicate<TimeSpan> filter) {
    Histogram sum = null;
    long maxNanos = 0;
    for (var entry : selectOverlapping(parts, span).entrySet()) {
      for (Part part :
          filter.test(getInterval(entry.getKey())) ? entry.getValue() : List.<Part>of()) {
        maxNanos = Math.max(maxNanos, part.maxNanos());
        if (sum == null) {
          sum = part.histogram().get();
          sum.setAutoResize(true);
        } else {
          sum.add(part.histogram().get());
        }
      }
    }
    return sum == null
        ? Optional.empty()
        : Optional.of(
            new Summary(
                member,
                getPercentileMs(sum, 50, maxNanos),
                getPercentileMs(sum, 99, maxNanos),
                getPercentileMs(sum, 99.9, maxNanos),
                maxNanos / 1e6));
  }

  private static double getPercentileMs(Histogram histogram, double percentile, long maxNanos) {
    return Math.min(histogram.getValueAtPercentile(percentile), maxNanos) / 1e6;
  }

  /** Returns the deliveries per second in {@code span}, which consists of whole intervals. */
  double measureRate(TimeSpan span) {
    return 1e9
        * getDeliveries(span).values().stream().mapToLong(Deliveries::count).sum()
        / span.getDurationNanos();
  }

  /** Returns the deliveries made in the intervals that overlap {@code span}, by interval start. */
  NavigableMap<Long, Deliveries> getDeliveries(TimeSpan span) {
    return selectOverlapping(deliveries, span);
  }
}
