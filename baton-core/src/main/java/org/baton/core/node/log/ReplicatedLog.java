package org.baton.core.node.log;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.SlotExchange;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Position;
import org.baton.core.slot.Slot;
import org.baton.core.slot.StateHashes;
import org.baton.core.stack.TurnBudget;
import org.baton.core.state.Command;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.system.RelayedChannel;
import org.baton.core.timing.BatchInterval;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link Replica} to the endorser, to the other members and to execution. */
public final class ReplicatedLog implements ProtocolModule, SlotExchange, GroupLog {
  private static final int MAX_DEFERRED_MESSAGES = 1024;
  private static final int MAX_SUBMIT_HOPS = 2;

  /** Holding decompresses blocks into the node's log. A backlog continues in the next turn. */
  private static final long MAX_HELD_BYTES_PER_TURN = 4 << 20;

  private record Deferred(Peer source, LogMessage message) {}

  private final Peer self;
  private final Clock clock;
  private final Lanes lanes;
  private final StateHashes hashes;
  private final NodeMembers members;
  private final SlotExchange.Events exchangeEvents;
  private final GroupLog.Events logEvents;
  private final Channel<LogMessage> channel;
  private final RelayedChannel<LogMessage> relayedChannel;
  private final CommandPool commands;
  private final OrderingLimit orderingLimit;
  private final ProposalGate gate;
  private final Election election;
  private final LogRepair repair;
  private final SlotReceiver receiver;
  private final TurnBudget budget;
  private final BatchInterval interval;
  private final Timer holdTimer;
  private final ArrayDeque<Deferred> futureMessages = new ArrayDeque<>();
  private final LongObjectHashMap<Long> sentDecisions = new LongObjectHashMap<>();
  private @Nullable Replica replica;
  private long turnHeldBytes;

  public ReplicatedLog(ModuleContext context, LocalMember local, StateHashes hashes) {
    this.hashes = hashes;
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.exchangeEvents = context.getNotifier(SlotExchange.SERVICE);
    this.logEvents = context.getNotifier(GroupLog.SERVICE);
    this.channel = new Channel<>(context, ChannelIds.LOG, LogMessage.class, this::onMessage);
    this.relayedChannel =
        new RelayedChannel<>(context, ChannelIds.RELAYED_LOG, LogMessage.class, this::onMessage);
    this.commands = new CommandPool(clock);
    this.orderingLimit = new OrderingLimit(lanes);
    this.gate =
        new ProposalGate(
            commands, orderingLimit, lanes, local.groupClock(), exchangeEvents, logEvents);
    this.repair = new LogRepair(context, local, this::getReplica, this::onRepairRequest);
    this.election =
        new Election(
            context, local, relayedChannel, repair, this::getReplica, () -> replica != null);
    this.receiver =
        new SlotReceiver(
            exchangeEvents, this::getReplica, election, repair, repair::expectDecision);
    this.members = context.require(NodeMembers.SERVICE);
    this.budget = local.turnBudget();
    this.interval = local.batchInterval();
    this.holdTimer = new Timer(context, this::onBlocksHeld);
    context.subscribe(NodeMembers.SERVICE, new MemberEvents());
    context.subscribe(Lanes.SERVICE, this::onBlocksHeld);
    context.provide(SlotExchange.SERVICE, this);
    context.provide(GroupLog.SERVICE, this);
  }

  @Override
  public void propose() {
    Slot slot = gate.propose(getReplica());
    if (slot != null) {
      exchangeEvents.onSlot(slot.index(), self, false);
      getReplica().vote();
    }
    gate.update(getReplica());
  }

  @Override
  public void sendSlot(long slotIndex, List<Peer> destinations, boolean isRelayRequested) {
    SlotLog log = getReplica().getLog();
    Slot slot = destinations.isEmpty() ? null : log.find(slotIndex);
    if (slot != null) {
      Long decidedIndex = log.getDecidedIndex();
      for (Peer destination : destinations) {
        sentDecisions.put(destination.id(), decidedIndex);
      }
      channel.send(
          destinations,
          new LogMessage.Push(slot, log.getDecided(), isRelayRequested, interval.getNanos()));
    }
  }

  @Override
  public void sendVotes(List<Peer> destinations) {
    VoteTally tally = getReplica().getTally();
    List<VoteTally.Vote> votes = tally.listVotesAfter(getDecidedIndex());
    if (!votes.isEmpty()) {
      channel.send(
          selectOthers(destinations, tally::markSent),
          new LogMessage.Votes(tally.getRound(), votes));
    }
  }

  @Override
  public void sendDecision(List<Peer> destinations) {
    Position decided = getReplica().getLog().getDecided();
    Long index = decided.index();
    channel.send(
        selectOthers(destinations, peer -> !index.equals(sentDecisions.put(peer.id(), index))),
        new LogMessage.Decision(decided));
  }

