package org.baton.core.node.log;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Position;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.Slot;
import org.baton.core.slot.SmallGroups;
import org.baton.core.slot.StateHashes;
import org.baton.core.state.Command;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Round;
import org.jspecify.annotations.Nullable;

/**
 * The agreement state of one member: its log, its promise and the votes that it has collected.
 * Every rule on which the safety of the order depends is here, in {@link SlotLog} or in {@link
 * Election}.
 */
final class Replica {
  /** Bounds the suffix that a recovery has to transfer. */
  private static final int MAX_UNDECIDED_SLOTS = 128;

  private static final Codec<Slot> SLOT_CODEC = Codec.of(Slot.class);

  /** Learns of each change, synchronously. */
  interface Observer {
    void onAppended(Slot slot);

    /** Returns false if this turn must hold no further slot. */
    boolean mayHoldSlot();

    void onHeld(Slot slot);

    /**
     * This node may vote for {@code slot}. Returns how many of its voters are known to be running;
     * {@link #castVote} follows for the others.
     */
    int onVotable(Position slot);

    void onVotes(boolean includesOwnVote);

    void onDecided();
  }

  private final Peer self;
  private final Clock clock;
  private final Lanes lanes;
  private final StateHashes hashes;
  private final Observer observer;
  private final SlotLog log;
  private long epoch;
  private long firstProposerId;
  private Roster roster;
  private VoteTally tally;
  private Position highestDecision;
  private Position executed;
  private Position votable;
  private @Nullable SavedReplica savedState;
  private long lastProgressNanos;

  Replica(
      Position base,
      long epoch,
      Roster roster,
      Clock clock,
      Lanes lanes,
      StateHashes hashes,
      Observer observer) {
    this.hashes = hashes;
    this.self = roster.getSelf();
    this.clock = clock;
    this.lanes = lanes;
    this.observer = observer;
    this.log = new SlotLog(base);
    this.lastProgressNanos = clock.getNanos();

    enterEpoch(epoch, base, roster);
  }

  /** Slots after {@code boundary} were proposed to the former voters, and are void. */
  void enterEpoch(long newEpoch, Position boundary, Roster newRoster) {
    log.truncateAfter(boundary.index());
    epoch = newEpoch;
    roster = newRoster;
    firstProposerId = newRoster.getLeader().id();
    tally = new VoteTally(Round.firstOf(newEpoch), newRoster);
    highestDecision = boundary;
    executed = boundary;
    votable = boundary;
  }

  /** Returns the same object for as long as nothing changes. */
  SavedReplica save() {
    if (savedState == null
        || savedState.lastIndex() != log.getLastIndex()
        || savedState.decidedIndex() != log.getDecidedIndex()
        || savedState.executed().index() != executed.index()
        || !savedState.held().equals(log.getHeld())
        || savedState.base().index() != log.getReleasedIndex()
        || !savedState.promisedRound().equals(getPromisedRound())
        || savedState.firstProposerId() != firstProposerId) {
      savedState =
          new SavedReplica(
              getPromisedRound(),
              firstProposerId,
              log.getReleased(),
              executed,
              log.getHeld(),
              log.getDecidedIndex(),
              log.getLastIndex());
    }
    return savedState;
  }

  /** Initializes a new replica at {@code saved.base()}. It has yet to see a running majority. */
  void restore(SavedReplica saved, List<Slot> slots) {
    log.restore(slots, saved.executed().index(), saved.decidedIndex());
    holdAgain(saved.held());
    promise(saved.promisedRound());
    firstProposerId = saved.firstProposerId();
    executed = saved.executed();
    highestDecision = log.getDecided();
    for (Slot slot : slots) {
      if (slot.index() > executed.index()) {
        observer.onAppended(slot);
      }
    }
  }

  /**
   * A promise must cover every vote of this node, so this ignores the turn's budget. It copies
   * nothing, because the node's log has the blocks.
   */
  private void holdAgain(Position held) {
    while (log.getHeldIndex() < held.index()) {
      if (log.holdNextSlot(lanes::tryHold) == null) {
        throw new IllegalStateException(
            "the node has held " + held + ", but its log lacks a block after " + log.getHeld());
      }
    }
  }

  /**
   * Continues after the decided slot {@code target}, which leaves the group in the epoch of {@code
   * start}. A promise of that epoch stays.
   */
  void skipTo(Position target, EpochStart start, Roster newRoster) {
    log.skipTo(target);
    if (start.state().getEpoch() > epoch) {
      enterEpoch(start.state().getEpoch(), target, start.state().createRoster(self));
    }
    markExecuted(target, newRoster);
    promise(target.round());
    if (target.index() > highestDecision.index()) {
      highestDecision = target;
    }
    lastProgressNanos = clock.getNanos();
  }

  void markExecuted(Position position, Roster newRoster) {
    log.compact(position.index() - 1);
    executed = position;
    roster = newRoster;
  }

  SlotLog getLog() {
    return log;
  }

  VoteTally getTally() {
    return tally;
  }

  Roster getRoster() {
    return roster;
  }

  Peer getMemberOrLeader(long memberId) {
    Peer member = roster.findMember(memberId);
    return member != null ? member : roster.getLeader();
  }

  long getEpoch() {
    return epoch;
  }

  long getExecutedIndex() {
    return executed.index();
  }

