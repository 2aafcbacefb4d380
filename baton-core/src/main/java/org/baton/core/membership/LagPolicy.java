package org.baton.core.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.baton.core.block.Lanes;
import org.baton.core.state.Removal;
import org.baton.core.transfer.SnapshotDelay;
import org.baton.spi.Roster;

/**
 * Decides when senders wait for slow members, and when a slow member is evicted.
 *
 * <p>The slowest tenth of the voters may lag without slowing anyone, up to the retention limit.
 * When more members lag, the group is overloaded, and evicting them would only shrink it: senders
 * are throttled instead. Overload lasts until they have not been throttled for 10 s. Meanwhile, a
 * member is evicted only if it consumes nothing, or if a minority blocks the senders for 10 s.
 */
final class LagPolicy {
  /** Above the lag that a tolerated pause leaves behind. */
  static final long THROTTLE_LAG_NANOS = MILLISECONDS.toNanos(1300);

  private static final long EVICTION_LAG_NANOS = SECONDS.toNanos(10);
  private static final long BUDGET_PERIOD_NANOS = SECONDS.toNanos(30);
  private static final long CAUGHT_UP_LAG_NANOS = MILLISECONDS.toNanos(500);
  private static final long CATCH_UP_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final int TOLERATED_FRACTION = 10;
  private static final int TOLERATED_SLOWDOWN = 3;

  /** A laggard is evicted before the retention limit is reached, where senders are throttled. */
  private static final double EVICTION_RETENTION_FRACTION = 0.75;

  /** When this member executed a slot, and how many block bytes it had stored by then. */
  private record Sample(long nanos, long storedBytes) {}

  record Assessment(long stableSlot, boolean throttled, List<Removal> removals) {}

  private final Collection<HealthTable.Entry> entries;
  private final long retentionBytes;
  private final TreeMap<Long, Sample> samples = new TreeMap<>();
  private final Map<Long, Long> evictionNanos = new HashMap<>();
  private long throttledNanos = Long.MIN_VALUE / 2;
  private long assessedNanos = Long.MIN_VALUE / 2;
  private long overloadEndNanos;
  private long unthrottledNanos;
  private long unblockedNanos;

  /** {@code entries} is a live view. */
  LagPolicy(Collection<HealthTable.Entry> entries, long retentionBytes) {
    this.entries = entries;
    this.retentionBytes = retentionBytes;
  }

  /** Every member records samples, because any member may have to lead. */
  void recordSample(long executedSlot, long nowNanos, long storedBytes, boolean throttled) {
    if (throttled) {
      throttledNanos = nowNanos;
    }
    samples.putIfAbsent(executedSlot, new Sample(nowNanos, storedBytes));
    while (nowNanos - samples.firstEntry().getValue().nanos()
            > 2 * EVICTION_LAG_NANOS + SnapshotDelay.MAX_NANOS
        && samples.size() > 1) {
      samples.pollFirstEntry();
    }
  }

  /** Under overload every application may lag, and the roles need only the log. */
  boolean canTakeRoles(HealthTable.Entry entry, long nowNanos) {
    Status status = requireNonNull(entry.status);
    long slotIndex = nowNanos < overloadEndNanos ? status.executedSlot() : status.consumedSlot();
    return getLagNanos(slotIndex, entry.statusNanos) < CAUGHT_UP_LAG_NANOS;
  }

  /** A learner cannot catch up with a group that runs at its capacity, so it waits only briefly. */
  boolean isPromotable(HealthTable.Entry entry, long nowNanos) {
    long lagNanos = getLagNanos(requireNonNull(entry.status).consumedSlot(), entry.statusNanos);
    return lagNanos < CAUGHT_UP_LAG_NANOS
        || (nowNanos - entry.readySinceNanos > CATCH_UP_TIMEOUT_NANOS
            && (nowNanos < overloadEndNanos || lagNanos < EVICTION_LAG_NANOS / 2));
  }

  /** Returns how many voters may lag without slowing the others. */
  static int getToleratedCount(Roster roster) {
    return Math.max(roster.getVoters().size() / TOLERATED_FRACTION, 1);
  }

  /** Starts or extends an overload. */
  void recordOverload(long nowNanos) {
    overloadEndNanos = nowNanos + EVICTION_LAG_NANOS;
  }

