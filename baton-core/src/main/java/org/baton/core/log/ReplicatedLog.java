package org.baton.core.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.block.Lanes;
import org.baton.core.state.Command;
import org.baton.core.system.LocalMember;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.baton.spi.service.Turn;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/** Connects a {@link Replica} to the order module, to the other members and to execution. */
public final class ReplicatedLog implements ProtocolModule, VoteLog, GroupLog {
  private static final int MAX_DEFERRED_MESSAGES = 1024;
  private static final int MAX_SUBMIT_HOPS = 2;

  private record Deferred(Peer source, LogMessage message) {}

  private final Peer self;
  private final Clock clock;
  private final Lanes lanes;
  private final VoteLog.Events moduleEvents;
  private final GroupLog.Events executionEvents;
  private final Channel<LogMessage> channel;
  private final CommandPool commands;
  private final ProposalGate gate;
  private final Election election;
  private final LogRepair repair;
  private final SlotReceiver receiver;
  private final boolean repairEnabled;
  private final ArrayDeque<Deferred> futureMessages = new ArrayDeque<>();
  private final Map<Long, Long> sentDecisions = new HashMap<>();
  private @Nullable Replica replica;

  /** A trial disables repair, which would hide the faults that the trial looks for. */
  public ReplicatedLog(ModuleContext context, LocalMember local, boolean repairEnabled) {
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.moduleEvents = context.getNotifier(VoteLog.SERVICE);
    this.executionEvents = context.getNotifier(GroupLog.SERVICE);
    this.channel = new Channel<>(context, LogMessage.class, this::onMessage);
    this.commands = new CommandPool(clock);
    this.gate =
        new ProposalGate(
            context, lanes, commands, local.config().batchInterval(), this::getReplica);
    this.repair = new LogRepair(context, local, this::getReplica, this::onRepairRequest);
    this.election =
        new Election(context, local, channel, repair, this::getReplica, () -> replica != null);
    this.receiver =
        new SlotReceiver(context, this::getReplica, election, repair, this::expectDecision);
    this.repairEnabled = repairEnabled;
    context.subscribe(Lanes.SERVICE, this::onBlocksHeld);
    context.provide(VoteLog.SERVICE, this);
    context.provide(GroupLog.SERVICE, this);
  }

  @Override
  public void propose(Turn turn, Cut cut, Peer nextProposer, Listener<Relay> listener) {
    Slot slot = gate.propose(getReplica(), turn, cut, nextProposer, listener.moduleId());
    if (slot != null) {
      receiver.relay(slot, self, listener);
      getReplica().vote();
      gate.offerTurn(getReplica());
    }
  }

