package org.baton.core.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.baton.core.block.Lanes;
import org.baton.core.flow.Flow;
import org.baton.core.state.Removal;
import org.baton.spi.Roster;

/** Decides when a member has caught up, and when a learner is too far behind. */
final class LagPolicy {
  private static final long EVICTION_LAG_NANOS = SECONDS.toNanos(10);
  private static final long CAUGHT_UP_LAG_NANOS = MILLISECONDS.toNanos(500);
  private static final long CATCH_UP_TIMEOUT_NANOS = SECONDS.toNanos(3);

  record Assessment(long stableSlot, List<Removal> removals) {}

  private final Collection<HealthTable.Entry> entries;
  private final Flow flow;
  private final long retentionBytes;

  /** {@code entries} is a live view. */
  LagPolicy(Collection<HealthTable.Entry> entries, Flow flow, long retentionBytes) {
    this.entries = entries;
    this.flow = flow;
    this.retentionBytes = retentionBytes;
  }

  boolean canTakeRoles(HealthTable.Entry entry) {
    return getLagNanos(requireNonNull(entry.status).consumedSlot(), entry.statusNanos)
        < CAUGHT_UP_LAG_NANOS;
  }

  /** A learner cannot catch up with a group that runs at its capacity, so it waits only briefly. */
  boolean isPromotable(HealthTable.Entry entry, long nowNanos) {
    long lagNanos = getLagNanos(requireNonNull(entry.status).consumedSlot(), entry.statusNanos);
    return lagNanos < CAUGHT_UP_LAG_NANOS
        || (nowNanos - entry.readySinceNanos > CATCH_UP_TIMEOUT_NANOS
            && (flow.isThrottled() || lagNanos < EVICTION_LAG_NANOS / 2));
  }

  Assessment assess(Roster roster, long nowNanos, Lanes.Statistics own) {
    long stableSlot = Long.MAX_VALUE;
    List<Removal> removals = new ArrayList<>();
    for (HealthTable.Entry entry : entries) {
      stableSlot = Math.min(stableSlot, entry.status == null ? 0 : entry.status.executedSlot());
      if (!roster.isVoter(entry.peer.id())) {
        findLearnerRemoval(entry, nowNanos, own).ifPresent(removals::add);
      }
    }
    return new Assessment(stableSlot, removals);
  }

  long getLagNanos(long slotIndex, long reportNanos) {
    return flow.getLag(slotIndex, reportNanos).nanos();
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
    long lagNanos = getLagNanos(status.executedSlot(), entry.statusNanos);
    String reason = "it lags by " + NANOSECONDS.toMillis(lagNanos) + " ms";
    return lagNanos > EVICTION_LAG_NANOS
        ? Optional.of(new Removal(entry.peer.id(), false, reason))
        : Optional.empty();
  }
}
