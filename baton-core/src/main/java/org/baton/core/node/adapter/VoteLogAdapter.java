package org.baton.core.node.adapter;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.node.log.VoteTally;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Turn;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * Runs an order module of SPI 1 as an {@link Agreement}, on a private {@link VoteLog} of one round.
 *
 * <p>Each slot names the only proposer of the next, so the chain is unique, and a slot is output as
 * soon as it arrives. Votes only pace the module. A slot repeats the lane positions of its
 * predecessors, so a lost one needs no repair. No guarantee depends on this class, which runs as a
 * part of the supervised module.
 */
final class VoteLogAdapter implements Agreement, VoteLog {
  private static final Round ROUND = Round.firstOf(1);
  private static final int RETAINED_SLOTS = 128;
  private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  record Slot(long index, long proposerId, long nextProposerId, Cut cut) {}

  sealed interface Message {}

  record Push(Slot slot, long decidedIndex, int relayIndex) implements Message {}

  /** Tells the holder of the turn and the leader the last slot, and the blocks that await a cut. */
  record Progress(Slot lastSlot, long decidedIndex, Cut availableCut) implements Message {}

  record Votes(List<VoteTally.Vote> votes) implements Message {}

  record Decision(long slotIndex) implements Message {}

  private final Roster roster;
  private final Peer self;
  private final Agreement.Events output;
  private final Channel<Message> channel;
  private final CallQueue calls;
  private final Timer resendTimer;
  private final List<Relay> relays = new ArrayList<>();
  private final List<VoteLog.Events> subscribers = new ArrayList<>();
  private final LanePositions availableBlocks = new LanePositions();
  private final LanePositions cutBlocks = new LanePositions();
  private final Map<Long, Deque<BlockId>> uncutOffersByWriter = new HashMap<>();
  private final TreeMap<Long, Slot> relayedSlots = new TreeMap<>();
  private final VoteTally tally;
  private final Map<Peer, Long> sentDecisions = new HashMap<>();

  private @Nullable TotalOrder module;
  private Slot lastSlot;
  private long offeredIndex;
  private long usedIndex;
  private long decidedIndex;
  private long highestDecisionIndex;

  VoteLogAdapter(ModuleContext context, Roster roster) {
    this.roster = roster;
    this.self = roster.getSelf();
    this.output = context.getNotifier(Agreement.SERVICE);
    this.channel =
        new Channel<>(context, ChannelIds.VOTE_LOG_ADAPTER, Message.class, this::onMessage);
    this.calls = new CallQueue(context);
    this.resendTimer = new Timer(context, this::resendProgress);
    this.tally = VoteTally.createUnweighted(ROUND, roster);
    this.lastSlot = new Slot(0, 0, roster.getLeader().id(), Cut.EMPTY);
  }

  void setModule(TotalOrder provider) {
    module = provider;
  }

  /** Returns the index that names {@code relay} on every member. */
  int addRelay(Relay relay) {
    relays.add(relay);
    return relays.size() - 1;
  }

  void addSubscriber(VoteLog.Events subscriber) {
    subscribers.add(subscriber);
  }

  @Override
  public void offerBlock(BlockHeader block) {
    BlockId id = block.getId();
    if (cutBlocks.contains(id)) {
      output.onAgreed(List.of(RunRange.ofBlock(id)));
      return;
    }
    uncutOffersByWriter.computeIfAbsent(id.writerId(), _ -> new ArrayDeque<>()).add(id);
    availableBlocks.add(id);
    resendTimer.scheduleIfIdle(RESEND_INTERVAL_NANOS);
    offerTurn();
    informOrdinaryProposer();
  }

  /** SPI 1 promises a new instance for each roster. */
  @Override
  public void updateRoles(Roster newRoster) {
    output.onRestartRequired();
  }

  @Override
  public void openRound() {
    output.onRestartRequired();
  }

