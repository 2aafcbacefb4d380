package org.baton.core.flow;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;

/**
 * Decides about the voters that the pace has left behind. One is evicted if it consumes nothing, or
 * is about to need messages that are no longer retained. One that falls out of the archives
 * consumes nothing.
 */
final class LagPolicy {
  private static final long MAX_STALL_NANOS = TimingConfig.DEFAULT.getProgressTimeoutNanos();
  private static final long CAUGHT_UP_LAG_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  /** What a memory-only group retains, and the least that archives retain by default. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(60);

  /** More than a tolerated pause and the following catch-up leave behind. */
  private static final long MIN_EVICTION_LAG_NANOS =
      2 * TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  /** Senders wait at {@code retentionBytes}, so an eviction starts earlier. */
  private static final double EVICTION_BYTES_FRACTION = 0.75;

  /** {@code awaitedIds} are the voters that the pace must not skip. */
  record Assessment(List<Removal> removals, Set<Long> awaitedIds) {}

  /** This node's progress at a checkpoint. */
  private record Sample(long nanos, long storedBytes) {}

  private static final class Progress {
    long consumedSlot;
    long releasedSlot;
    long consumedIndex;
    long snapshotDelayNanos;
    long retentionBytes;
    long reportNanos;
    long advanceNanos;

    /** When the voter started to fall behind. */
    long caughtUpNanos;
  }

  private final TreeMap<Long, Sample> samples = new TreeMap<>();
  private final Map<Long, Progress> voters = new LinkedHashMap<>();
  private int voterCount;
  private boolean hasArchives;
  private long retentionBytes = Long.MAX_VALUE;

  /** When the log was last stalled, or most voters lagged. Lag until then evicts nobody. */
  private long groupLagNanos;

  void setGroup(List<Peer> members, boolean isDurable) {
    hasArchives = isDurable;
    voterCount = members.size();
    voters.keySet().retainAll(members.stream().map(Peer::id).collect(Collectors.toSet()));
  }

  /** The history also covers the longest snapshot delay. */
  void recordCheckpoint(long executedSlot, long storedBytes, long nowNanos) {
    if (!samples.isEmpty()
        && nowNanos - samples.lastEntry().getValue().nanos() > MIN_EVICTION_LAG_NANOS) {
      groupLagNanos = nowNanos;
    }
    samples.put(executedSlot, new Sample(nowNanos, storedBytes));
    while (nowNanos - samples.firstEntry().getValue().nanos() > 3 * RETENTION_NANOS) {
      samples.pollFirstEntry();
    }
  }

  void recordProgress(
      long memberId,
      long consumedSlot,
      long releasedSlot,
      long consumedIndex,
      long snapshotDelayNanos,
      long retentionBytes,
      long nowNanos) {
    Progress voter = voters.computeIfAbsent(memberId, _ -> new Progress());
    if (consumedSlot > voter.consumedSlot
        || consumedIndex > voter.consumedIndex
        || snapshotDelayNanos > voter.snapshotDelayNanos) {
      voter.advanceNanos = nowNanos;
    }
    voter.consumedSlot = consumedSlot;
    voter.releasedSlot = Math.max(releasedSlot, consumedSlot);
    voter.consumedIndex = consumedIndex;
    voter.snapshotDelayNanos = snapshotDelayNanos;
    voter.retentionBytes = retentionBytes;
    voter.reportNanos = nowNanos;
  }

  /** Returns the lowest limit among the voters, as of the last assessment. */
  long getRetentionBytes() {
    return retentionBytes;
  }

  Flow.Lag getLag(long slotIndex, long asOfNanos) {
    Map.Entry<Long, Sample> next = samples.higherEntry(slotIndex);
    return next == null
        ? new Flow.Lag(0, 0)
        : new Flow.Lag(
            Math.max(asOfNanos - next.getValue().nanos(), 0),
            samples.lastEntry().getValue().storedBytes() - next.getValue().storedBytes());
  }

  /**
   * In a lasting overload the slowest tenth always falls behind, and evicting it would only shrink
   * the group. So senders then wait for a laggard that has at least half of the others' rate.
   */
  Assessment assessVoters(boolean isOverloaded, long nowNanos) {
    voters.values().removeIf(voter -> nowNanos - voter.reportNanos > MIN_EVICTION_LAG_NANOS);
    retentionBytes =
        voters.values().stream().mapToLong(it -> it.retentionBytes).min().orElse(Long.MAX_VALUE);
    List<Removal> removals = new ArrayList<>();
    Set<Long> awaitedIds = new HashSet<>();
    int laggardCount = 0;
    for (Map.Entry<Long, Progress> entry : voters.entrySet()) {
      Progress voter = entry.getValue();
      Flow.Lag lag = getLag(voter.consumedSlot, voter.reportNanos);
      laggardCount += lag.nanos() > MIN_EVICTION_LAG_NANOS ? 1 : 0;
      if (lag.nanos() < CAUGHT_UP_LAG_NANOS) {
        voter.caughtUpNanos = nowNanos - 2 * lag.nanos();
      }
      long lagNanos = Math.min(lag.nanos(), nowNanos - groupLagNanos);
      long heldBytes = getLag(voter.releasedSlot, voter.reportNanos).byteCount();
      double memoryFraction = heldBytes / (EVICTION_BYTES_FRACTION * retentionBytes);
      double fraction =
          Math.max(
              (double) (lagNanos - voter.snapshotDelayNanos) / RETENTION_NANOS, memoryFraction);
      if (Math.min(voter.reportNanos - voter.advanceNanos, lagNanos) > MAX_STALL_NANOS
          || ((hasArchives ? memoryFraction : fraction) > 1 && lagNanos > MIN_EVICTION_LAG_NANOS)) {
        String reason =
            "it lags by %d ms and %d bytes"
                .formatted(NANOSECONDS.toMillis(lag.nanos()), lag.byteCount());
        removals.add(new Removal(entry.getKey(), false, reason));
      }
      boolean hasHalfRate = 2 * lag.nanos() <= nowNanos - voter.caughtUpNanos;
      if (heldBytes > retentionBytes || (isOverloaded && hasHalfRate && fraction > 0.5)) {
        awaitedIds.add(entry.getKey());
      }
    }
    if (2 * laggardCount > voterCount) {
      groupLagNanos = nowNanos;
      removals.clear();
    }
    return new Assessment(removals, awaitedIds);
  }
}
