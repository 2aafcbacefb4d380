package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.spi.Roster;

/**
 * Demotes a few overloaded members, so that they only receive. One slow relay would otherwise delay
 * its whole subtree, and fall further behind itself.
 */
final class OverloadPolicy {
  /** The others take over the relaying, so only one voter in this many is demoted. */
  private static final int VOTERS_PER_DEMOTION = 8;

  /** Spreads the demotions over time, so that they go to the members that stay slowest. */
  private static final int CHANGES_PER_BUDGET = 6;

  private static final long CHANGE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final HealthTable health;

  private long lastChangeNanos;

  OverloadPolicy(HealthTable health) {
    this.health = health;
  }

  /** Returns nobody if the whole group is overloaded, because no demotion would help then. */
  List<Long> selectDemotions(Roster roster, int demotedCount, long nowNanos) {
    if (nowNanos - lastChangeNanos < CHANGE_INTERVAL_NANOS) {
      return List.of();
    }
    lastChangeNanos = nowNanos;

    Map<Long, Long> backlogs = new LinkedHashMap<>();
    for (HealthTable.Entry entry : health.getEntries()) {
      Status status = entry.getFreshStatus(nowNanos);
      if (status != null && status.overloaded() && roster.isEligible(entry.peer)) {
        backlogs.put(entry.peer.id(), status.executedSlot() - status.consumedSlot());
      }
    }
    int voterCount = roster.getVoters().size();
    int budget = 2 * backlogs.size() > voterCount ? 0 : voterCount / VOTERS_PER_DEMOTION;
    return backlogs.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(Math.clamp(budget - demotedCount, 0, Math.ceilDiv(budget, CHANGES_PER_BUDGET)))
        .map(Map.Entry::getKey)
        .toList();
  }
}