  @Override
  public void propose(Turn turn, Cut cut, Peer nextProposer, Listener<Relay> listener) {
    calls.add(
        () -> {
          checkProposal(turn, cut, nextProposer);
          usedIndex = turn.slotIndex();
          Peer successor = roster.isEligible(nextProposer) ? nextProposer : roster.getLeader();
          Stream<BlockId> earlierBlocks =
              cutBlocks.streamLastBlocks().filter(last -> !cut.contains(last));
          Cut union = new Cut(Stream.concat(earlierBlocks, cut.lastBlocks().stream()).toList());
          Slot slot = new Slot(usedIndex, self.id(), successor.id(), union);
          onPush(self, new Push(slot, decidedIndex, listener.index()));
        });
  }

  @Override
  public void sendSlot(long slotIndex, List<Peer> destinations, Listener<Relay> listener) {
    List<Peer> others = listOthers(destinations);
    calls.add(
        () -> {
          Slot slot = relayedSlots.get(slotIndex);
          if (slot != null) {
            others.forEach(this::markDecisionSent);
            channel.send(others, new Push(slot, decidedIndex, listener.index()));
          }
        });
  }

  @Override
  public void sendVotes(List<Peer> destinations) {
    List<Peer> others = listOthers(destinations);
    calls.add(
        () -> {
          List<VoteTally.Vote> votes = tally.listVotesAfter(decidedIndex);
          if (!votes.isEmpty()) {
            channel.send(others.stream().filter(tally::markSent).toList(), new Votes(votes));
          }
        });
  }

  @Override
  public void sendDecision(List<Peer> destinations) {
    List<Peer> others = listOthers(destinations);
    calls.add(
        () ->
            channel.send(
                others.stream().filter(this::markDecisionSent).toList(),
                new Decision(decidedIndex)));
  }

  @Override
  public Cut getAvailableCut() {
    return new Cut(
        availableBlocks.streamLastBlocks().filter(last -> !cutBlocks.contains(last)).toList());
  }

  @Override
  public boolean isOpen(Turn turn) {
    return turn.equals(new Turn(ROUND, offeredIndex)) && offeredIndex > lastSlot.index();
  }

  @Override
  public Peer getNextProposer() {
    return getMember(lastSlot.nextProposerId());
  }

  @Override
  public long getLastIndex() {
    return lastSlot.index();
  }

  @Override
  public long getDecidedIndex() {
    return decidedIndex;
  }

  @Override
  public long getVote(Peer voter) {
    return tally.getVote(roster.getRank(voter.id()));
  }

  private void checkProposal(Turn turn, Cut cut, Peer nextProposer) {
    if (!isOpen(turn)) {
      throw new ContractViolation(
          "it proposed slot "
              + turn.slotIndex()
              + (turn.slotIndex() == usedIndex ? " twice" : " without the turn"));
    }
    if (!roster.isVoter(nextProposer.id())) {
      throw new ContractViolation(
          "it passed the turn to a node on " + nextProposer.host() + " that is not a voter");
    }
    if (!cut.lastBlocks().stream().allMatch(availableBlocks::contains)) {
      throw new ContractViolation("it cut blocks that are not available");
    }
  }

  private void onMessage(Peer source, Message message) {
    switch (message) {
      case Push push -> onPush(source, push);
      case Progress progress -> {
        progress.availableCut().lastBlocks().forEach(availableBlocks::add);
        advanceTo(progress.lastSlot(), progress.decidedIndex());
        if (progress.lastSlot().index() < lastSlot.index()) {
          sendProgress(source);
        }
      }
      case Votes votes -> addVotes(votes.votes());
      case Decision decision -> learnDecision(decision.slotIndex());
    }
  }

  private void onPush(Peer source, Push push) {
    Slot slot = push.slot();
    long firstRetainedIndex = lastSlot.index() - RETAINED_SLOTS;
    if (slot.index() >= firstRetainedIndex
        && relayedSlots.putIfAbsent(slot.index(), slot) == null) {
      relayedSlots.headMap(firstRetainedIndex).clear();
      Relay relay = relays.get(push.relayIndex());
      calls.add(() -> relay.onSlot(slot.index(), getMember(slot.proposerId()), source));
    }
    advanceTo(slot, push.decidedIndex());
  }

