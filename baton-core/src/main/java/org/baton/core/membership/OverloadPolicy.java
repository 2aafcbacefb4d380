package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.baton.api.Peer;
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

  /** Lags are measured at checkpoints, so smaller differences are noise. */
  private static final long LAG_RESOLUTION_NANOS = MILLISECONDS.toNanos(150);

  /** A new coordinator is overloaded by its handshakes, and its successor would be too. */
  private static final long MIN_COORDINATOR_NANOS_PER_VOTER = MILLISECONDS.toNanos(30);

  private record Backlog(Peer member, long lagSteps, long unconsumedSlots) {}

  private final Collection<HealthTable.Entry> entries;
  private final LagPolicy lags;

  private List<Peer> coordinators = List.of();
  private long coordinatorsChangedNanos;
  private long lastChangeNanos;

  /** {@code entries} is a live view. */
  OverloadPolicy(Collection<HealthTable.Entry> entries, LagPolicy lags) {
    this.lags = lags;
    this.entries = entries;
  }

  /** Returns nobody if the whole group is overloaded, because no demotion would help then. */
  List<Long> selectDemotions(Roster roster, int demotedCount, long nowNanos) {
    if (nowNanos - lastChangeNanos < CHANGE_INTERVAL_NANOS) {
      return List.of();
    }
    lastChangeNanos = nowNanos;

    List<Peer> exempt = listNewCoordinators(roster, nowNanos);
    List<Backlog> backlogs = new ArrayList<>();
    for (HealthTable.Entry entry : entries) {
      Status status = entry.getFreshStatus(nowNanos);
      if (status != null && status.overloaded() && roster.isEligible(entry.peer)) {
        long lagNanos = Math.max(lags.getLagNanos(status.consumedSlot(), entry.statusNanos), 0);
        backlogs.add(
            new Backlog(
                entry.peer,
                lagNanos / LAG_RESOLUTION_NANOS,
                status.executedSlot() - status.consumedSlot()));
      }
    }
    int voterCount = roster.getVoters().size();
    int budget = 2 * backlogs.size() > voterCount ? 0 : voterCount / VOTERS_PER_DEMOTION;
    return backlogs.stream()
        .filter(backlog -> !exempt.contains(backlog.member()))
        .sorted(
            Comparator.comparingLong(Backlog::lagSteps)
                .thenComparingLong(Backlog::unconsumedSlots)
                .reversed())
        .limit(Math.clamp(budget - demotedCount, 0, Math.ceilDiv(budget, CHANGES_PER_BUDGET)))
        .map(backlog -> backlog.member().id())
        .toList();
  }

  /** Returns the coordinators if they changed recently. */
  private List<Peer> listNewCoordinators(Roster roster, long nowNanos) {
    if (!coordinators.equals(roster.getCoordinators())) {
      coordinators = roster.getCoordinators();
      coordinatorsChangedNanos = nowNanos;
    }
    long minNanos = roster.getVoters().size() * MIN_COORDINATOR_NANOS_PER_VOTER;
    return nowNanos - coordinatorsChangedNanos < minNanos ? coordinators : List.of();
  }
}
