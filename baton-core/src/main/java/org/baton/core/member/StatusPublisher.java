package org.baton.core.member;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.ArchiveStatus;
import org.baton.api.Departure;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.Resolution;
import org.baton.api.Roles;
import org.baton.api.View;
import org.baton.core.ProtocolStack;
import org.baton.core.delivery.Group;
import org.baton.core.restart.RestartModule;
import org.baton.core.state.GroupState;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;

/** Copies the stack's status to where any thread can read it. */
final class StatusPublisher implements ProtocolModule, Group.Events {
  /** The counters change without a notification. */
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(100);

  private static final MemberStatus INITIAL_STATUS =
      new MemberStatus(
          new View(0, 0, List.of()),
          new Roles(List.of(), List.of()),
          List.of(),
          false,
          0,
          List.of(),
          List.of(),
          ArchiveStatus.NONE,
          Map.of());

  private volatile MemberStatus status = INITIAL_STATUS;
  private volatile ArchiveStatus archiveStatus = ArchiveStatus.NONE;
  private volatile long orderedIndex;
  private volatile List<Departure> finalDepartures = List.of();
  private boolean stale = true;
  private long publishedNanos;

  StatusPublisher(ModuleContext context) {
    context.subscribe(Group.SERVICE, this);
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    markStale();
  }

  @Override
  public void onEpochEstablished(long epoch) {
    markStale();
  }

  void markStale() {
    stale = true;
  }

  void setOrderedIndex(long index) {
    orderedIndex = index;
  }

  void setFinalDepartures(List<Departure> departures) {
    finalDepartures = departures;
  }

  void publishIfStale(ProtocolStack stack, RestartModule restart, long nowNanos) {
    if (stale || nowNanos - publishedNanos >= MAX_AGE_NANOS) {
      status = stack.getStatus();
      archiveStatus = restart.getStatus();
      stale = false;
      publishedNanos = nowNanos;
    }
  }

  /** Thread-safe. */
  MemberStatus getStatus() {
    MemberStatus published = status;
    return new MemberStatus(
        published.view(),
        published.roles(),
        published.modules(),
        published.hasMajority(),
        Math.max(published.orderedIndex(), orderedIndex),
        published.swaps(),
        published.departures(),
        archiveStatus,
        published.counters());
  }

  /** See {@link Member#resolve}. Thread-safe. */
  Resolution resolve(MessageId id) {
    MemberStatus published = status;
    for (Departure departure : finalDepartures) {
      if (departure.member().id() == id.senderId()) {
        return id.sequence() <= departure.lastSequence()
            ? Resolution.DELIVERED
            : Resolution.NEVER_DELIVERED;
      }
    }
    Stream<Peer> known =
        Stream.concat(
            published.view().members().stream(),
            published.departures().stream().map(Departure::member));
    return published.view().id() == 0 || known.anyMatch(member -> member.id() == id.senderId())
        ? Resolution.PENDING
        : Resolution.SENDER_UNKNOWN;
  }
}
