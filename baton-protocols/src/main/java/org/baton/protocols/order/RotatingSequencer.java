package org.baton.protocols.order;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * The turn rotates among the coordinators, and votes follow it: the next proposer collects a slot's
 * votes and announces the decision, often with its own slot (compare chained HotStuff).
 *
 * <p>Each coordinator has its own relay in each group. A slot goes down through the proposer's
 * relay, and votes come up through the next proposer's. That relay also gets the slot, and forwards
 * it if the group stays silent. Without a decision, voters and the collector turn to direct links.
 */
public final class RotatingSequencer implements ProtocolModule, VoteLog.Events {
  /** Tells the other coordinators that the sender could take the turn after this slot. */
  record Ready(long slotIndex) {}

  /** A second slot passes one that waits for a paused relay. */
  private static final int WINDOW = 2;

  private final Peer self;
  private final List<Peer> voters;
  private final List<Peer> coordinators;
  private final RelayGroups groups;
  private final RelayGroups.@Nullable Group group;
  private final List<Peer> groupNeighbors;
  private final RelayTimeout timeout;
  private final VoteLog log;
  private final ProposalPacer pacer;
  private final VoteReporter ownVoteReporter;
  private final VoteReporter groupVoteReporter;
  private final DecisionSender decisionSender;
  private final Timer backupSlotTimer;
  private final Timer directVoteTimer;
  private final Timer directSlotTimer;
  private final Channel<Ready> channel;
  private final Map<Peer, Long> readyIndexes = new HashMap<>();

  /** Slots that this member forwards if the proposer's relay does not. */
  private final Deque<Long> backupSlotIndexes = new ArrayDeque<>();

  private long lastSlotIndex;

  private RotatingSequencer(ModuleContext context, Roster roster, Parameters parameters) {
    this.self = roster.getSelf();
    this.voters = roster.getVoters();
    this.coordinators = roster.getCoordinators();
    this.groups = new RelayGroups(roster, parameters);
    this.group = groups.getOwnGroup();
    List<Peer> groupMembers = group == null ? List.of(self) : group.members();
    this.groupNeighbors = Rosters.exclude(groupMembers, self.id());
    this.timeout = new RelayTimeout(context, roster, parameters);

    this.log = context.require(VoteLog.SERVICE);
    this.pacer =
        new ProposalPacer(
            context, roster, parameters, WINDOW, this::chooseNextProposer, this::onSlot);
    this.ownVoteReporter = new VoteReporter(context, roster, List.of(self));
    this.groupVoteReporter = new VoteReporter(context, roster, groupMembers);
    this.decisionSender = new DecisionSender(context);
    this.backupSlotTimer = new Timer(context, this::forwardBackupSlots);
    this.directVoteTimer = new Timer(context, this::voteDirectly);
    this.directSlotTimer = new Timer(context, this::sendSlotsDirectly);
    this.channel =
        new Channel<>(
            context,
            Ready.class,
            (source, ready) -> readyIndexes.merge(source, ready.slotIndex(), Math::max));
    context.subscribe(VoteLog.SERVICE, this);
  }

  /** Skips a coordinator that has fallen behind the decisions, since it might lose the turn. */
  private Peer chooseNextProposer() {
    int ownIndex = coordinators.indexOf(self);

    return IntStream.rangeClosed(1, coordinators.size())
        .mapToObj(distance -> coordinators.get((ownIndex + distance) % coordinators.size()))
        .filter(candidate -> readyIndexes.getOrDefault(candidate, -1L) >= log.getDecidedIndex())
        .findFirst()
        .orElse(self);
  }

  private int getRelayIndex(Peer proposer) {
    return Math.max(coordinators.indexOf(proposer), 0);
  }

  private List<Peer> getFirstHops(int... relayIndexes) {
    return Rosters.exclude(groups.getFirstHops(relayIndexes), self.id());
  }

