package org.baton.core.relay;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.delivery.Group;
import org.baton.core.log.SlotExchange;
import org.baton.core.state.GroupState;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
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
 * <p>The redundant path is the proposer's own link to every member: it serves a group directly for
 * as long as the relay is late. Any set of paused relays therefore costs one timeout.
 */
public final class RelayModule implements ProtocolModule, SlotExchange.Events, Group.Events {
  sealed interface Message {}

  /** Asks a member that may have voted through a late relay to vote directly. */
  record VoteRequest(long slotIndex) implements Message {}

  /** A relay's sign of life for a slot that was decided without its vote. */
  record Acknowledgement(long slotIndex) implements Message {}

  private final Peer self;
  private final SlotExchange log;
  private final ProposalPacer pacer;
  private final VoteReporter voteReporter;
  private final DecisionSender decisionSender;
  private final RelayMonitor relayMonitor;
  private final Channel<Message> channel;
  private final Counters.Counter relayedSlots;

  private @Nullable Roster roster;
  private @Nullable LogSettings settings;
  private @Nullable RelayGroups groups;
  private List<Peer> awaitedGroupVoters = List.of();
  private long lastProposedIndex;
  private Peer relayedProposer;
  private long lastRelayedIndex;
  private long acknowledgedIndex;

  public RelayModule(ModuleContext context, LocalMember local) {
    this.self = local.self();
    this.relayedProposer = self;
    this.log = context.require(SlotExchange.SERVICE);
    this.pacer = new ProposalPacer(context, local.config().batchInterval());
    this.voteReporter = new VoteReporter(context, self);
    this.decisionSender = new DecisionSender(context);
    this.relayMonitor = new RelayMonitor(context, this::getGroups, this::bypassRelays);
    this.channel = new Channel<>(context, ChannelIds.RELAY, Message.class, this::onMessage);
    this.relayedSlots = local.counters().register("slots_relayed");
    context.subscribe(SlotExchange.SERVICE, this);
    context.subscribe(Group.SERVICE, this);
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    ModuleSpec orderModule = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER).spec();
    LogSettings newSettings = LogSettings.readOrDefault(orderModule, newRoster);
    if (newRoster == roster && newSettings.equals(settings)) {
      return;
    }
    roster = newRoster;
    settings = newSettings;
    groups = new RelayGroups(newRoster, newSettings.groupSize());
    // Demoted members are not awaited, but their votes are reported with the others.
    awaitedGroupVoters =
        Stream.concat(Stream.of(self), groups.getNeighbors().stream().filter(newRoster::isEligible))
            .toList();
    pacer.configure(newSettings);
    relayMonitor.configure(newSettings, newRoster);
  }

  @Override
  public void onProposable() {
    pacer.onProposable();
  }

  @Override
  public void onSlot(long slotIndex, Peer source, boolean isRelayRequested) {
    if (source.equals(self)) {
      lastProposedIndex = slotIndex;
      log.sendSlot(slotIndex, listUnrelayedMembers(), false);
      log.sendSlot(slotIndex, getGroups().getRelays(), true);
      coverProposals();
      relayMonitor.recordProposal(slotIndex);
    } else if (isRelayRequested) {
      relayedSlots.increment();
      relayedProposer = source;
      lastRelayedIndex = Math.max(lastRelayedIndex, slotIndex);
      log.sendSlot(slotIndex, getGroups().getNeighbors(), false);
      decisionSender.coverSlot(slotIndex, getGroups().getNeighbors());
      voteReporter.expectVotes(slotIndex, awaitedGroupVoters, source);
      acknowledgeIfUnreported();
    } else {
      voteReporter.expectVotes(slotIndex, List.of(self), source);
    }
  }

  @Override
  public void onVotes() {
    voteReporter.onVotes();
  }

  @Override
  public void onDecided(long slotIndex) {
    relayMonitor.recordDecision(slotIndex);
    pacer.proposeIfDue();
    decisionSender.onDecided();
    acknowledgeIfUnreported();
  }

  @Override
  public void onRoundOpened() {
    lastProposedIndex = 0;
    lastRelayedIndex = 0;
    acknowledgedIndex = 0;
    voteReporter.reset();
    relayMonitor.reset();
    decisionSender.flushAndReset();
  }

  private List<Peer> listUnrelayedMembers() {
    return concat(getGroups().getDirectMembers(), relayMonitor.getBypassedMembers());
  }

  private void coverProposals() {
    decisionSender.coverSlot(
        lastProposedIndex, concat(listUnrelayedMembers(), getGroups().getRelays()));
  }

  private void bypassRelays(List<Peer> members, long firstSlotIndex) {
    for (long slotIndex = firstSlotIndex; slotIndex <= lastProposedIndex; slotIndex++) {
      log.sendSlot(slotIndex, members, false);
    }
    if (log.getDecidedIndex() < lastProposedIndex) {
      channel.send(members, new VoteRequest(lastProposedIndex));
    }
    coverProposals();
  }

  private void acknowledgeIfUnreported() {
    long slotIndex = Math.min(lastRelayedIndex, log.getDecidedIndex());
    if (slotIndex > Math.max(acknowledgedIndex, voteReporter.getReportedOwnIndex())) {
      acknowledgedIndex = slotIndex;
      channel.send(relayedProposer, new Acknowledgement(slotIndex));
    }
  }

  private void onMessage(Peer source, Message message) {
    if (roster == null || !roster.isVoter(source.id())) {
      return;
    }
    switch (message) {
      case VoteRequest(long slotIndex) ->
          voteReporter.expectVotes(Math.min(slotIndex, log.getLastIndex()), List.of(self), source);
      case Acknowledgement(long slotIndex) -> relayMonitor.recordAcknowledgement(source, slotIndex);
    }
  }

  private RelayGroups getGroups() {
    return requireNonNull(groups, "this member has not entered an epoch");
  }

  private static List<Peer> concat(List<Peer> first, List<Peer> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
