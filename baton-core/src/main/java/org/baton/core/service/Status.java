package org.baton.core.service;

import java.util.List;
import java.util.Map;
import org.baton.core.state.Removal;
import org.baton.spi.service.Round;

/**
 * What a node tells each coordinator that probes it.
 *
 * @param entryEpoch the node holds no slot of an earlier epoch
 * @param writtenPosition the last block of the node's own lane
 * @param orderableBytes its shared memory for blocks after {@code executedSlot}, or Long.MAX_VALUE
 * @param multicastFailing the node's blocks or runs have lately moved by repair alone
 * @param orderingStallNanos how long the log has advanced without its oldest message
 * @param startedInstallationIds those that run on it, and await their start in the group
 * @param suspectIds the nodes that its failure detector suspects
 * @param silenceNanos by node id, the silences that it observes and that no tolerated pause
 *     explains
 * @param reachedIds the demoted and joining nodes that it finds responsive
 * @param members the last reports of its running members
 * @param failedMembers its members that must be evicted
 */
public record Status(
    long entryEpoch,
    long epoch,
    Round promisedRound,
    long executedSlot,
    long durableSlot,
    long writtenPosition,
    long retainedBytes,
    Retention retention,
    long orderableBytes,
    boolean runsCurrentModules,
    boolean multicastFailing,
    long orderingStallNanos,
    List<ModuleFault> moduleFaults,
    List<Long> startedInstallationIds,
    List<Long> suspectIds,
    Map<Long, Long> silenceNanos,
    List<Long> reachedIds,
    List<MemberReport> members,
    List<Removal> failedMembers) {}
