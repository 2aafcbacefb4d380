package org.baton.scenario.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.baton.api.Refusal;
import org.baton.checker.Incarnation;
import org.baton.checker.Timeline;

/** Describes the refused sends of a run, including those to which no limit applies. */
final class RefusalSummary {
  private static final int MAX_LINE_COUNT = 10;

  private record Entry(Incarnation member, Refusal reason, LongSummaryStatistics times) {}

  private RefusalSummary() {}

  /** Returns a line for each of the ten pairs of member and reason with the most refusals. */
  static List<String> describeRefusals(Timeline timeline) {
    List<Entry> entries = new ArrayList<>();
    for (Incarnation member : timeline.getMembers()) {
      Map<Refusal, LongSummaryStatistics> timesByReason = new EnumMap<>(Refusal.class);
      member
          .getHistory()
          .getSends()
          .forEachSend(
              send -> {
                if (send.result() < 0) {
                  timesByReason
                      .computeIfAbsent(
                          Refusal.fromCode(send.result()), _ -> new LongSummaryStatistics())
                      .accept(send.timeNanos());
                }
              });
      timesByReason.forEach((reason, times) -> entries.add(new Entry(member, reason, times)));
    }
    return entries.stream()
        .sorted(Comparator.comparingLong(entry -> -entry.times().getCount()))
        .limit(MAX_LINE_COUNT)
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    "%s refused %,d sends with %s from %s to %s",
                    entry.member(),
                    entry.times().getCount(),
                    entry.reason(),
                    timeline.formatTime(entry.times().getMin()),
                    timeline.formatTime(entry.times().getMax())))
        .toList();
  }
}
