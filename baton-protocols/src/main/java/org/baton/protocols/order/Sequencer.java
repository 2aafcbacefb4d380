package org.baton.protocols.order;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.VoteLog;

/**
 * One member proposes every slot. Slots and decisions go down through one relay per group, and the
 * relay returns its group's votes in one message (compare PigPaxos).
 *
 * <p>The redundant path is the proposer's own link to every member: it serves a group directly for
 * as long as the relay is late. Any set of paused relays therefore costs one timeout.
 */
public final class Sequencer implements ProtocolModule, VoteLog.Events {
  sealed interface Message {}

  /** Asks a member that may have voted through a late relay to vote directly. */
  record VoteRequest(long slotIndex) implements Message {}

  /** A relay's sign of life for a slot that was decided without its vote. */
  record Acknowledgement(long slotIndex) implements Message {}

  /**
   * With one slot at a time, each carries its predecessor's decision, which relieves the proposer.
   */
  private static final int MIN_MEMBERS_FOR_SINGLE_SLOT = 36;

  private final Peer self;
  private final List<Peer> coordinators;
  private final List<Peer> firstHops;

  /** The rest of this member's group if it is the relay, and otherwise empty. */
  private final List<Peer> children;

  private final VoteLog log;
  private final ProposalPacer pacer;
  private final VoteReporter voteReporter;
  private final DecisionSender decisionSender;
  private final RelayMonitor relayMonitor;
  private final Channel<Message> channel;
  private Peer sequencer;
  private long lastProposedIndex;
  private Peer lastProposer;
  private long lastSlotIndex;
  private long acknowledgedIndex;

  /** This member passes its turns to {@code initialSequencer}, until a new round has an owner. */
  Sequencer(ModuleContext context, Roster roster, Parameters parameters, Peer initialSequencer) {
    this.self = roster.getSelf();
    this.coordinators = roster.getCoordinators();
    this.sequencer = initialSequencer;
    this.lastProposer = initialSequencer;
    RelayGroups groups = new RelayGroups(roster, parameters);
    RelayGroups.Group group = groups.getOwnGroup();
    List<Peer> subtree =
        group != null && group.getRelay(0).equals(self) ? group.members() : List.of(self);
    this.children = Rosters.exclude(subtree, self.id());
    this.firstHops = Rosters.exclude(groups.getFirstHops(0), self.id());

    this.log = context.require(VoteLog.SERVICE);
    int window = roster.getMembers().size() < MIN_MEMBERS_FOR_SINGLE_SLOT ? 2 : 1;
    this.pacer =
        new ProposalPacer(context, roster, parameters, window, () -> sequencer, this::onSlot);
    this.voteReporter = new VoteReporter(context, roster, subtree);
    this.decisionSender = new DecisionSender(context);
    this.relayMonitor =
        new RelayMonitor(
            context, groups, new RelayTimeout(context, roster, parameters), this::bypassRelays);
    this.channel = new Channel<>(context, Message.class, this::onMessage);
    context.subscribe(VoteLog.SERVICE, this);
  }

  /** Tells whether the log ends with a slot of this instance, which a retiring one's does not. */
  boolean ownsLastSlot() {
    return lastSlotIndex >= log.getLastIndex();
  }

  private void onSlot(long slotIndex, Peer proposer, Peer source) {
    lastSlotIndex = Math.max(lastSlotIndex, slotIndex);
    lastProposer = proposer;
    if (!source.equals(self)) {
      sendSlot(slotIndex, children);
      voteReporter.expectVotes(slotIndex, source);

      acknowledgeIfUnreported();
      return;
    }
    lastProposedIndex = slotIndex;
    sendSlot(slotIndex, getProposalDestinations());
    relayMonitor.recordProposal(slotIndex);
  }

  private void sendSlot(long slotIndex, List<Peer> destinations) {
    if (!destinations.isEmpty()) {
      log.sendSlot(slotIndex, destinations, pacer.getSlotListener());
      decisionSender.coverSlot(slotIndex, destinations);
    }
  }

  private List<Peer> getProposalDestinations() {
    return Stream.of(firstHops, children, relayMonitor.getBypassedMembers())
        .flatMap(List::stream)
        .filter(member -> !member.equals(self))
        .distinct()
        .toList();
  }

  private void bypassRelays(List<Peer> members, long firstSlotIndex) {
    List<Peer> destinations = Rosters.exclude(members, self.id());
    for (long slotIndex = firstSlotIndex; slotIndex <= lastProposedIndex; slotIndex++) {
      log.sendSlot(slotIndex, destinations, pacer.getSlotListener());
    }
    if (log.getDecidedIndex() < lastProposedIndex) {
      channel.send(destinations, new VoteRequest(lastProposedIndex));
    }
    decisionSender.coverSlot(lastProposedIndex, getProposalDestinations());
  }

  private void acknowledgeIfUnreported() {
    long slotIndex = Math.min(lastSlotIndex, log.getDecidedIndex());
    if (!children.isEmpty()
        && slotIndex > Math.max(acknowledgedIndex, voteReporter.getReportedOwnIndex())) {
      acknowledgedIndex = slotIndex;
      channel.send(lastProposer, new Acknowledgement(slotIndex));
    }
  }

  private void onMessage(Peer source, Message message) {
    switch (message) {
      case VoteRequest(long slotIndex) -> voteReporter.expectVotes(slotIndex, source);
      case Acknowledgement(long slotIndex) -> relayMonitor.recordAcknowledgement(source, slotIndex);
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

  /** A coordinator keeps the turn that it won, because the previous sequencer may have failed. */
  @Override
  public void onRoundOpened(Peer owner) {
    if (coordinators.contains(owner)) {
      sequencer = owner;
    }
    lastSlotIndex = log.getLastIndex();
    voteReporter.reset();
    relayMonitor.reset();
  }

  /** Creates the {@code sequencer} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.TOTAL_ORDER, "sequencer", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new Sequencer(context, roster, parameters, roster.getLeader());
    }
  }
}
