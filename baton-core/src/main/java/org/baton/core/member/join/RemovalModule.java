package org.baton.core.member.join;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.member.service.OwnNode;
import org.baton.core.node.view.EvictedMembers;
import org.baton.core.node.view.LeavingNodes;
import org.baton.core.service.Archives;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.RemovalNotice;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.codec.Since;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Connects removed nodes with the group. It is on the member side, so it survives takeovers, and
 * reaches whichever member listens at an address.
 *
 * <p>The leader's delegate polls each node that has left until it has terminated, because a member
 * that has its last slots stays for that long. It also polls evicted members, which may know no
 * current one. A delegate without a majority asks the addresses that it knows whether its node was
 * removed.
 */
public final class RemovalModule implements ProtocolModule, OwnNode.Events {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;
  private static final int ADDRESSES_PER_SEARCH = 4;

  sealed interface RemovalMessage {
    /** Asks for a {@link Query}. */
    record Poll() implements RemovalMessage {}

    /** The polled member has all of its slots, and waits only for its own disk. */
    record Finished() implements RemovalMessage {}

    /**
     * {@code groupId} and {@code generation} are 0 in a memory-only group.
     *
     * @param founderId that of the generation, or 0 from release 0.4.0
     */
    record Query(
        long groupId,
        long generation,
        long epoch,
        long nodeId,
        List<Long> memberIds,
        @Since(3) long founderId)
        implements RemovalMessage {
      /** A group that returns to a backup uses the later numbers again. */
      boolean hasGenerationOf(Query other) {
        return generation == other.generation && (founderId == 0 || founderId == other.founderId);
      }
    }

    record Answer(Peer sourceNode, RemovalNotice notice) implements RemovalMessage {}
  }

  private final Peer self;
  private final OwnNode node;
  private final BooleanSupplier isDelegate;
  private final LongSupplier settledEpoch;
  private final BooleanSupplier hasGap;
  private final Consumer<Peer> onPolled;
  private final Clock clock;
  private final SeedAddresses seeds;
  private final Channel<RemovalMessage> channel;
  private final Timer pollTimer;
  private final Timer searchTimer;
  private final LeavingNodes leavingNodes = new LeavingNodes();
  private final EvictedMembers evictedMembers = new EvictedMembers();
  private final Deque<String> unaskedAddresses = new ArrayDeque<>();
  private @Nullable GroupState state;
  private long entryEpoch;
  private long epochBoundarySlot;
  private long epochStartNanos;
  private boolean isInLeadingNode;
  private boolean isPolling;
  private boolean isRemoved;
  private boolean hasLeft;

  /**
   * {@code settledEpoch} supplies 0 on a follower. {@code onPolled} gets the source of each poll.
   */
  public RemovalModule(
      ModuleContext context,
      LocalMember local,
      BooleanSupplier isDelegate,
      LongSupplier settledEpoch,
      BooleanSupplier hasGap,
      Consumer<Peer> onPolled) {
    this.self = local.self();
    this.node = context.require(OwnNode.SERVICE);
    this.isDelegate = isDelegate;
    this.settledEpoch = settledEpoch;
    this.hasGap = hasGap;
    this.onPolled = onPolled;
    this.clock = context.require(Clock.SERVICE);
    this.seeds = new SeedAddresses(local, local.config().seeds());
    this.channel =
        new Channel<>(context, ChannelIds.REMOVAL_QUERIES, RemovalMessage.class, this::onMessage);
    this.pollTimer = new Timer(context, this::pollLeavingNodes);
    this.searchTimer = new Timer(context, this::searchGroup);
    context.subscribe(OwnNode.SERVICE, this);
    context.subscribe(Transport.SERVICE, this::onPeerDown);
  }

  /** See {@link MemberReport.Details#settledEpoch}. */
  public long getSettledEpoch() {
    return isLeadingDelegate() ? leavingNodes.findMinEpoch(requireNonNull(state).getEpoch()) : 0;
  }

  /** See {@link MemberReport.Details#entryEpoch}. */
  public long getEntryEpoch() {
    return entryEpoch;
  }

  @Override
  public void onEpoch(EpochStart start) {
    epochBoundarySlot = start.slotIndex();
    epochStartNanos = clock.getNanos();
    if (state != null) {
      leavingNodes.addRemovedNodes(state.membership(), start.state().membership(), epochStartNanos);
    } else if (start.state().membership().learners().contains(self)) {
      entryEpoch = start.state().getEpoch();
      leavingNodes.addEarlierLeavers(start.state().membership(), epochStartNanos);
    }
    searchTimer.scheduleIfIdle(TIMING.toleratedPauseNanos());
  }

  @Override
  public void onState(GroupState newState, Roster roster) {
    state = newState;
    isInLeadingNode = getOwnNode(newState).contains(newState.membership().roles().leader().id());
    schedulePoll(TIMING.getTickIntervalNanos());
  }

  @Override
  public void onRemoved(LogEntry finalEntry) {
    isRemoved = true;
  }

  @Override
  public void onLeft(Termination termination) {
    hasLeft = true;
  }