  @Override
  public long getLastIndex() {
    return getReplica().getLog().getLastIndex();
  }

  @Override
  public long getDecidedIndex() {
    return getReplica().getLog().getDecidedIndex();
  }

  @Override
  public long getHeldIndex() {
    return getReplica().getLog().getHeldIndex();
  }

  @Override
  public Cut getCut(long slotIndex) {
    return requireNonNull(getReplica().getLog().find(slotIndex)).getCut();
  }

  @Override
  public long getVote(Peer voter) {
    return getReplica().getTally().getVote(getReplica().getRoster().getRank(voter.id()));
  }

  @Override
  public void enterEpoch(long epoch, Position boundary, Roster roster) {
    if (replica == null) {
      replica = new Replica(boundary, epoch, roster, clock, lanes, hashes, new ReplicaObserver());
    } else {
      replica.enterEpoch(epoch, boundary, roster);
    }
    resetExchange(roster);

    handleDeferredMessages();
    gate.update(replica);
    repair.continueCatchUp();
  }

  private void resetExchange(Roster roster) {
    receiver.discardEarlyPushes();
    sentDecisions.clear();
    exchangeEvents.onRoundOpened();
    election.enterEpoch(roster);
    repair.updateRoster(roster);
  }

  @Override
  public void markExecuted(Position position, Roster roster) {
    if (roster != getReplica().getRoster()) {
      repair.updateRoster(roster);
    }
    getReplica().markExecuted(position, roster);
    gate.update(getReplica());
  }

  @Override
  public long getStableSlot() {
    return getReplica().getLog().getStableIndex();
  }

  @Override
  public void catchUpFrom(Peer source) {
    repair.catchUpFrom(source);
    SlotLog log = getReplica().getLog();
    for (long index = log.getHeldIndex() + 1; index <= log.getLastIndex(); index++) {
      lanes.demand(getCut(index), source.id());
    }
  }

  /** The command stays in this member's pool too, in case this member becomes the proposer. */
  @Override
  public void submit(Command command) {
    CommandPool.restrictToLevel(command, getReplica().getRoster().getLevel())
        .ifPresent(this::submitRestricted);
  }

  private void submitRestricted(Command command) {
    Peer proposer = getReplica().getExpectedProposer();
    if (addCommand(command) && !proposer.equals(self)) {
      channel.send(proposer, new LogMessage.Submit(getReplica().getEpoch(), command, 1));
    }
  }

  @Override
  public void submitRuns(Round round, List<EndorsedRuns> runs) {
    gate.addRuns(round, runs);
    gate.update(getReplica());
  }

  @Override
  public void limitOrdering(long limitId, long slotIndex, long byteCount) {
    orderingLimit.setLimit(getReplica().getLog(), limitId, slotIndex, byteCount);
    gate.update(getReplica());
  }

  @Override
  public void limitSlotSize(long byteCount) {
    orderingLimit.setMaxSlotBytes(byteCount);
  }

  @Override
  public void recover(Command.Recover command, long minimumTerm) {
    election.recover(List.of(command), minimumTerm);
  }

  @Override
  public Optional<Slot> findExecutableSlot(long slotIndex) {
    SlotLog log = getReplica().getLog();
    boolean executable = slotIndex <= Math.min(log.getDecidedIndex(), log.getHeldIndex());
    return executable ? Optional.ofNullable(log.find(slotIndex)) : Optional.empty();
  }

  @Override
  public Progress getProgress() {
    Replica state = getReplica();
    Round promised = state.getPromisedRound();
    long responsibleId =
        state.isElectionPending() ? promised.ownerId() : state.getExpectedProposer().id();
    return new Progress(
        promised,
        state.getDecidedRound(),
        responsibleId,
        state.getLastProgressNanos(),
        election.getLastRecoveryNanos(),
        responsibleId == self.id() && !state.ownsPromisedRound(),
        state
            .getLog()
            .wasDecidedBefore(
                getHeldIndex() + 1, clock.getNanos() - TimingConfig.DEFAULT.getGracePeriodNanos()));
  }

  /** Tells whether this node has yet to execute a stable slot, or to receive a decided one. */
  public boolean isBehind() {
    return getStableSlot() > getReplica().getExecutedIndex() || getReplica().isBehindDecision();
  }

  public void beginTurn() {
    turnHeldBytes = 0;
  }

  /** See {@link SlotLog#release}. */
  public void releaseSlots(long slotIndex, long tailStartSlot) {
    getReplica().getLog().release(slotIndex, tailStartSlot);
  }

  /** Returns the size in a node's log of the blocks that the slots between two indexes cut. */
  public long countSharedBytes(long afterIndex, long lastIndex) {
    SlotLog log = getReplica().getLog();
    return log.getTotalBytes(lastIndex) - log.getTotalBytes(afterIndex);
  }

