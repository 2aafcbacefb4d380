package org.baton.core.node.flow;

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
import org.baton.core.service.Flow;
import org.baton.core.service.VoterProgress;
import org.baton.core.state.Quorums;
import org.baton.core.state.Removal;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.slf4j.Logger;

/**
 * Decides about the voters that the pace has left behind. One is evicted if it consumes nothing, or
 * is about to need messages that are no longer retained. One that falls out of the history consumes
 * nothing.
 */
final class LagPolicy {
  private static final Logger LOG = PlainTextLogger.getLogger(LagPolicy.class);

  private static final long MAX_STALL_NANOS = TimingConfig.DEFAULT.getProgressTimeoutNanos();
  private static final long CAUGHT_UP_LAG_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  /** The least that the history retains by default. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(60);

  /** More than a tolerated pause and the following catch-up leave behind. */
  private static final long MIN_EVICTION_LAG_NANOS =
      2 * TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  /** A voter is evicted once it lags by this part of the history in memory. */
  private static final double EVICTION_USAGE = 0.75;

  /** Limits how long a laggard's earlier rate counts. One that stops is skipped after this time. */
  private static final long MAX_RATE_SURPLUS_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  /** {@code awaitedIds} are the voters that the pace must not skip. */
  record Assessment(List<Removal> removals, Set<Long> awaitedIds) {}

  /** This node's progress at a checkpoint. */
  private record Sample(long nanos, long storedBytes) {}

  private static final class Progress {
    VoterProgress report;
    long reportNanos;
    long advanceNanos;

    /** When a voter with exactly half of the rate would have started to fall this far behind. */
    long halfRateStartNanos;

    /**
     * The rest of the blocks that were ordered when its node last executed a slot. The repair of
     * the next block may be queued behind all of them, so their arrival is progress.
     */
    long queuedBytes;

    long snapshotNanos = Long.MIN_VALUE / 2;
    boolean hasWarned;

    Progress(VoterProgress report, long nodeLagBytes, long nowNanos) {
      this.report = report;
      queuedBytes = nodeLagBytes;
      advanceNanos = nowNanos;
      halfRateStartNanos = nowNanos;
    }

    /** Returns whether the lag has recently grown by at most half of the time. */
    boolean trackHalfRate(long lagNanos) {
      long startNanos = reportNanos - 2 * lagNanos;
      halfRateStartNanos =
          Math.clamp(
              halfRateStartNanos,
              startNanos - MAX_RATE_SURPLUS_NANOS,
              startNanos + MAX_RATE_SURPLUS_NANOS);
      return halfRateStartNanos <= startNanos;
    }
  }

  private final TreeMap<Long, Sample> samples = new TreeMap<>();
  private final Map<Long, Progress> voters = new LinkedHashMap<>();
  private Map<Long, Peer> membersById = Map.of();
  private boolean hasArchives;

  /** What the keepers of a memory-only group retain, if their setting is this member's. */
  private final long historyBytes;

  private long maxWindowBytes = Long.MAX_VALUE;

  /** When the log was last stalled, or most voters lagged. Lag until then evicts nobody. */
  private long groupLagNanos = Long.MIN_VALUE / 2;

  /** The time in an overload, less the time outside one. */
  private long overloadNanos;

  private long assessmentNanos = Long.MAX_VALUE;

  LagPolicy(long historyBytes) {
    this.historyBytes = historyBytes;
  }

