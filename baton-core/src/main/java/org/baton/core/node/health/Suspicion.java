package org.baton.core.node.health;

import java.util.List;
import org.baton.api.Peer;

/**
 * An uninterrupted series of reports that suspect one member.
 *
 * @param firstAccusers the first few of the {@code accuserCount} members that reported it
 * @param ageMillis the time since the last report
 */
public record Suspicion(Peer suspect, List<Peer> firstAccusers, int accuserCount, long ageMillis) {}
