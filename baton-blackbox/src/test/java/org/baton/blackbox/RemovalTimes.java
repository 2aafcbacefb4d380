package org.baton.blackbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.ViewChanged;

/**
 * Bounds the time from a crash to the new view without comparing clocks. The victim was alive when
 * a survivor sent the last of its messages that the victim delivered.
 */
final class RemovalTimes {
  private RemovalTimes() {}

  /** Returns one line for each crashed member that a running group has removed. */
  static List<String> describeRemovals(List<History> histories) {
    List<String> lines = new ArrayList<>();
    for (History victim : histories) {
      if (victim.contains(Terminated.class) || victim.contains(Finished.class)) {
        continue;
      }
      Map<Long, Long> lastTokens = new HashMap<>();
      victim.select(Delivered.class).forEach(d -> lastTokens.put(d.id().senderId(), d.token()));
      LongSummaryStatistics bounds = new LongSummaryStatistics();
      for (History survivor : histories) {
        Long token = lastTokens.get(survivor.getMemberId());
        if (token != null) {
          measureRemoval(survivor, token, victim.getMemberId()).ifPresent(bounds);
        }
      }
      if (bounds.getCount() > 0) {
        lines.add(
            "%s crashed, and %d survivors had the new view after at most %d ms"
                .formatted(victim.name(), bounds.getCount(), bounds.getMax()));
      }
    }
    return lines;
  }

  /** Returns the milliseconds from the send of {@code token} to the removal of {@code victimId}. */
  private static OptionalLong measureRemoval(History survivor, long token, long victimId) {
    long sendMillis = 0;
    boolean wasInView = false;
    for (Entry entry : survivor.entries()) {
      if (entry.event() instanceof Sent sent && sent.token() == token) {
        sendMillis = entry.millis();
      } else if (entry.event() instanceof ViewChanged change) {
        boolean inView = History.getIds(change.view()).contains(victimId);
        if (wasInView && !inView) {
          return OptionalLong.of(entry.millis() - sendMillis);
        }
        wasInView = inView;
      }
    }
    return OptionalLong.empty();
  }
}
