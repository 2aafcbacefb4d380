package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/**
 * Demotes a few overloaded members, so that they only receive. One slow relay would otherwise delay
 * its whole subtree, and fall further behind itself.
 */
final class OverloadPolicy {
  /** The others take over the relaying, so at most one voter in this many is demoted. */
  private static final int VOTERS_PER_DEMOTION = 12;

  /** Long, because the demotion itself ends the overload. */
  private static final long MIN_DEMOTION_NANOS = SECONDS.toNanos(120);

  private static final long CHANGE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final HealthTable health;
  private final Map<Long, Long> demotionNanos = new HashMap<>();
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
    demotionNanos.values().removeIf(nanos -> nowNanos - nanos > MIN_DEMOTION_NANOS);
    List<Long> overloadedIds =
        health.listIds(
            entry -> {
              Status status = entry.getFreshStatus(nowNanos);
              return status != null && status.overloaded() && roster.isEligible(entry.peer);
            });
    int voterCount = roster.getVoters().size();
    int budget =
        3 * overloadedIds.size() > voterCount ? 0 : voterCount / VOTERS_PER_DEMOTION - demotedCount;
    List<Long> selectedIds = overloadedIds.subList(0, Math.clamp(budget, 0, overloadedIds.size()));
    selectedIds.forEach(id -> demotionNanos.put(id, nowNanos));
    return selectedIds;
  }

  boolean keepsDemoted(Peer member) {
    return demotionNanos.containsKey(member.id());
  }
}
