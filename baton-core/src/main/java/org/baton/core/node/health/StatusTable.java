package org.baton.core.node.health;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.service.MemberReport;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.Membership;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Provides {@link Statuses}. */
final class StatusTable implements Statuses {
  private record Entry(Status status, long receivedNanos) {}

  private final Clock clock;
  private final PeerLiveness liveness;
  private final Map<Peer, Entry> entries = new HashMap<>();
  private final Map<Long, ObservedMember> members = new HashMap<>();
  private List<Peer> nodes = List.of();

  StatusTable(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    context.provide(Statuses.SERVICE, this);
  }

  void updateMembers(Membership membership, Roster roster) {
    nodes = roster.getMembers();
    if (!entries.isEmpty()) {
      entries.keySet().removeIf(node -> roster.getRank(node.id()) < 0);
      members
          .keySet()
          .retainAll(membership.listMembers().stream().map(Peer::id).collect(Collectors.toSet()));
    }
  }

  /** Returns false if a later status has overtaken {@code status}. */
  boolean recordStatus(Peer node, Status status) {
    Entry last = entries.get(node);
    if (last != null && last.status().executedSlot() > status.executedSlot() && isRecent(last)) {
      return false;
    }
    entries.put(node, new Entry(status, clock.getNanos()));
    for (MemberReport report : status.members()) {
      members.put(report.memberId(), new ObservedMember(report, node, status, clock.getNanos()));
    }
    return true;
  }

  @Override
  public Optional<Status> findLastStatus(Peer node) {
    return Optional.ofNullable(entries.get(node)).map(Entry::status);
  }

  @Override
  public Map<Peer, Status> getFreshStatuses() {
    Map<Peer, Status> statuses = new LinkedHashMap<>();
    for (Peer node : nodes) {
      Entry entry = findFreshEntry(node);
      if (entry != null) {
        statuses.put(node, entry.status());
      }
    }
    return statuses;
  }

  @Override
  public Optional<ObservedMember> findLastReport(long memberId) {
    return Optional.ofNullable(members.get(memberId));
  }

  @Override
  public Optional<ObservedMember> findFreshReport(long memberId) {
    return findLastReport(memberId).filter(this::isFresh);
  }

  private boolean isFresh(ObservedMember member) {
    Entry entry = findFreshEntry(member.node());
    return entry != null && entry.receivedNanos() == member.receivedNanos();
  }

  private @Nullable Entry findFreshEntry(Peer node) {
    Entry entry = entries.get(node);
    return entry != null && isRecent(entry) && liveness.isResponsive(node) ? entry : null;
  }

  private boolean isRecent(Entry entry) {
    return clock.getNanos() - entry.receivedNanos() <= liveness.getTiming().getStallTimeoutNanos();
  }
}
