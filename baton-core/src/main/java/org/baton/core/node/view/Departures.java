package org.baton.core.node.view;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.DiskStatus;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeStream;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.RemovalNotice;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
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
 * may need a removed node's log, so it stays until one of them sends it a {@link RemovalNotice}. A
 * node with a leaving voter also stays until it has executed its removal.
 */
final class Departures implements Group.Events {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final Archives archives;
  private final PeerLiveness liveness;
  private final NodeMembers ownMembers;
  private final NodeStream stream;
  private final Randomness randomness;
  private final Channel<RemovalNotice> channel;
  private final Timer searchTimer;
  private final Timer closeTimer;
  private final Timer orphanTimer;
  private final GroupLog log;
  private final Lanes lanes;
  private final RepeatedCommand sealCommand;

  private @Nullable RemovalNotice pendingNotice;
  private long storedBytesAtNotice;

  /** Null without an established archive. */
  private @Nullable Durability durability;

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
        new Channel<>(context, ChannelIds.REMOVAL_NOTICES, RemovalNotice.class, this::onNotice);
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.sealCommand = new RepeatedCommand(context);
    this.closeTimer = new Timer(context, () -> applyNotice(requireNonNull(pendingNotice)));
    this.orphanTimer = new Timer(context, this::closeIfOrphaned);
    this.searchTimer = new Timer(context, this::probeRandomNode);
    context.subscribe(Group.SERVICE, this);
    context.subscribe(PeerLiveness.SERVICE, this::onProbe);
    context.subscribe(Archives.SERVICE, this::onEpochDurable);
    context.subscribe(Transport.SERVICE, _ -> closeIfOrphaned());
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    membership = state.membership();
    durability = state.durability().filter(Durability::established).orElse(null);
    searchTimer.scheduleIfIdle(TIMING.getGracePeriodNanos());
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    if (pendingNotice != null) {
      closeTimer.schedule(TIMING.removalDeadlineNanos());
    }
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    isRemoved = true;
    membership = finalState.membership();
    liveness.setSubjects(membership.getNodeRoles().coordinators());
    if (pendingNotice != null) {
      closeTimer.schedule(0);
    } else {
      closeIfOrphaned();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** On the leader, tells whether a node that has left may still need the log. */
  boolean hasLeavingNodes() {
    return ownMembers.getDelegateReport().details().settledEpoch()
        < requireNonNull(membership).epoch();
  }

  /**
   * The only voter has no successor. It leaves once the view that left it alone is durable, sealed
   * and recorded, and the earlier leavers no longer need it.
   */
  void closeIfLastVoterLeaves() {
    if (membership == null
        || membership.voters().size() > 1
        || (durableEpoch > 0 && durableEpoch < membership.epoch())) {
      return;
    }
    long voterId = membership.voters().getFirst().id();
    if (!ownMembers.listMemberIds().contains(voterId) || !isLeaving(voterId) || hasLeavingNodes()) {
      return;
    }
    if (durability != null && durability.record().lacksSecondCopy() && !durability.isSealed()) {
      sealCommand.submit(new Command.SealView(durability.getRevision()));
    } else if (!isRecording(voterId)) {
      closeWithoutVoters();
    }
  }

  private boolean isRecording(long memberId) {
    DiskStatus disk = ownMembers.findReport(memberId).orElseThrow().details().disk();
    return durability != null
        && disk.recordedRevision() < durability.getRevision()
        && !disk.failed();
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
      channel.send(
          source,
          new RemovalNotice(membership.listRemovals(memberIds), archives.getDurablePoint()));
    }
  }

  /**
   * A leaver pulls its missing slots from {@code sourceNode}, for as long as that makes progress.
   * Any new block is progress, because the next one to execute may be queued behind the others.
   */
  void onNotice(Peer sourceNode, RemovalNotice notice) {
    if (membership == null) {
      return;
    }
    Set<Long> voterIds = DurableView.collectIds(membership.voters());
    if (isRemoved
        || notice.removals().stream()
            .noneMatch(it -> it.voluntary() && voterIds.contains(it.memberId()))) {
      applyNotice(notice);
      return;
    }
    pendingNotice = notice;
    archives.learnDurablePoint(notice.durablePoint());
    log.catchUpFrom(sourceNode);
    if (!closeTimer.isScheduled() || lanes.getStoredBytes() > storedBytesAtNotice) {
      closeTimer.schedule(TIMING.removalDeadlineNanos());
    }
    storedBytesAtNotice = lanes.getStoredBytes();
  }

  private void applyNotice(RemovalNotice notice) {
    archives.learnDurablePoint(notice.durablePoint());
    closeNode(notice.removals(), "it is not in the view");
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

  /** Ends a joining or removed node once every voter has been down for longer than a pause. */
  private void closeIfOrphaned() {
    if (membership == null) {
      return;
    }
    List<Peer> voters =
        membership.nodes().stream()
            .filter(node -> !node.voterIds().isEmpty())
            .map(Node::toPeer)
            .toList();
    if (!voters.stream().allMatch(liveness::isDown)) {
      return;
    }
    if (voters.stream()
        .allMatch(node -> liveness.getDownNanos(node) >= TIMING.getMaxHealthySilenceNanos())) {
      closeWithoutVoters();
    } else if (!orphanTimer.isScheduled()) {
      liveness.probeNow(voters);
      orphanTimer.schedule(TIMING.getHeartbeatIntervalNanos());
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
              isRemoved
                  ? requireNonNull(membership).listRemovals(ownMembers.listMemberIds())
                  : removals,
              defaultReason));
    }
  }

  private boolean isLeaving(long memberId) {
    return ownMembers.findReport(memberId).filter(it -> it.details().leaving()).isPresent();
  }
}