  void setGroup(List<Peer> members, boolean isDurable) {
    hasArchives = isDurable;
    membersById = members.stream().collect(Collectors.toMap(Peer::id, it -> it));
    voters.keySet().retainAll(membersById.keySet());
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

  void recordProgress(long memberId, VoterProgress report, long storedBytes, long nowNanos) {
    Flow.Lag nodeLag = getLag(report.executedSlot(), nowNanos);
    // A new delegate has stored the blocks of its predecessor before its first sample.
    long nodeLagBytes = nodeLag.isLowerBound() ? storedBytes : nodeLag.byteCount();
    Progress voter =
        voters.computeIfAbsent(memberId, _ -> new Progress(report, nodeLagBytes, nowNanos));
    boolean isReceivingBacklog = false;
    if (report.executedSlot() > voter.report.executedSlot()) {
      voter.queuedBytes = nodeLagBytes;
    } else if (voter.queuedBytes > 0 && report.retainedBytes() > voter.report.retainedBytes()) {
      voter.queuedBytes -= report.retainedBytes() - voter.report.retainedBytes();
      isReceivingBacklog = true;
    }
    boolean isTakingSnapshot = report.snapshotDelayNanos() > voter.report.snapshotDelayNanos();
    if (isTakingSnapshot) {
      voter.snapshotNanos = nowNanos;
    }
    if (report.consumedSlot() > voter.report.consumedSlot()
        || report.consumedIndex() > voter.report.consumedIndex()
        || isTakingSnapshot
        || (isReceivingBacklog && report.consumedSlot() >= report.executedSlot())) {
      voter.advanceNanos = nowNanos;
    }
    voter.report = report;
    voter.reportNanos = nowNanos;
  }

  /** Returns the lowest limit among the voters, as of the last assessment. */
  long getMaxWindowBytes() {
    return maxWindowBytes;
  }

  /** Returns the voters whose recent reports show a running snapshot that is not overdue. */
  Set<Long> collectSnapshotTakerIds(long nowNanos) {
    return voters.entrySet().stream()
        .filter(
            it ->
                nowNanos - it.getValue().snapshotNanos < TimingConfig.DEFAULT.getGracePeriodNanos())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  Flow.Lag getLag(long slotIndex, long asOfNanos) {
    Map.Entry<Long, Sample> next = samples.higherEntry(slotIndex);
    boolean isLowerBound = samples.floorKey(slotIndex) == null;
    return next == null
        ? new Flow.Lag(0, 0, isLowerBound)
        : new Flow.Lag(
            Math.max(asOfNanos - next.getValue().nanos(), 0),
            samples.lastEntry().getValue().storedBytes() - next.getValue().storedBytes(),
            isLowerBound);
  }

  /**
   * In a lasting overload the slowest third always falls behind, and evicting it would only shrink
   * the group. So senders then wait for a laggard that has at least half of the others' rate. They
   * do not for a lag that is older than the overload: waiting fills the window, so any burst would
   * tie the group to a host that is too slow for its usual load.
   */
  Assessment assessVoters(boolean isOverloaded, long nowNanos) {
    long elapsedNanos = nowNanos - Math.min(assessmentNanos, nowNanos);
    assessmentNanos = nowNanos;
    overloadNanos =
        Math.clamp(
            overloadNanos + (isOverloaded ? elapsedNanos : -elapsedNanos), 0, RETENTION_NANOS);
    voters.values().removeIf(voter -> nowNanos - voter.reportNanos > MIN_EVICTION_LAG_NANOS);
    maxWindowBytes =
        voters.values().stream()
            .mapToLong(it -> it.report.maxWindowBytes())
            .min()
            .orElse(Long.MAX_VALUE);
    List<Removal> removals = new ArrayList<>();
    Set<Long> awaitedIds = new HashSet<>();
    int laggardCount = 0;
    for (Map.Entry<Long, Progress> entry : voters.entrySet()) {
      Progress voter = entry.getValue();
      VoterProgress report = voter.report;
      Flow.Lag lag = getLag(report.consumedSlot(), voter.reportNanos);
      laggardCount += lag.nanos() > MIN_EVICTION_LAG_NANOS || report.hasLostGap() ? 1 : 0;
      if (lag.nanos() < CAUGHT_UP_LAG_NANOS) {
        voter.hasWarned = false;
      }
      long lagNanos = Math.min(lag.nanos(), nowNanos - groupLagNanos);
      double timeFraction = (double) (lagNanos - report.snapshotDelayNanos()) / RETENTION_NANOS;
      double historyUsage = hasArchives ? 0 : (double) lag.byteCount() / historyBytes;

      if (report.hasLostGap()) {
        removals.add(new Removal(entry.getKey(), false, "no member retains its next message"));
      } else if (Math.min(voter.reportNanos - voter.advanceNanos, lagNanos) > MAX_STALL_NANOS
          || (!hasArchives && timeFraction > 1)
          || (historyUsage > EVICTION_USAGE && lagNanos > MIN_EVICTION_LAG_NANOS)) {
        String reason =
            (report.isAwaitingHistory()
                    ? "no member that may hold its next message has sent it, so it lags by %d ms and %d bytes"
                    : "it lags by %d ms and %d bytes")
                .formatted(NANOSECONDS.toMillis(lag.nanos()), lag.byteCount());
        removals.add(new Removal(entry.getKey(), false, reason));
      }
      boolean isWorthWaiting =
          voter.trackHalfRate(lag.nanos())
              && isOverloaded
              && overloadNanos >= Math.min(lag.nanos(), RETENTION_NANOS / 2);
      boolean isAtRisk = Math.max(timeFraction, historyUsage / EVICTION_USAGE) > 0.5;
      if (isAtRisk && !voter.hasWarned && lagNanos > MIN_EVICTION_LAG_NANOS) {
        voter.hasWarned = true;
        LOG.warn(
            "{} lags by {} ms, and is evicted if it falls out of the history; {}",
            membersById.get(entry.getKey()),
            NANOSECONDS.toMillis(lag.nanos()),
            isWorthWaiting
                ? "the senders now wait for it"
                : "lower the load, or give it more CPU time or bandwidth");
      }
      // A tolerated pause must not outlast a small history.
      if ((historyUsage > 0.5 && lagNanos < MIN_EVICTION_LAG_NANOS / 2)
          || (isWorthWaiting && isAtRisk)) {
        awaitedIds.add(entry.getKey());
      }
    }
    if (Quorums.isMajority(laggardCount, membersById.size())) {
      groupLagNanos = nowNanos;
    }
    // A voter that has not reported to this leader yet may lag too.
    if (!Quorums.intersectsEveryMajority(voters.size() - laggardCount, membersById.size())) {
      removals.clear();
    }
    return new Assessment(removals, awaitedIds);
  }
}
