package org.baton.core.view;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.archive.Archives;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.delivery.Group;
import org.baton.core.liveness.PeerLiveness;
import org.baton.core.node.NodeMembers;
import org.baton.core.node.NodeStream;
import org.baton.core.node.StreamRecord;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.system.ChannelIds;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Ends this node's part in the group, and tells removed nodes when to end theirs. The new voters
 * may need a removed node's log, so it stays until one of them sends it a {@link RemovalNotice}.
 */
final class Departures implements Group.Events {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** The receiver is no longer in the group, and the group no longer needs it. */
  record RemovalNotice(List<Removal> removals, Archives.DurablePoint durablePoint) {}

  private final Archives archives;
  private final PeerLiveness liveness;
  private final NodeMembers ownMembers;
  private final NodeStream stream;
  private final Randomness randomness;
  private final Channel<RemovalNotice> channel;
  private final Timer searchTimer;

  /** The latest nodes that were removed, oldest first. They may still wait for their notices. */
  private final Deque<Node> removedNodes = new ArrayDeque<>();

  private @Nullable Membership membership;
  private long durableEpoch;
  private boolean isRemoved;
  private boolean isClosed;

  Departures(ModuleContext context) {
    this.archives = context.require(Archives.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.ownMembers = context.require(NodeMembers.SERVICE);
    this.stream = context.require(NodeStream.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.channel =
        new Channel<>(
            context,
            ChannelIds.REMOVAL_NOTICES,
            RemovalNotice.class,
            (_, notice) -> onNotice(notice));
    this.searchTimer = new Timer(context, this::probeRandomNode);
    context.subscribe(Group.SERVICE, this);
    context.subscribe(PeerLiveness.SERVICE, this::onProbe);
    context.subscribe(Archives.SERVICE, this::onEpochDurable);
    context.subscribe(Transport.SERVICE, _ -> closeIfOrphaned());
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    if (membership != null && membership.epoch() != state.getEpoch()) {
      membership.nodes().stream()
          .filter(node -> roster.getRank(node.id()) < 0)
          .forEach(removedNodes::add);
      while (removedNodes.size() > state.membership().departures().size()) {
        removedNodes.remove();
      }
    }
    membership = state.membership();
    searchTimer.scheduleIfIdle(TIMING.getGracePeriodNanos());
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    isRemoved = true;
    membership = finalState.membership();
    liveness.setSubjects(membership.getNodeRoles().coordinators());

    closeIfOrphaned();
  }

  /** The only voter has no successor. It leaves once the view that left it alone is durable. */
  void closeIfLastVoterLeaves() {
    if (membership == null
        || membership.voters().size() > 1
        || (durableEpoch > 0 && durableEpoch < membership.epoch())) {
      return;
    }
    long voterId = membership.voters().getFirst().id();
    if (!isClosed && ownMembers.listMemberIds().contains(voterId) && isLeaving(voterId)) {
      // Afterwards, nobody could tell the nodes that left before.
      for (Node node : removedNodes) {
        List<Removal> removals = listRemovals(node.listMemberIds());
        if (removals.stream().anyMatch(Removal::voluntary)) {
          sendNotice(node.toPeer(), removals);
        }
      }
      closeWithoutVoters();
    }
  }

  private void onEpochDurable(long epoch) {
    durableEpoch = epoch;
    closeIfLastVoterLeaves();
  }

  private void onProbe(Peer source, long epoch, List<Long> memberIds) {
    if (membership != null
        && !isRemoved
        && epoch < membership.epoch()
        && durableEpoch == membership.epoch()
        && membership.findNode(source.id()).isEmpty()) {
      sendNotice(source, listRemovals(memberIds));
    }
  }

  private void sendNotice(Peer node, List<Removal> removals) {
    channel.send(node, new RemovalNotice(removals, archives.getDurablePoint()));
  }

  private void onNotice(RemovalNotice notice) {
    if (membership != null) {
      archives.learnDurablePoint(notice.durablePoint());
      closeNode(notice.removals(), "it is not in the view");
    }
  }

  /** The group may have moved on without this node and its coordinators. Any node can say so. */
  private void probeRandomNode() {
    Membership current = requireNonNull(membership);
    if (isRemoved
        || current.listNodesOf(current.roles().coordinators()).stream()
            .noneMatch(liveness::isResponsive)) {
      Node node = current.nodes().get((int) randomness.nextLong(current.nodes().size()));
      liveness.probeNow(List.of(node.toPeer()));
    }
    searchTimer.schedule(TIMING.getGracePeriodNanos());
  }

  /** Ends a joining or removed node once every voter is known to have stopped. */
  private void closeIfOrphaned() {
    if (membership != null
        && membership.nodes().stream()
            .allMatch(node -> node.voterIds().isEmpty() || liveness.isDown(node.toPeer()))) {
      closeWithoutVoters();
    }
  }

  private void closeWithoutVoters() {
    List<Removal> leavers =
        ownMembers.listMemberIds().stream()
            .filter(this::isLeaving)
            .map(memberId -> new Removal(memberId, true, "it left"))
            .toList();
    closeNode(leavers, "every voter stopped before it had joined");
  }

  /** A removal that this node has executed overrides {@code removals}. */
  private void closeNode(List<Removal> removals, String defaultReason) {
    if (!isClosed) {
      isClosed = true;
      stream.publish(
          new StreamRecord.Closed(
              isRemoved ? listRemovals(ownMembers.listMemberIds()) : removals, defaultReason));
    }
  }

  private List<Removal> listRemovals(List<Long> memberIds) {
    return memberIds.stream()
        .flatMap(memberId -> requireNonNull(membership).findDeparture(memberId).stream())
        .map(it -> new Removal(it.member().id(), it.voluntary(), it.reason()))
        .toList();
  }

  private boolean isLeaving(long memberId) {
    return ownMembers.findReport(memberId).filter(it -> it.details().leaving()).isPresent();
  }
}
