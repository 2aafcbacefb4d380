package org.baton.core.node.relay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.node.leaf.Delay;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.SlotExchange;
import org.baton.core.service.SyncedSlots;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.SmallGroups;
import org.baton.core.state.Command;
import org.baton.core.state.Command.Credit;
import org.baton.core.state.GroupState;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.Links;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Carries the log. Slots and decisions go down from the proposer through one relay per group, and
 * the relay returns its group's votes in one message (compare PigPaxos). The proposer names the
 * relays in each slot that it sends, so a change of roles needs no coordination.
 *
 * <p>Each parent on these routes reports its late children, from which the leader names the {@link
 * Leaves}. A relay that becomes a leaf is replaced by the next node of its group.
 */
public final class RelayModule implements ProtocolModule, SlotExchange.Events, Group.Events {
  /** A new relay repeats at most this many slots. Its group pulls any earlier ones. */
  private static final int MAX_REPEATED_SLOTS = 32;

  private final Peer self;
  private final SlotExchange log;
  private final Links links;
  private final NodeMembers members;
  private final Channel<RelayMessage> channel;
  private final RelayTimeout timeout;
  private final long followerCostNanos;
  private final SlotCost cost = new SlotCost();
  private final ProposalPacer pacer;
  private final VoteReporter voteReporter;
  private final DecisionSender decisionSender;
  private final ProgressReporter progressReporter;
  private final ChildMonitor childMonitor;
  private final LeafTracker leaves;
  private final Counters.Counter relayedSlots;
  private @Nullable Roster roster;
  private @Nullable LogSettings settings;
  private @Nullable RelayGroups groups;
  private long lastProposedIndex;

  /** The proposer of the last slot that this node sent on. */
  private Peer proposer;

  public RelayModule(ModuleContext context, LocalMember local) {
    this.self = local.self();
    this.proposer = self;
    this.log = context.require(SlotExchange.SERVICE);
    this.members = context.require(NodeMembers.SERVICE);
    this.links = context.require(Links.SERVICE);
    this.channel = new Channel<>(context, ChannelIds.RELAY, RelayMessage.class, this::onMessage);
    this.timeout = new RelayTimeout(context, local.config().batchInterval());
    this.followerCostNanos = local.platform().getFollowerCostNanos();
    this.pacer = new ProposalPacer(context, local, cost);
    this.voteReporter = new VoteReporter(context, self);
    this.decisionSender = new DecisionSender(context);
    this.progressReporter = new ProgressReporter(context, channel, voteReporter, timeout);
    this.childMonitor =
        new ChildMonitor(
            context, timeout, delays -> channel.send(proposer, new RelayMessage.Delays(delays)));
    this.leaves =
        new LeafTracker(context, local.counters(), this::updateGroups, this::sendLeafList);
    this.relayedSlots = local.counters().register("slots_relayed");
    context.subscribe(SyncedSlots.SERVICE, _ -> cost.markSlotTurn());
    context.subscribe(SlotExchange.SERVICE, this);
    context.subscribe(Group.SERVICE, this);
    context.subscribe(Lanes.SERVICE, progressReporter::scheduleReport);
  }