  private void advanceTo(Slot slot, long decisionIndex) {
    if (slot.index() > lastSlot.index()) {
      lastSlot = slot;
      outputCut(slot.cut());
      if (roster.isVoter(self.id())) {
        addVotes(List.of(new VoteTally.Vote(roster.getRank(self.id()), 1, slot.index())));
      }
      if (resendTimer.isScheduled()) {
        resendTimer.schedule(RESEND_INTERVAL_NANOS);
      }
      informOrdinaryProposer();
    }
    learnDecision(decisionIndex);
  }

  /** A block that has yet to be offered is output with its offer. */
  private void outputCut(Cut cut) {
    List<RunRange> runs = new ArrayList<>();
    for (BlockId last : cut.lastBlocks()) {
      cutBlocks.add(last);
      Deque<BlockId> offers = uncutOffersByWriter.get(last.writerId());
      while (offers != null && !offers.isEmpty() && cutBlocks.contains(offers.element())) {
        runs.add(RunRange.ofBlock(offers.remove()));
      }
    }
    if (!runs.isEmpty()) {
      output.onAgreed(runs);
    }
  }

  private void addVotes(List<VoteTally.Vote> votes) {
    if (tally.addAll(votes)) {
      learnDecision(tally.getMajorityIndex());
      subscribers.forEach(subscriber -> calls.add(subscriber::onVotes));
    }
  }

  private void learnDecision(long slotIndex) {
    highestDecisionIndex = Math.max(highestDecisionIndex, slotIndex);
    long newIndex = Math.min(highestDecisionIndex, lastSlot.index());
    if (newIndex > decidedIndex) {
      decidedIndex = newIndex;
      subscribers.forEach(subscriber -> calls.add(() -> subscriber.onDecided(newIndex)));
    }
    offerTurn();
  }

  private void offerTurn() {
    if (lastSlot.nextProposerId() == self.id()
        && offeredIndex <= lastSlot.index()
        && lastSlot.index() - decidedIndex < RETAINED_SLOTS
        && hasUncutBlocks()) {
      offeredIndex = lastSlot.index() + 1;
      Turn turn = new Turn(ROUND, offeredIndex);
      calls.add(() -> requireNonNull(module).order(turn));
    }
  }

  /** Only coordinators are offered blocks, but any voter may have the turn. */
  private void informOrdinaryProposer() {
    if (isLeaderWaiting() && !roster.getCoordinators().contains(getNextProposer())) {
      sendProgress(getNextProposer());
    }
  }

  /** The turn may be lost, or this member may have missed a slot, which the answer then brings. */
  private void resendProgress() {
    if (isLeaderWaiting()) {
      sendProgress(getNextProposer());
      resendTimer.schedule(RESEND_INTERVAL_NANOS);
    }
  }

  private void sendProgress(Peer destination) {
    channel.send(destination, new Progress(lastSlot, decidedIndex, getAvailableCut()));
  }

  private boolean isLeaderWaiting() {
    return roster.getLeader().equals(self) && hasUncutBlocks();
  }

  private boolean hasUncutBlocks() {
    return !availableBlocks.streamLastBlocks().allMatch(cutBlocks::contains);
  }

  /** Tells whether {@code destination} had yet to be sent the latest decision. */
  private boolean markDecisionSent(Peer destination) {
    Long sentIndex = sentDecisions.put(destination, decidedIndex);
    return sentIndex == null || sentIndex < decidedIndex;
  }

  private List<Peer> listOthers(List<Peer> members) {
    return members.stream().filter(member -> !member.equals(self)).toList();
  }

  private Peer getMember(long memberId) {
    return Objects.requireNonNullElse(roster.findMember(memberId), roster.getLeader());
  }
}
