package org.baton.core.node.relay;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.node.leaf.Delay;
import org.baton.core.node.leaf.LeafTable;
import org.baton.core.node.relay.RelayMessage.LeafList;
import org.baton.core.service.Flow;
import org.baton.core.service.Leaves;
import org.baton.core.system.Counters;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps this node's routing roster. The leader names the leaves, and all others follow its list.
 */
final class LeafTracker implements Leaves {
  private static final Logger LOG = PlainTextLogger.getLogger(LeafTracker.class);
  private static final long RENEWAL_INTERVAL_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  /** A list expires unless it is renewed, so an empty one needs no retransmission. */
  private static final long LEASE_NANOS = TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  private final Clock clock;
  private final Flow flow;
  private final ReliableMulticast multicast;
  private final Leaves.Events events;
  private final Consumer<Roster> rosterHandler;
  private final Consumer<List<Long>> listSender;
  private final Timer timer;
  private final Counters.Counter namedLeaves;
  private final LeafTable table = new LeafTable();

  private List<Long> leafIds = List.of();
  private @Nullable Roster roster;
  private @Nullable Roster routingRoster;

  /**
   * @param rosterHandler receives each routing roster, before any subscriber
   * @param listSender sends the leader's list of leaves to all nodes
   */
  LeafTracker(
      ModuleContext context,
      Counters counters,
      Consumer<Roster> rosterHandler,
      Consumer<List<Long>> listSender) {
    this.clock = context.require(Clock.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.events = context.getNotifier(Leaves.SERVICE);
    this.rosterHandler = rosterHandler;
    this.listSender = listSender;
    this.timer = new Timer(context, this::expireLeaves);
    this.namedLeaves = counters.register("leaves_named");

    context.provide(Leaves.SERVICE, this);
  }

  @Override
  public Optional<Roster> findRoutingRoster() {
    return Optional.ofNullable(routingRoster);
  }

  Roster getRoutingRoster() {
    return requireNonNull(routingRoster, "this node has not entered an epoch");
  }

  /** {@code newRoster} has the roles that the group has ordered. */
  void updateRoster(Roster newRoster) {
    boolean wasLeader = isLeader();
    roster = newRoster;
    if (isLeader()) {
      if (!wasLeader) {
        table.inheritLeaves(leafIds, clock.getNanos());
        timer.schedule(0);
      }
      table.removeExpiredLeaves(newRoster, clock.getNanos());
    }
    publishRoutingRoster();
  }

  void recordDelays(List<Delay> delays, RelayTimeout timeout) {
    if (!isLeader()) {
      return;
    }
    table.setSendersThrottled(flow.isThrottled());
    table.recordDelays(delays, requireNonNull(roster), clock.getNanos(), timeout.getNanos());
    List<Long> newLeafIds = table.listLeafIds();
    if (!newLeafIds.equals(leafIds)) {
      namedLeaves.add(newLeafIds.stream().filter(nodeId -> !leafIds.contains(nodeId)).count());
      announceLeaves();
    }
  }

  void onLeafList(LeafList list) {
    if (!isLeader() && list.leaderId() == requireNonNull(roster).getLeader().id()) {
      setLeafIds(list.leafIds());
      timer.schedule(LEASE_NANOS);
    }
  }

  private void expireLeaves() {
    if (!isLeader()) {
      setLeafIds(List.of());
    } else if (!leafIds.isEmpty()) {
      table.removeExpiredLeaves(requireNonNull(roster), clock.getNanos());
      announceLeaves();
    }
  }

  private void announceLeaves() {
    setLeafIds(table.listLeafIds());
    listSender.accept(leafIds);
    timer.scheduleIfIdle(RENEWAL_INTERVAL_NANOS);
  }

  private void setLeafIds(List<Long> newLeafIds) {
    if (!newLeafIds.equals(leafIds)) {
      leafIds = newLeafIds;
      publishRoutingRoster();
    }
  }

  private void publishRoutingRoster() {
    Roster ordered = requireNonNull(roster);
    Set<Long> excludedIds = new HashSet<>(leafIds);
    excludedIds.remove(ordered.getLeader().id());
    List<Peer> ineligible =
        ordered.getVoters().stream()
            .filter(voter -> excludedIds.contains(voter.id()) || !ordered.isEligible(voter))
            .toList();

    Roster updated =
        ordered.withRoles(
            new Roles(ordered.getCoordinators(), ineligible), ordered.getArchiveMembers());
    Roster previous = Objects.requireNonNullElse(routingRoster, ordered);
    List<Peer> newLeaves =
        previous.getVoters().stream()
            .filter(voter -> previous.isEligible(voter) && !updated.isEligible(voter))
            .toList();
    routingRoster = updated;
    if (isLeader() && !newLeaves.isEmpty()) {
      LOG.debug("{}: the routes avoid {}", ordered.getSelf(), ineligible);
    }
    rosterHandler.accept(updated);
    // The module must know the leaves before a subscriber resends anything.
    multicast.updateRoles(updated);
    events.onRoutingRoster(updated, newLeaves);
  }

  private boolean isLeader() {
    return roster != null && roster.getLeader().equals(roster.getSelf());
  }
}