  /** Called after each turn, once its frames are sent. */
  public void recordTurn(long elapsedNanos) {
    cost.recordTurn(elapsedNanos);
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    decisionSender.updateArchives(state);
    ModuleSpec orderModule = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER).spec();
    LogSettings newSettings = LogSettings.readOrDefault(orderModule);
    if (newRoster == roster && newSettings.equals(settings)) {
      return;
    }
    roster = newRoster;
    voteReporter.setSendsDecidedVotes(SmallGroups.isSmall(newRoster));
    settings = newSettings;
    pacer.configure(newSettings);
    timeout.configure(newSettings, newRoster);
    leaves.updateRoster(newRoster);
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    decisionSender.recordExecuted(slot);
    for (Command command : slot.getCommands()) {
      if (command instanceof Credit credit) {
        timeout.recordCredit(credit);
      }
    }
  }

  @Override
  public void onProposable(boolean isUrgent) {
    pacer.onProposable(isUrgent);
  }

  @Override
  public void onSlot(long slotIndex, Peer source, boolean isRelayRequested) {
    timeout.recordSlot(slotIndex);
    if (source.equals(self)) {
      proposer = self;
      lastProposedIndex = slotIndex;
      int followerCount = members.listMemberIds().size() - 1;
      cost.recordProposal(followerCount * followerCostNanos, members.getWakeUpNanos());
      log.sendSlot(slotIndex, getGroups().getDirectMembers(), false);
      log.sendSlot(slotIndex, getGroups().getRelays(), true);
      trackSentSlot(slotIndex, getGroups().getProposerChildren(), getGroups().getRelays());
    } else if (isRelayRequested) {
      relaySlots(slotIndex, slotIndex, source);
    } else {
      voteReporter.expectVotes(slotIndex, List.of(self), source);
      progressReporter.recordSlot(slotIndex, source, false);
    }
  }

  @Override
  public void onVotes() {
    cost.markSlotTurn();
    voteReporter.onVotes();
  }

  @Override
  public void onDecided(long slotIndex) {
    timeout.recordDecision(slotIndex);
    childMonitor.recordDecision(slotIndex);
    pacer.proposeIfDue();
    decisionSender.onDecided();
    progressReporter.scheduleReport();
  }

  @Override
  public void onRoundOpened() {
    lastProposedIndex = 0;
    timeout.discardSample();
    voteReporter.reset();
    progressReporter.reset();
    childMonitor.reset();
    decisionSender.flushAndReset();
  }

  private void relaySlots(long firstIndex, long lastIndex, Peer source) {
    proposer = source;
    List<Peer> neighbors = getGroups().getNeighbors();
    for (long slotIndex = firstIndex; slotIndex <= lastIndex; slotIndex++) {
      relayedSlots.increment();
      log.sendSlot(slotIndex, neighbors, false);
    }
    trackSentSlot(lastIndex, neighbors, List.of());
    // Leaves are not awaited, but their votes are reported with the others.
    Stream<Peer> awaitedVoters = neighbors.stream().filter(leaves.getRoutingRoster()::isEligible);
    voteReporter.expectVotes(
        lastIndex, Stream.concat(Stream.of(self), awaitedVoters).toList(), source);
    progressReporter.recordSlot(lastIndex, source, true);
  }

  private void trackSentSlot(long slotIndex, List<Peer> children, List<Peer> relays) {
    if (!SmallGroups.isSmall(requireNonNull(roster))) {
      decisionSender.coverSlot(slotIndex, children);
    }
    childMonitor.recordSlot(slotIndex, children, relays);
  }

  private void updateGroups(Roster routingRoster) {
    List<Peer> formerRelays = new ArrayList<>(groups == null ? List.of() : groups.getRelays());
    groups = new RelayGroups(routingRoster, requireNonNull(settings).groupSize());
    decisionSender.setRelays(groups.getRelays());
    cost.setChildCount(groups.getProposerChildren().size());
    links.keepConnected(Links.Purpose.SLOTS, groups.listStandbyPeers());
    List<Peer> newRelays = new ArrayList<>(groups.getRelays());
    newRelays.removeAll(formerRelays);
    formerRelays.removeAll(groups.getRelays());
    if (lastProposedIndex > 0 && !formerRelays.isEmpty()) {
      long votedIndex = formerRelays.stream().mapToLong(log::getVote).min().orElseThrow();
      repeatSlots(limitRepetition(votedIndex, lastProposedIndex), newRelays);
    }
  }

  /** Sends the slots that a former relay may not have passed on to its successor. */
  private void repeatSlots(long firstIndex, List<Peer> newRelays) {
    // The request covers the slots that a successor has already, and that it would ignore.
    channel.send(newRelays, new RelayMessage.RelayRequest(firstIndex));
    for (long slotIndex = firstIndex; slotIndex <= lastProposedIndex; slotIndex++) {
      log.sendSlot(slotIndex, newRelays, true);
    }
    trackSentSlot(lastProposedIndex, getGroups().getProposerChildren(), getGroups().getRelays());
  }

  private static long limitRepetition(long firstIndex, long lastIndex) {
    return Math.max(firstIndex, lastIndex - MAX_REPEATED_SLOTS + 1);
  }

  private void sendLeafList(List<Long> leafIds) {
    channel.send(
        getGroups().getDirectMembers(), new RelayMessage.LeafList(self.id(), leafIds, false));
    channel.send(getGroups().getRelays(), new RelayMessage.LeafList(self.id(), leafIds, true));
  }

  private void onMessage(Peer source, RelayMessage message) {
    if (roster == null || roster.getRank(source.id()) < 0) {
      return;
    }
    switch (message) {
      case RelayMessage.VoteRequest(long slotIndex) ->
          voteReporter.expectVotes(Math.min(slotIndex, log.getLastIndex()), List.of(self), source);
      case RelayMessage.RelayRequest(long firstIndex) -> {
        long lastIndex = log.getLastIndex();
        relaySlots(limitRepetition(firstIndex, lastIndex), lastIndex, source);
        channel.send(getGroups().getNeighbors(), new RelayMessage.VoteRequest(lastIndex));
      }
      case RelayMessage.LeafList list -> {
        leaves.onLeafList(list);
        if (list.isRelayRequested()) {
          channel.send(
              getGroups().getNeighbors(),
              new RelayMessage.LeafList(list.leaderId(), list.leafIds(), false));
        }
      }
      case RelayMessage.Progress progress -> childMonitor.recordProgress(source, progress);
      case RelayMessage.Delays(List<Delay> delays) -> leaves.recordDelays(delays, timeout);
    }
  }

  private RelayGroups getGroups() {
    return requireNonNull(groups, "this node has not entered an epoch");
  }
}