  @Override
  public void sendSlot(long slotIndex, List<Peer> destinations, Listener<Relay> listener) {
    SlotLog log = getReplica().getLog();
    Slot slot = log.find(slotIndex);
    if (slot != null) {
      destinations.forEach(
          destination -> sentDecisions.put(destination.id(), log.getDecidedIndex()));
      channel.send(
          destinations,
          new LogMessage.Push(slot, log.getDecided(), listener.moduleId(), listener.index()));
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
  public void openRound() {
    election.elect();
  }

  @Override
  public Cut getAvailableCut() {
    return gate.getAvailableCut(getReplica());
  }

  @Override
  public boolean isOpen(Turn turn) {
    return gate.isOpen(getReplica(), turn);
  }

  @Override
  public Peer getNextProposer() {
    return getReplica().getMemberOrLeader(getReplica().getNextProposerId());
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
  public long getVote(Peer voter) {
    return getReplica().getTally().getVote(getReplica().getRoster().getRank(voter.id()));
  }

  @Override
  public void enterEpoch(long epoch, Position boundary, Roster roster) {
    if (replica == null) {
      replica = new Replica(boundary, epoch, roster, clock, lanes, new ReplicaObserver());
    } else {
      replica.enterEpoch(epoch, boundary, roster);
    }
    receiver.discardEarlyPushes();
    sentDecisions.clear();
    election.enterEpoch(roster);
    updateRepairSources(roster);
    replica.handleDeferredMessages(
        () -> {
          for (int remaining = futureMessages.size(); remaining > 0; remaining--) {
            Deferred deferred = futureMessages.remove();
            onMessage(deferred.source(), deferred.message());
          }
        });
    gate.offerTurn(replica);
    repair.continueCatchUp();
  }

  @Override
  public void markExecuted(long slotIndex, Roster roster) {
    if (roster != getReplica().getRoster()) {
      updateRepairSources(roster);
    }
    getReplica().markExecuted(slotIndex, roster);
    gate.offerTurn(getReplica());
  }

  @Override
  public void discardBefore(long slotIndex) {
    getReplica().getLog().discardBefore(Math.min(slotIndex, getReplica().getExecutedIndex()));
  }

  /** The command stays in this member's pool too, so that a recovery can carry it. */
  @Override
  public void submit(Command command) {
    if (addCommand(command) && getReplica().getNextProposerId() != self.id()) {
      channel.send(getNextProposer(), new LogMessage.Submit(getReplica().getEpoch(), command, 1));
    }
  }

  @Override
  public void recover(Command.Recover command, long minimumTerm) {
    // The slot goes to every member directly, so it carries only what the order module may not.
    List<Command> openingCommands = new ArrayList<>(commands.toList());
    openingCommands.removeIf(pending -> !(pending instanceof Command.ReportFault));
    openingCommands.add(command);
    election.recover(openingCommands, minimumTerm);
  }

  @Override
  public Optional<Slot> findExecutableSlot(long slotIndex) {
    SlotLog log = getReplica().getLog();
    boolean executable = slotIndex <= Math.min(log.getDecidedIndex(), log.getHeldIndex());
    return executable ? Optional.ofNullable(log.find(slotIndex)) : Optional.empty();
  }

  @Override
  public boolean covers(Cut cut) {
    SlotLog log = getReplica().getLog();
    return cut.lastBlocks().stream()
        .allMatch(last -> log.getCutPosition(last.writerId()) >= last.sequence());
  }

  @Override
  public Progress getProgress() {
    Replica state = getReplica();
    Round promised = state.getPromisedRound();
    return new Progress(
        promised,
        state.getDecidedRound(),
        state.isElectionPending() ? promised.ownerId() : state.getNextProposerId(),
        state.getLastProgressNanos(),
        state.getLastMajorityNanos(),
        election.getLastRecoveryNanos());
  }

  @Override
  public long getElectionSilenceNanos(Peer member) {
    return election.getSilenceNanos(member);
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
      case LogMessage.Push push -> receiver.onPush(source, push);
      case LogMessage.Chain chain -> {
        receiver.onChain(source, chain);
        requestAdoptedBlocks(source);
      }
      case LogMessage.Votes votes -> state.addVotes(votes.round(), votes.votes());
      case LogMessage.Decision decision -> state.learnDecision(decision.position());
      case LogMessage.Submit submit -> onSubmit(submit);
    }
    if (state.isBehindDecision()) {
      expectDecision(source);
    }
    election.onLogChanged();
    gate.offerTurn(state);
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

  private void deferToLaterEpoch(Peer source, LogMessage message) {
    if (futureMessages.size() == MAX_DEFERRED_MESSAGES) {
      futureMessages.remove();
    }
    futureMessages.add(new Deferred(source, message));
    if (replica != null) {
      if (message instanceof LogMessage.Push push) {
        replica.learnDecision(push.decision());
      }
      expectDecision(source);
    }
  }

  private void onSubmit(LogMessage.Submit submit) {
    if (getReplica().getNextProposerId() == self.id() || submit.hopCount() > MAX_SUBMIT_HOPS) {
      addCommand(submit.command());
    } else {
      channel.send(
          getNextProposer(),
          new LogMessage.Submit(submit.epoch(), submit.command(), submit.hopCount() + 1));
    }
  }

  /**
   * Returns false if the command is already in a slot that awaits execution. Checkpoints keep their
   * rate however long a slot takes.
   */
  private boolean addCommand(Command command) {
    Replica state = getReplica();
    if (command instanceof Command.Checkpoint checkpoint) {
      gate.recordSubmittedCheckpoint(checkpoint);
    }
    Predicate<Command> isDuplicate =
        command instanceof Command.Checkpoint ? command::equals : command::repeats;
    if (state.getLog().containsCommandAfter(state.getExecutedIndex(), isDuplicate)) {
      return false;
    }
    commands.add(command);
    gate.offerTurn(state);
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
      gate.offerTurn(replica);
      if (getLastIndex() > getDecidedIndex() || !getAvailableCut().lastBlocks().isEmpty()) {
        expectDecision(null);
      }
    }
  }

  private void expectDecision(@Nullable Peer holder) {
    if (repairEnabled) {
      repair.expectDecision(holder);
    }
  }

  private void updateRepairSources(Roster roster) {
    if (repairEnabled) {
      repair.updateRoster(roster);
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

  /** Turns the replica's changes into requests and notifications. */
  private final class ReplicaObserver implements Replica.Observer {
    @Override
    public void onAppended(Slot slot) {
      commands.removeAll(slot.commands());
      gate.recordSlot();
      lanes.demand(slot.cut(), slot.proposerId());
      Peer nextProposer = getReplica().getMemberOrLeader(slot.nextProposerId());
      if (!getReplica().getRoster().getCoordinators().contains(nextProposer)) {
        lanes.recordProposer(nextProposer);
      }
      expectDecision(null);
      if (slot.isOpening()) {
        // Only the grantee is known to hold the blocks of the slots that it adopted.
        SlotLog log = getReplica().getLog();
        for (long index = log.getHeldIndex() + 1; index < slot.index(); index++) {
          lanes.demand(requireNonNull(log.find(index)).cut(), slot.proposerId());
        }
        moduleEvents.onRoundOpened(getReplica().getMemberOrLeader(slot.round().ownerId()));
      }
    }

    @Override
    public void onHeld() {
      if (getDecidedIndex() > getReplica().getExecutedIndex()) {
        executionEvents.onExecutable();
      }
    }

    @Override
    public void onVotes(boolean includesOwnVote) {
      if (includesOwnVote) {
        election.reportVote();
      }
      moduleEvents.onVotes();
    }

    @Override
    public void onDecided() {
      SlotLog log = getReplica().getLog();
      long decidedIndex = log.getDecidedIndex();
      if (repairEnabled) {
        repair.recordProgress(log.getLastIndex() > decidedIndex || getReplica().isBehindDecision());
      }
      moduleEvents.onDecided(decidedIndex);
      executionEvents.onExecutable();
    }
  }
}