  Assessment assess(Roster roster, long nowNanos, Lanes.Statistics own) {
    long stableSlot = Long.MAX_VALUE;
    int reportingCount = 0;
    List<HealthTable.Entry> laggards = new ArrayList<>();
    List<HealthTable.Entry> delayedBySnapshots = new ArrayList<>();
    boolean retentionExceeded = own.retainedBytes() > retentionBytes;
    List<Removal> removals = new ArrayList<>();

    for (HealthTable.Entry entry : entries) {
      stableSlot = Math.min(stableSlot, entry.status == null ? 0 : entry.status.executedSlot());
      Status status = entry.getFreshStatus(nowNanos);
      if (!roster.isVoter(entry.peer.id())) {
        findLearnerRemoval(entry, nowNanos, own).ifPresent(removals::add);
      } else if (status != null) {
        reportingCount++;
        retentionExceeded |= status.retainedBytes() > retentionBytes;
        if (getUnexplainedLagNanos(entry) > THROTTLE_LAG_NANOS) {
          laggards.add(entry);
        } else if (status.snapshotDelayNanos() > 0) {
          delayedBySnapshots.add(entry);
        }
      }
    }
    int voterCount = roster.getVoters().size();
    int toleratedCount = getToleratedCount(roster);
    boolean overloaded = laggards.size() > toleratedCount || laggards.size() == voterCount;
    boolean throttled = overloaded || retentionExceeded;
    boolean majorityKeepsUp = 2 * (reportingCount - laggards.size()) >= voterCount;
    updateOverload(overloaded, throttled, majorityKeepsUp, nowNanos);

    if (!majorityKeepsUp || (nowNanos < overloadEndNanos && !isBlockedByMinority(nowNanos))) {
      laggards.removeIf(entry -> !hasStoppedConsuming(entry));
    }
    if (voterCount > 1 && 2 * (reportingCount - laggards.size()) >= voterCount) {
      // The retention limit applies whatever has caused the lag.
      laggards.addAll(delayedBySnapshots);
      for (HealthTable.Entry entry : laggards) {
        findLagRemoval(entry, requireNonNull(entry.status).consumedSlot(), own)
            .filter(
                removal ->
                    hasStoppedConsuming(entry) || spendBudget(removal, toleratedCount, nowNanos))
            .ifPresent(removals::add);
      }
    }
    return new Assessment(stableSlot, throttled, removals);
  }

  /** No throttle lets such a member catch up, so keeping it would only stop the senders. */
  private static boolean hasStoppedConsuming(HealthTable.Entry entry) {
    long receivingNanos = Math.max(entry.receivingNanos, entry.observedSinceNanos);
    return entry.statusNanos - Math.min(entry.consumedNanos, receivingNanos) >= EVICTION_LAG_NANOS;
  }

  private void updateOverload(
      boolean overloaded, boolean throttled, boolean majorityKeepsUp, long nowNanos) {
    boolean isNewLeader = nowNanos - assessedNanos > CAUGHT_UP_LAG_NANOS;
    assessedNanos = nowNanos;
    if (isNewLeader) {
      overloadEndNanos = throttledNanos + EVICTION_LAG_NANOS;
    }
    if (overloaded || (throttled && nowNanos < overloadEndNanos)) {
      recordOverload(nowNanos);
    }
    if (isNewLeader || !throttled) {
      unthrottledNanos = nowNanos;
    }
    if (isNewLeader || !throttled || !majorityKeepsUp) {
      unblockedNanos = nowNanos;
    }
  }

  /** The limit grows with the time that the majority itself needed for the backlog. */
  private boolean isBlockedByMinority(long nowNanos) {
    long majorityNanos = unblockedNanos - unthrottledNanos;
    return nowNanos - unblockedNanos > EVICTION_LAG_NANOS + TOLERATED_SLOWDOWN * majorityNanos;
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
    // Until then, the member may only be the first of many to lag.
    if (lagNanos <= 2 * THROTTLE_LAG_NANOS) {
      return Optional.empty();
    }
    long lagBytes = own.storedBytes() - samples.higherEntry(slotIndex).getValue().storedBytes();
    if (lagNanos - requireNonNull(entry.status).snapshotDelayNanos() <= EVICTION_LAG_NANOS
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

  /** Returns the lag of the member's application, less the part that its snapshots explain. */
  long getUnexplainedLagNanos(HealthTable.Entry entry) {
    Status status = requireNonNull(entry.status);
    return getLagNanos(status.consumedSlot(), entry.statusNanos) - status.snapshotDelayNanos();
  }

  long getLagNanos(long slotIndex, long reportNanos) {
    Map.Entry<Long, Sample> next = samples.higherEntry(slotIndex);
    return next == null ? 0 : reportNanos - next.getValue().nanos();
  }
}
