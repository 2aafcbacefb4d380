package org.baton.core.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.Clock;

/** The joiners that have lately applied to the leader. */
public final class PendingJoiners {
  private static final long APPLICATION_EXPIRY_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();
  private static final int MAX_ADMISSIONS_PER_VIEW = 256;

  private record Entry(Joiner joiner, long appliedNanos) {}

  private final Clock clock;
  private final Map<Peer, Entry> entries = new LinkedHashMap<>();

  public PendingJoiners(Clock clock) {
    this.clock = clock;
  }

  public void add(Joiner joiner) {
    if (entries.size() >= Membership.MAX_MEMBERS) {
      removeExpired();
    }
    if (entries.size() < Membership.MAX_MEMBERS) {
      entries.put(joiner.member(), new Entry(joiner, clock.getNanos()));
    }
  }

  /** Returns the joiners that the next view should admit. */
  public List<Joiner> listAdmissible(Membership membership) {
    return streamJoiners()
        .filter(joiner -> isAdmissible(joiner, membership))
        .limit(MAX_ADMISSIONS_PER_VIEW)
        .toList();
  }

  /** A learner applies again if its node fails before it has entered. */
  private static boolean isAdmissible(Joiner joiner, Membership membership) {
    Peer member = joiner.member();
    return membership
            .findNode(joiner.nodeId())
            .map(node -> !node.contains(member.id()))
            .orElse(joiner.createsNode())
        && !membership.voters().contains(member)
        && membership.findDeparture(member.id()).isEmpty();
  }

  /** Returns the joiners in the order of their first applications. */
  public Stream<Joiner> streamJoiners() {
    removeExpired();
    return entries.values().stream().map(Entry::joiner);
  }

  /** Tells whether {@code member} had applied. */
  public boolean remove(Peer member) {
    return entries.remove(member) != null;
  }

  private void removeExpired() {
    entries
        .values()
        .removeIf(entry -> clock.getNanos() - entry.appliedNanos() > APPLICATION_EXPIRY_NANOS);
  }
}