  /** See {@link Replica#skipTo}. {@link #resume} follows once all modules know the state. */
  public void skipTo(Position target, EpochStart start, Roster roster) {
    long previousEpoch = getReplica().getEpoch();
    getReplica().skipTo(target, start, roster);
    if (getReplica().getEpoch() > previousEpoch) {
      resetExchange(roster);
    } else {
      repair.updateRoster(roster);
    }
  }

  public SavedReplica saveReplica() {
    return getReplica().save();
  }

  /** See {@link SlotLog#takeFirstUnsavedIndex}. */
  public long takeFirstUnsavedIndex(boolean includesSaved) {
    return getReplica().getLog().takeFirstUnsavedIndex(includesSaved);
  }

  /** See {@link SlotLog#getBytes}. */
  public byte[] getSlotBytes(long slotIndex) {
    return getReplica().getLog().getBytes(slotIndex);
  }

  /** Continues a predecessor's log. {@link #resume} follows once all modules know the state. */
  public void restore(SavedReplica saved, List<Slot> slots, Roster roster) {
    long epoch = saved.promisedRound().epoch();
    replica = new Replica(saved.base(), epoch, roster, clock, lanes, hashes, new ReplicaObserver());
    replica.restore(saved, slots);
    election.enterEpoch(roster);
    repair.updateRoster(roster);
  }

  /** Repeats the last proposal or vote, which may not have been sent, and pulls what was missed. */
  public void resume() {
    handleDeferredMessages();
    receiver.mergeEarlyPushes();
    logEvents.onExecutable();
    Replica state = getReplica();
    Peer proposer = state.getExpectedProposer();
    if (getLastIndex() > getDecidedIndex()) {
      exchangeEvents.onSlot(getLastIndex(), proposer, false);
    }
    // A standby may have replaced a leader whose delegate was paused.
    (proposer.equals(self) ? state.getRoster().getCoordinators() : List.of(proposer))
        .stream().filter(it -> !it.equals(self)).forEach(repair::catchUpFrom);
    onBlocksHeld();
  }

  private void onMessage(Peer source, LogMessage message) {
    Replica state = replica;
    if (state == null || message.getEpoch() > state.getEpoch()) {
      deferToLaterEpoch(source, message);
      return;
    }
    if (message.getEpoch() < state.getEpoch()) {
      return;
    }
    switch (message) {
      case LogMessage.Push push -> {
        interval.setNanos(push.intervalNanos());
        receiver.onPush(source, push);
      }
      case LogMessage.Chain chain -> {
        receiver.onChain(source, chain);
        requestAdoptedBlocks(source);
      }
      case LogMessage.Votes votes -> state.addVotes(votes.round(), votes.votes());
      case LogMessage.Decision decision -> state.learnDecision(decision.position());
      case LogMessage.Submit submit -> onSubmit(submit);
    }
    if (state.isBehindDecision()) {
      repair.expectDecision(source);
    }
    election.onLogChanged();
    gate.update(state);
  }

  /** The owner of a pending round has just connected to every voter, including its grantee. */
  private void requestAdoptedBlocks(Peer source) {
    Replica state = getReplica();
    long ownerId = state.getPromisedRound().ownerId();
    boolean isOwnerLink = !source.equals(self) && (source.id() == ownerId || self.id() == ownerId);
    if (state.isElectionPending()
        && isOwnerLink
        && state.getLog().getHeldIndex() < getLastIndex()) {
      lanes.requestOverdueBlocks(source);
    }
  }

  private void handleDeferredMessages() {
    for (int remaining = futureMessages.size(); remaining > 0; remaining--) {
      Deferred deferred = futureMessages.remove();
      onMessage(deferred.source(), deferred.message());
    }
  }

  private void deferToLaterEpoch(Peer source, LogMessage message) {
    if (futureMessages.size() == MAX_DEFERRED_MESSAGES) {
      futureMessages.remove();
    }
    futureMessages.add(new Deferred(source, message));
    if (replica != null) {
      if (message instanceof LogMessage.Push push) {
        replica.learnDecision(push.decision());
      }
      repair.expectDecision(source);
    }
  }

  private void onSubmit(LogMessage.Submit submit) {
    Peer proposer = getReplica().getExpectedProposer();
    if (proposer.equals(self) || submit.hopCount() > MAX_SUBMIT_HOPS) {
      addCommand(submit.command());
    } else {
      channel.send(
          proposer, new LogMessage.Submit(submit.epoch(), submit.command(), submit.hopCount() + 1));
    }
  }

