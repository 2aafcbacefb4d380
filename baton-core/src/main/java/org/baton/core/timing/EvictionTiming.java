package org.baton.core.timing;

/**
 * Schedules an eviction backward from the removal deadline. A <b>gap</b> is the time since a node's
 * last answer arrived. Its silence ends at the last probe that a majority has answered, and is
 * therefore one round trip shorter. See journal/bugs/eviction/O1-long-round-trips.md.
 *
 * @param minRoundTripNanos excludes transient queues, so that a burst shortens no timeout
 */
public record EvictionTiming(long minRoundTripNanos) {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** The last answer, the commit, the epoch's first slot, its sync reports, and their repair. */
  private static final int COMMIT_ROUND_TRIPS = 5;

  /** The slot that prepares the view, and the reports that it is recorded. */
  private static final int PREPARATION_ROUND_TRIPS = 2;

  /** Returns the silence that no tolerated pause explains. Nothing evicts a node sooner. */
  public long getConfirmingSilenceNanos() {
    return convertToSilence(TIMING.getMaxHealthySilenceNanos());
  }

  /** Returns the silence from which an observer reports it, so that the report arrives in time. */
  public long getReportedSilenceNanos() {
    return getConfirmingSilenceNanos() - minRoundTripNanos / 2;
  }

  /** Returns the silence that evicts a node. See {@link #getEvictionGapNanos}. */
  public long getEvictionSilenceNanos(long detectorTimeoutNanos) {
    return convertToSilence(getEvictionGapNanos(detectorTimeoutNanos));
  }

  /** Limits the failure detector's timeout to what the guarantees allow: 1.5 to 4 s. */
  public long getEvictionGapNanos(long detectorTimeoutNanos) {
    return Math.clamp(
        detectorTimeoutNanos, TIMING.getMaxHealthySilenceNanos(), getLatestCommitGapNanos());
  }

  /** Returns the gap from which a view without the node must be prepared, to meet the deadline. */
  public long getPreparationGapNanos() {
    long gapNanos = getLatestCommitGapNanos() - PREPARATION_ROUND_TRIPS * minRoundTripNanos;
    return Math.max(gapNanos, TIMING.getStallTimeoutNanos());
  }

  /** Leaves time for one tolerated pause, as far as the round trip allows. */
  private long getLatestCommitGapNanos() {
    return Math.max(
        TIMING.removalDeadlineNanos()
            - TIMING.toleratedPauseNanos()
            - COMMIT_ROUND_TRIPS * minRoundTripNanos,
        TIMING.getMaxHealthySilenceNanos());
  }

  private long convertToSilence(long gapNanos) {
    return gapNanos - Math.min(minRoundTripNanos, TIMING.toleratedPauseNanos());
  }
}