  Round getPromisedRound() {
    return tally.getRound();
  }

  /** Returns the round of the last decided slot, or the first round of an epoch without one. */
  Round getDecidedRound() {
    return clampToEpoch(log.getDecided().round());
  }

  /** Tells whether the promised round has yet to decide its opening slot. */
  boolean isElectionPending() {
    return getPromisedRound().isAfter(getDecidedRound());
  }

  /** Tells whether all nodes get the votes. Those for an opening slot go to the round's owner. */
  boolean isCountingOnAllNodes() {
    return SmallGroups.isSmall(roster) && !isElectionPending();
  }

  boolean hasUndecidedOpeningSlot() {
    return clampToEpoch(log.getLast().round()).isAfter(getDecidedRound());
  }

  /** Tells whether a slot is known to be decided that this log lacks. */
  boolean isBehindDecision() {
    return highestDecision.index() > log.getDecidedIndex();
  }

  /** Promises never to vote or propose in a round before {@code round}. */
  void promise(Round round) {
    if (round.isAfter(getPromisedRound())) {
      tally = new VoteTally(round, roster);
    }
  }

  /** Returns the leader, or the member that an unexecuted opening slot makes the leader. */
  Peer getExpectedProposer() {
    Round round = clampToEpoch(log.getLast().round());
    return round.equals(clampToEpoch(executed.round()))
        ? roster.getLeader()
        : getMemberOrLeader(round.ownerId());
  }

  /**
   * Tells whether this member owns the promised round, and leads. A round has one owner, so each of
   * its indexes has at most one proposal. The opening slot must be executed first, because it
   * changes the roles.
   */
  boolean isProposer() {
    return ownsPromisedRound()
        && getPromisedRound().equals(clampToEpoch(executed.round()))
        && roster.getLeader().equals(self);
  }

  boolean ownsPromisedRound() {
    long ownerId = getPromisedRound().ownerId();
    return (ownerId == 0 ? firstProposerId : ownerId) == self.id();
  }

  boolean isBelowUndecidedLimit() {
    return log.getLastIndex() - log.getDecidedIndex() < MAX_UNDECIDED_SLOTS;
  }

  /** Appends a slot of the promised round. The caller is the proposer, or has the round's grant. */
  Slot propose(RunSequence runs, List<Command> commands, long timeMicros) {
    Position last = log.getLast();
    long index = last.index() + 1;
    Slot complete =
        new Slot(
            getPromisedRound(),
            index,
            last.round(),
            self.id(),
            runs,
            commands,
            index - hashes.getLastSlot(),
            hashes.getLastHash(),
            timeMicros);
    // An older release would skip a later level's parts, and omit them when it passes the slot on.
    Slot slot = SLOT_CODEC.restrictToLevel(complete, roster.getLevel()).orElseThrow();
    log.append(slot);
    observer.onAppended(slot);
    return slot;
  }

  /** Merges another member's slots of the current epoch. */
  void merge(LogMessage.Chain chain) {
    promise(chain.last().round());
    Position decision = chain.decision();
    long decidedIndex = decision.round().epoch() == epoch ? decision.index() : 0;
    log.merge(chain.slots(), chain.last(), decidedIndex).forEach(observer::onAppended);
    learnDecision(decision);
    learnDecision(highestDecision);
    vote();
  }

  LogMessage.Chain readChain(long chainEpoch, long firstIndex) {
    return log.readChain(chainEpoch, firstIndex);
  }

  /** Returns when this member last learned of a decision. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Votes for the last slot whose blocks are all held, if it belongs to the promised round. */
  void vote() {
    Slot slot;
    while (observer.mayHoldSlot() && (slot = log.holdNextSlot(lanes::tryHold)) != null) {
      observer.onHeld(slot);
    }
    Position held = log.getHeld();
    if (roster.getWeight(self) > 0
        && held.round().equals(getPromisedRound())
        && held.isAfter(votable)) {
      votable = held;
      castVote(held, observer.onVotable(held));
    }
  }

  /** Counts {@code voterCount} of this node's voters for a slot that was votable. */
  void castVote(Position slot, int voterCount) {
    if (voterCount > 0
        && slot.round().equals(getPromisedRound())
        && tally.add(new VoteTally.Vote(roster.getRank(self.id()), voterCount, slot.index()))) {
      countVotes(true);
    }
  }

  void addVotes(Round round, List<VoteTally.Vote> votes) {
    promise(round);
    if (!round.equals(getPromisedRound())) {
      return;
    }
    if (tally.addAll(votes)) {
      countVotes(false);
    }
  }

  void learnDecision(Position decision) {
    if (decision.round().epoch() != epoch) {
      return;
    }
    if (decision.index() > highestDecision.index()) {
      highestDecision = decision;
    }
    if (log.decide(decision, clock.getNanos())) {
      lastProgressNanos = clock.getNanos();
      observer.onDecided();
    }
  }

  private Round clampToEpoch(Round round) {
    return round.epoch() < epoch ? Round.firstOf(epoch) : round;
  }

  /** In a large group only the round's owner decides, because a relay would then keep its votes. */
  private void countVotes(boolean includesOwnVote) {
    if (ownsPromisedRound() || isCountingOnAllNodes()) {
      learnDecision(new Position(getPromisedRound(), tally.getMajorityIndex()));
    }
    observer.onVotes(includesOwnVote);
  }
}