  /**
   * Returns false if the command is already in a slot that awaits execution. Checkpoints keep their
   * rate however long a slot takes.
   */
  private boolean addCommand(Command command) {
    Replica state = getReplica();

    Predicate<Command> isDuplicate =
        command instanceof Command.Checkpoint ? command::equals : command::repeats;
    if (state.getLog().containsCommandAfter(state.getExecutedIndex(), isDuplicate)) {
      return false;
    }
    commands.add(command);
    gate.update(state);
    return true;
  }

  private void onRepairRequest(Peer source, LogRepair.Request request) {
    if (replica == null) {
      return;
    }
    SlotLog log = replica.getLog();
    long firstIndex = request.firstIndex();
    boolean isAhead = log.getLast().isAfter(request.last()) || log.getDecidedIndex() >= firstIndex;
    if (isAhead && log.find(firstIndex) != null) {
      // A chain needs one slot to carry its decision, so the last common slot is sent again.
      long commonIndex = log.contains(request.last()) ? request.last().index() : 0;
      channel.send(source, replica.readChain(request.epoch(), Math.max(firstIndex, commonIndex)));
    }
  }

  private void onBlocksHeld() {
    if (replica != null) {
      replica.vote();
      election.onLogChanged();
      gate.update(replica);
      if (!repair.isExpectingDecision()
          && (getLastIndex() > getDecidedIndex() || holdsUncutBlocks())) {
        repair.expectDecision(null);
      }
    }
  }

  private boolean holdsUncutBlocks() {
    SlotLog log = getReplica().getLog();
    for (BlockId last : lanes.getHeldCut().lastBlocks()) {
      if (last.sequence() > log.getCutPosition(last.writerId())) {
        return true;
      }
    }
    return false;
  }

  /** Does not wait for the queued handlers, because the slot's execution may end the epoch. */
  private void broadcastVote() {
    Replica state = getReplica();
    if (state.isCountingOnAllNodes()) {
      VoteTally tally = state.getTally();
      Roster roster = state.getRoster();
      channel.send(
          selectOthers(roster.getMembers(), tally::markSent),
          new LogMessage.Votes(tally.getRound(), tally.listVotesOf(roster.getRank(self.id()))));
    }
  }

  private List<Peer> selectOthers(List<Peer> destinations, Predicate<Peer> needsMessage) {
    List<Peer> selected = new ArrayList<>(destinations.size());
    for (Peer destination : destinations) {
      if (!destination.equals(self) && needsMessage.test(destination)) {
        selected.add(destination);
      }
    }
    return selected;
  }

  private Replica getReplica() {
    return requireNonNull(replica, "this member has not entered an epoch");
  }

  private final class MemberEvents implements NodeMembers.Events {
    @Override
    public void onRequest(long memberId, NodeRequest request) {}

    @Override
    public void onAcknowledged(Position slot, int voterCount) {
      getReplica().castVote(slot, voterCount);
      election.onLogChanged();
      gate.update(getReplica());
    }
  }

  /** Turns the replica's changes into requests and notifications. */
  private final class ReplicaObserver implements Replica.Observer {
    @Override
    public void onAppended(Slot slot) {
      commands.removeAll(slot.commands());
      lanes.demand(slot.getCut(), slot.proposerId());

      repair.expectDecision(null);
      if (slot.isOpening()) {
        // Only the grantee is known to hold the blocks of the slots that it adopted.
        SlotLog log = getReplica().getLog();
        for (long index = log.getHeldIndex() + 1; index < slot.index(); index++) {
          lanes.demand(requireNonNull(log.find(index)).getCut(), slot.proposerId());
        }
        exchangeEvents.onRoundOpened();
      }
    }

    @Override
    public boolean mayHoldSlot() {
      return !holdTimer.isScheduled();
    }

    @Override
    public void onHeld(Slot slot) {
      turnHeldBytes += slot.runs().sharedByteCount();
      if (slot.index() < getLastIndex()
          && (turnHeldBytes >= MAX_HELD_BYTES_PER_TURN || budget.isExhausted())) {
        holdTimer.schedule(0);
      }
      if (slot.index() <= getDecidedIndex()) {
        logEvents.onExecutable();
      }
    }

    @Override
    public int onVotable(Position slot) {
      return members.countAcknowledgements(slot);
    }

    @Override
    public void onVotes(boolean includesOwnVote) {
      if (includesOwnVote) {
        election.reportVote();
        broadcastVote();
        exchangeEvents.onOwnVote(getVote(self));
      }
      exchangeEvents.onVotes();
    }

    @Override
    public void onDecided() {
      SlotLog log = getReplica().getLog();
      long decidedIndex = log.getDecidedIndex();
      repair.recordProgress(log.getLastIndex() > decidedIndex || getReplica().isBehindDecision());
      exchangeEvents.onDecided(decidedIndex);
      logEvents.onExecutable();
    }
  }
}