  private void onSlot(long slotIndex, Peer proposer, Peer source) {
    lastSlotIndex = Math.max(lastSlotIndex, slotIndex);
    if (slotIndex > log.getDecidedIndex()) {
      timeout.recordSlot(slotIndex);
    }
    Peer collector = log.getNextProposer();
    if (!source.equals(self)) {
      decisionSender.skipDecisionsBefore(slotIndex);
    }
    if (source.equals(self)) {
      sendSlot(slotIndex, getFirstHops(getRelayIndex(self), getRelayIndex(collector)));
    }
    if (coordinators.contains(self)) {
      channel.send(Rosters.exclude(coordinators, self.id()), new Ready(slotIndex));
    }
    if (group == null) {
      ownVoteReporter.expectVotes(slotIndex, collector);
    } else {
      relayInGroup(
          slotIndex,
          group.getRelay(getRelayIndex(proposer)),
          group.getRelay(getRelayIndex(collector)),
          collector);
    }
    if (collector.equals(self)) {
      List<Peer> destinations = new ArrayList<>(getFirstHops(getRelayIndex(self)));
      destinations.addAll(groupNeighbors);
      decisionSender.coverSlot(slotIndex, destinations);
      directSlotTimer.scheduleIfIdle(3 * timeout.getNanos());
    }
  }

  private void relayInGroup(long slotIndex, Peer slotRelay, Peer voteRelay, Peer collector) {
    if (slotRelay.equals(self)) {
      sendSlot(slotIndex, groupNeighbors);
    } else if (voteRelay.equals(self)) {
      backupSlotIndexes.add(slotIndex);
      backupSlotTimer.scheduleIfIdle(timeout.getNanos());
    }
    if (voteRelay.equals(self)) {
      groupVoteReporter.expectVotes(slotIndex, collector);
      decisionSender.coverSlot(slotIndex, groupNeighbors);
    } else {
      ownVoteReporter.expectVotes(slotIndex, voteRelay);
      directVoteTimer.scheduleIfIdle(2 * timeout.getNanos());
    }
  }

  private void sendSlot(long slotIndex, List<Peer> destinations) {
    log.sendSlot(slotIndex, destinations, pacer.getSlotListener());
  }

  private void forwardBackupSlots() {
    long groupVote = groupNeighbors.stream().mapToLong(log::getVote).max().orElse(0);
    for (long slotIndex : backupSlotIndexes) {
      if (slotIndex > groupVote) {
        sendSlot(slotIndex, groupNeighbors);
      }
    }
    backupSlotIndexes.clear();
  }

  private void voteDirectly() {
    if (log.getDecidedIndex() < lastSlotIndex) {
      ownVoteReporter.expectVotes(lastSlotIndex, log.getNextProposer());
    }
  }

  /** The last resort of a collector without a majority: some groups have lost both relays. */
  private void sendSlotsDirectly() {
    List<Peer> missingVoters =
        voters.stream()
            .filter(voter -> !voter.equals(self) && log.getVote(voter) < lastSlotIndex)
            .toList();
    for (long slotIndex = log.getDecidedIndex() + 1; slotIndex <= lastSlotIndex; slotIndex++) {
      sendSlot(slotIndex, missingVoters);
    }
  }

  @Override
  public void onVotes() {
    ownVoteReporter.onVotes();
    groupVoteReporter.onVotes();
  }

  @Override
  public void onDecided(long slotIndex) {
    timeout.recordDecision(slotIndex);
    pacer.proposeIfDue();
    decisionSender.onDecided();
    restartFallback(directVoteTimer, 2 * timeout.getNanos());
    restartFallback(directSlotTimer, 3 * timeout.getNanos());
  }

  /** A fallback counts from the latest decision, and is needed only while a slot is undecided. */
  private void restartFallback(Timer timer, long delayNanos) {
    if (log.getDecidedIndex() >= lastSlotIndex) {
      timer.cancel();
    } else if (timer.isScheduled()) {
      timer.schedule(delayNanos);
    }
  }

  @Override
  public void onRoundOpened(Peer owner) {
    lastSlotIndex = 0;

    backupSlotIndexes.clear();
    ownVoteReporter.reset();
    groupVoteReporter.reset();
  }

  /** Creates the {@code rotating-sequencer} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.TOTAL_ORDER, "rotating-sequencer", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new RotatingSequencer(context, roster, parameters);
    }
  }
}
