package org.baton.core.node.health;

import java.util.List;
import java.util.Map;
import org.baton.api.Peer;

/**
 * What the coordinator {@code observer} knows from the members' reports.
 *
 * @param members by member id
 * @param suspicions the latest of each recently suspected member, oldest first
 * @param maxSendWaitNanos the longest that any member has had pending sends without an acceptance
 */
public record GroupHealth(
    Peer observer,
    Map<Long, MemberHealth> members,
    List<Suspicion> suspicions,
    long maxSendWaitNanos,
    GroupLatency latency) {}
