package org.baton.core.membership;

import java.util.List;
import java.util.Map;
import org.baton.api.Peer;

/**
 * What the coordinator {@code observer} knows from the members' reports.
 *
 * @param members by member id
 * @param suspicions the latest of each recently suspected member, oldest first
 */
public record GroupHealth(
    Peer observer, Map<Long, MemberHealth> members, List<Suspicion> suspicions) {}
