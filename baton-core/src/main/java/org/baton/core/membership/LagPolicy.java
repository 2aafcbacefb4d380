package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.baton.core.block.Lanes;
import org.baton.core.state.Removal;
import org.baton.spi.Roster;

/**
 * Decides when senders wait for slow members, and when a slow member is evicted.
 *
 * <p>The slowest tenth of the voters may lag without slowing anyone, up to the retention limit.
 * When more members lag, the group is overloaded, and evicting them would only shrink it: senders
 * are throttled instead.
 */
final class LagPolicy {
  /** Above the lag that a tolerated pause leaves behind. */
  static final long THROTTLE_LAG_NANOS = MILLISECONDS.toNanos(1300);

  private static final long EVICTION_LAG_NANOS = SECONDS.toNanos(10);
  private static final long BUDGET_PERIOD_NANOS = SECONDS.toNanos(30);
  private static final long CAUGHT_UP_LAG_NANOS = MILLISECONDS.toNanos(500);
  private static final int TOLERATED_FRACTION = 10;

  /** A laggard is evicted before the retention limit is reached, where senders are throttled. */
  private static final double EVICTION_RETENTION_FRACTION = 0.75;

  /** When this member executed a slot, and how many block bytes it had stored by then. */
  private record Sample(long nanos, long storedBytes) {}

  record Assessment(long stableSlot, boolean throttled, List<Removal> removals) {}

  private final HealthTable health;
  private final long retentionBytes;
  private final TreeMap<Long, Sample> samples = new TreeMap<>();
  private final Map<Long, Long> evictionNanos = new HashMap<>();

  LagPolicy(HealthTable health, long retentionBytes) {
    this.health = health;
    this.retentionBytes = retentionBytes;
  }

  /** Every member records samples, because any member may have to lead. */
  void recordSample(long executedSlot, long nowNanos, long storedBytes) {
    samples.putIfAbsent(executedSlot, new Sample(nowNanos, storedBytes));
    while (nowNanos - samples.firstEntry().getValue().nanos() > 2 * EVICTION_LAG_NANOS
        && samples.size() > 1) {
      samples.pollFirstEntry();
    }
  }

  boolean isCaughtUp(HealthTable.Entry entry) {
    Status status = entry.status;
    return status != null
        && getLagNanos(status.consumedSlot(), entry.statusNanos) < CAUGHT_UP_LAG_NANOS;
  }

  Assessment assess(Roster roster, long nowNanos, Lanes.Statistics own) {
    long stableSlot = Long.MAX_VALUE;
    int laggingCount = 0;
    boolean retentionExceeded = own.retainedBytes() > retentionBytes;
    List<Removal> removals = new ArrayList<>();
    List<Removal> voterRemovals = new ArrayList<>();
    for (HealthTable.Entry entry : health.getEntries()) {
      stableSlot = Math.min(stableSlot, entry.status == null ? 0 : entry.status.executedSlot());
      Status status = entry.getFreshStatus(nowNanos);
      if (!roster.isVoter(entry.peer.id())) {
        findLearnerRemoval(entry, nowNanos, own).ifPresent(removals::add);
      } else if (status != null) {
        retentionExceeded |= status.retainedBytes() > retentionBytes;
        if (getLagNanos(status.consumedSlot(), entry.statusNanos) > THROTTLE_LAG_NANOS) {
          laggingCount++;
          findLagRemoval(entry, status.consumedSlot(), own).ifPresent(voterRemovals::add);
        }
      }
    }
    int voterCount = roster.getVoters().size();
    int toleratedCount = Math.max(voterCount / TOLERATED_FRACTION, 1);
    if (2 * laggingCount <= voterCount) {
      voterRemovals.stream()
          .filter(removal -> spendBudget(removal, toleratedCount, nowNanos))
          .forEach(removals::add);
    }
    boolean overloaded = laggingCount > toleratedCount || laggingCount == voterCount;
    return new Assessment(stableSlot, overloaded || retentionExceeded, removals);
  }

  /** A learner consumes nothing until its snapshot arrives, so that wait is limited by size. */
  private Optional<Removal> findLearnerRemoval(
      HealthTable.Entry entry, long nowNanos, Lanes.Statistics own) {
    Status status = entry.status;
    if (status == null) {
      return nowNanos - entry.responsiveSinceNanos > EVICTION_LAG_NANOS
          ? Optional.of(
              new Removal(entry.peer.id(), false, "it never reported after its admission"))
          : Optional.empty();
    }
    if (status.retainedBytes() - own.retainedBytes() > retentionBytes) {
      String reason = "it retained " + status.retainedBytes() + " bytes without catching up";
      return Optional.of(new Removal(entry.peer.id(), false, reason));
    }
    return findLagRemoval(entry, status.executedSlot(), own);
  }

  private Optional<Removal> findLagRemoval(
      HealthTable.Entry entry, long slotIndex, Lanes.Statistics own) {
    long lagNanos = getLagNanos(slotIndex, entry.statusNanos);
    if (lagNanos <= THROTTLE_LAG_NANOS) {
      return Optional.empty();
    }
    long lagBytes = own.storedBytes() - samples.higherEntry(slotIndex).getValue().storedBytes();
    if (lagNanos <= EVICTION_LAG_NANOS
        && lagBytes <= retentionBytes * EVICTION_RETENTION_FRACTION) {
      return Optional.empty();
    }
    String reason =
        "it lags by " + NANOSECONDS.toMillis(lagNanos) + " ms and " + lagBytes + " bytes";
    return Optional.of(new Removal(entry.peer.id(), false, reason));
  }

  private boolean spendBudget(Removal removal, int budget, long nowNanos) {
    evictionNanos.values().removeIf(nanos -> nowNanos - nanos > BUDGET_PERIOD_NANOS);
    if (evictionNanos.size() < budget) {
      evictionNanos.putIfAbsent(removal.memberId(), nowNanos);
    }
    return evictionNanos.containsKey(removal.memberId());
  }

  long getLagNanos(long slotIndex, long reportNanos) {
    Map.Entry<Long, Sample> next = samples.higherEntry(slotIndex);
    return next == null ? 0 : reportNanos - next.getValue().nanos();
  }
}
