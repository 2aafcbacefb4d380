package org.baton.core.service;

import java.util.List;
import java.util.Map;
import org.baton.core.latency.RecentLatency;
import org.baton.core.latency.Stage;
import org.baton.core.state.Removal;
import org.baton.spi.codec.Since;
import org.baton.spi.service.Round;

/**
 * What a node tells each coordinator that probes it.
 *
 * @param stableSlot see {@link Group#getStableSlot}
 * @param retentionBytes the setting of its delegate
 * @param writtenPosition the last block of the node's own lane
 * @param maxUndurableBytes see {@link NodeMembers#getMaxUndurableBytes}
 * @param multicastFailing the node's blocks or runs have lately moved by repair alone
 * @param orderingStallNanos how long the log has advanced without its oldest message
 * @param startedInstallationIds those that run on it, and await their start in the group
 * @param suspectIds the nodes that its failure detector suspects
 * @param silenceNanos by node id, the silences that it observes and that no tolerated pause
 *     explains
 * @param reachedIds the demoted and joining nodes that it finds responsive
 * @param members the last reports of its running members
 * @param failedMembers its members that must be evicted
 * @param latencies those of its slowest member
 * @param followerSilenceNanos see {@link PeerLiveness#collectFollowerSilences}
 */
public record Status(
    long stableSlot,
    long epoch,
    Round promisedRound,
    long executedSlot,
    long durableSlot,
    long writtenPosition,
    long retainedBytes,
    long retentionBytes,
    long maxUndurableBytes,
    boolean runsCurrentModules,
    boolean multicastFailing,
    long orderingStallNanos,
    List<ModuleFault> moduleFaults,
    List<Long> startedInstallationIds,
    List<Long> suspectIds,
    Map<Long, Long> silenceNanos,
    List<Long> reachedIds,
    List<MemberReport> members,
    List<Removal> failedMembers,
    Map<Stage, RecentLatency> latencies,
    @Since(3) Map<Long, Long> followerSilenceNanos) {
  /**
   * Returns how much the node can hold beyond the pace. The rest of its log is for slower members.
   */
  public long getMaxWindowBytes() {
    return Math.min(retentionBytes / 2, maxUndurableBytes);
  }
}
