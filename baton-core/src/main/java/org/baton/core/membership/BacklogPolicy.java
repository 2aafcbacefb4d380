package org.baton.core.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.List;
import org.baton.spi.Roster;

/**
 * Keeps the applications' backlogs short, because a view queues behind them. See
 * journal/backlog-control.md.
 *
 * <p>Senders may run ahead of a busy member by what it consumes in {@link #BACKLOG_NANOS}. That
 * applies only if more than a tenth of the voters are busy, or if the group is saturated anyway. A
 * member below half of their rate is left to {@link LagPolicy}.
 */
final class BacklogPolicy {
  /** A member that lags behind the coordinator by more than this is not idle. */
  static final long BUSY_LAG_NANOS = MILLISECONDS.toNanos(500);

  /** The same for an application, behind its own member. */
  private static final long BUSY_APPLICATION_LAG_NANOS = MILLISECONDS.toNanos(150);

  private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(1200);

  /** Above a tolerated pause plus the interval between two reports. */
  private static final long PROBABLE_CRASH_SILENCE_NANOS = MILLISECONDS.toNanos(1500);

  /**
   * @param maxIndex senders wait while the ordered index is above this
   * @param throttled senders wait until the next assessment
   */
  record Assessment(long maxIndex, boolean throttled) {}

  private final Collection<HealthTable.Entry> entries;
  private final LagPolicy lags;
  private final SaturationGauge saturation = new SaturationGauge();

  /** {@code entries} is a live view. */
  BacklogPolicy(Collection<HealthTable.Entry> entries, LagPolicy lags) {
    this.entries = entries;
    this.lags = lags;
  }

  Assessment assess(Roster roster, long nowNanos) {
    List<HealthTable.Entry> voters =
        entries.stream()
            .filter(
                entry -> roster.isVoter(entry.peer.id()) && entry.getFreshStatus(nowNanos) != null)
            .toList();
    if (voters.isEmpty()) {
      return new Assessment(Long.MAX_VALUE, false);
    }
    updateSaturation(voters, nowNanos);
    boolean expectsEviction =
        entries.stream()
            .anyMatch(
                entry ->
                    entry.down || entry.getSilenceNanos(nowNanos) > PROBABLE_CRASH_SILENCE_NANOS);
    return new Assessment(
        computeMaxIndex(voters, LagPolicy.getToleratedCount(roster), nowNanos),
        expectsEviction && voters.stream().anyMatch(this::isDrainingBacklog));
  }

  /** Standbys do this too, so that a new leader knows the rates. */
  void recordReport(HealthTable.Entry entry) {
    Status status = getStatus(entry);
    if (status.ready()) {
      long lagNanos = lags.getLagNanos(status.consumedSlot(), entry.statusNanos);
      long executionLagNanos = lags.getLagNanos(status.executedSlot(), entry.statusNanos);
      boolean busy =
          lagNanos > BUSY_LAG_NANOS || lagNanos - executionLagNanos > BUSY_APPLICATION_LAG_NANOS;
      entry.rate.recordReport(status.consumedIndex(), busy, entry.statusNanos);
    }
  }

  private long computeMaxIndex(List<HealthTable.Entry> voters, int toleratedCount, long nowNanos) {
    List<HealthTable.Entry> busy =
        voters.stream().filter(voter -> voter.rate.isKnown(nowNanos)).toList();
    long groupBacklog =
        saturation.isSaturated() ? saturation.getMessageCount(BACKLOG_NANOS) : Long.MAX_VALUE;
    long minBacklog =
        busy.stream()
                .mapToLong(BacklogPolicy::getMaxBacklog)
                .sorted()
                .skip(toleratedCount)
                .reduce(groupBacklog, Math::min)
            / 2;
    return busy.stream()
        .filter(voter -> isConsuming(voter) && getMaxBacklog(voter) >= minBacklog)
        .mapToLong(
            voter ->
                getStatus(voter).consumedIndex()
                    + voter.rate.getMessageCount(
                        BACKLOG_NANOS + getStatus(voter).snapshotDelayNanos()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long getMaxBacklog(HealthTable.Entry voter) {
    return voter.rate.getMessageCount(BACKLOG_NANOS);
  }

  private void updateSaturation(List<HealthTable.Entry> voters, long nowNanos) {
    long[] indexes =
        voters.stream().mapToLong(voter -> getStatus(voter).consumedIndex()).sorted().toArray();
    // A member that executes late exhausts its send window by itself.
    boolean sendsAreQueued =
        voters.stream()
            .anyMatch(
                voter ->
                    getStatus(voter).sendsAreQueued()
                        && !lagsAt(getStatus(voter).executedSlot(), voter));
    saturation.update(indexes[indexes.length / 2], sendsAreQueued, nowNanos);
  }

  private static Status getStatus(HealthTable.Entry entry) {
    return requireNonNull(entry.status);
  }

  private boolean isDrainingBacklog(HealthTable.Entry voter) {
    return lags.getUnexplainedLagNanos(voter) > BUSY_LAG_NANOS && isConsuming(voter);
  }

  /** Waiting would not help an application that consumes nothing. */
  private static boolean isConsuming(HealthTable.Entry voter) {
    return voter.statusNanos - voter.consumedNanos < PROBABLE_CRASH_SILENCE_NANOS;
  }

  private boolean lagsAt(long slotIndex, HealthTable.Entry entry) {
    return lags.getLagNanos(slotIndex, entry.statusNanos) > BUSY_LAG_NANOS;
  }
}