  public void onHandshakeRefused(Peer member) {
    evictedMembers.recordRefusedHandshake(member);
  }

  private void onPeerDown(Peer member) {
    leavingNodes.recordTermination(member);
    evictedMembers.recordRefusedConnection(member, clock.getNanos());
  }

  private boolean isLeadingDelegate() {
    return isInLeadingNode && isDelegate.getAsBoolean();
  }

  /**
   * A follower checks for a takeover this often only after a view change, and later with each
   * search.
   */
  private void schedulePoll(long delayNanos) {
    if (!leavingNodes.isEmpty()
        && (isDelegate.getAsBoolean()
            || clock.getNanos() - epochStartNanos < TIMING.removalDeadlineNanos())) {
      pollTimer.scheduleIfIdle(delayNanos);
    }
  }

  private void pollLeavingNodes() {
    leavingNodes.removeSettledNodes(settledEpoch.getAsLong());
    if (!isPolling && isLeadingDelegate()) {
      leavingNodes.restartTimeouts(clock.getNanos());
    }
    isPolling = isLeadingDelegate();
    if (isPolling) {
      leavingNodes.removeSilentNodes(clock.getNanos());
      channel.send(leavingNodes.listContacts(), new RemovalMessage.Poll());
    }
    schedulePoll(TIMING.getHeartbeatIntervalNanos());
  }

  private void searchGroup() {
    searchTimer.schedule(TIMING.toleratedPauseNanos());
    schedulePoll(0);
    GroupState current = requireNonNull(state);
    if (isLeadingDelegate() && !isRemoved) {
      channel.send(
          evictedMembers.takeDueMembers(
              current.membership(), ADDRESSES_PER_SEARCH, clock.getNanos()),
          new RemovalMessage.Poll());
    }
    if (node.hasMajority() || !isDelegate.getAsBoolean()) {
      return;
    }
    if (unaskedAddresses.isEmpty()) {
      unaskedAddresses.addAll(listKnownAddresses(current));
    }
    for (int count = 0; count < ADDRESSES_PER_SEARCH && !unaskedAddresses.isEmpty(); count++) {
      channel.send(
          SeedAddresses.createDestination(unaskedAddresses.remove()), createQuery(current));
    }
  }

  /** Shuffles them, because the members of one unreachable host have adjacent ranks. */
  private List<String> listKnownAddresses(GroupState current) {
    seeds.resolveAll();
    Set<String> addresses = new LinkedHashSet<>(seeds.listAddresses());
    current.membership().listMembers().forEach(member -> addresses.add(member.address()));
    addresses.remove(self.address());
    List<String> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled, new SplittableRandom(self.id()));
    return shuffled;
  }

  private void onMessage(Peer source, RemovalMessage message) {
    GroupState current = state;
    if (current == null) {
      return;
    }
    switch (message) {
      case RemovalMessage.Poll _ -> {
        onPolled.accept(source);
        boolean isFinished = hasLeft && !hasGap.getAsBoolean();
        channel.send(source, isFinished ? new RemovalMessage.Finished() : createQuery(current));
      }
      case RemovalMessage.Finished _ -> leavingNodes.recordTermination(source);
      case RemovalMessage.Query query -> answerQuery(source, query, current);
      case RemovalMessage.Answer answer ->
          node.submit(new NodeRequest.ApplyRemoval(answer.sourceNode(), answer.notice()));
    }
  }

  private void answerQuery(Peer source, RemovalMessage.Query query, GroupState current) {
    RemovalMessage.Query own = createQuery(current);
    if (query.hasGenerationOf(own)) {
      leavingNodes.recordAnswer(query.nodeId(), query.epoch(), clock.getNanos());
      leavingNodes.recordAnswer(source.id(), query.epoch(), clock.getNanos());
    }
    List<Removal> removals = current.membership().listRemovals(query.memberIds());
    ArchivePosition durablePosition = node.getDurabilityGate().getPosition();
    // Only a departure shows that a member is of the same memory-only group.
    boolean isSameGroup =
        own.groupId() == 0 ? !removals.isEmpty() : query.groupId() == own.groupId();
    if (!isRemoved
        && isSameGroup
        && query.hasGenerationOf(own)
        && query.epoch() < own.epoch()
        && durablePosition.slotIndex() > epochBoundarySlot
        && current.membership().findNode(query.nodeId()).isEmpty()) {
      var notice =
          new RemovalNotice(removals, new Archives.DurablePoint(own.generation(), durablePosition));
      channel.send(source, new RemovalMessage.Answer(getOwnNode(current).toPeer(), notice));
    }
  }

  private RemovalMessage.Query createQuery(GroupState current) {
    Node ownNode = getOwnNode(current);
    return new RemovalMessage.Query(
        current.durability().map(it -> it.record().groupId()).orElse(0L),
        current.durability().map(Durability::getGeneration).orElse(0L),
        current.getEpoch(),
        ownNode.id(),
        ownNode.listMemberIds(),
        current.durability().map(it -> it.identifyGeneration().founderId()).orElse(0L));
  }

  private Node getOwnNode(GroupState current) {
    return current.membership().findNodeOf(self.id()).orElseThrow();
  }
}
