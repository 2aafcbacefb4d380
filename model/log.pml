/*
 * The replicated log of baton-core. Each inline names the Java code that it follows.
 *
 * Network: a message that was sent once can arrive at any member, at any later time and any number
 * of times, or never. Messages are therefore not stored; `slots` and `elections` record what could
 * have been sent. This covers every route through the relays.
 *
 * Crashes: a crashed member takes no further step, which every schedule already includes. The
 * durability and handoff properties are checked in each state for every minority of crashes.
 *
 * model/check sets the bounds below. Each BUG_ switch breaks one rule, and must violate a property.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
#ifndef OLD_VOTERS
#define OLD_VOTERS 7 /* The voters of epoch 0, one bit per member. The others are learners. */
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS 0 /* The voters of epoch 1, or 0 for a run without a view change. */
#endif
#ifndef OLD_ELECTIONS
#define OLD_ELECTIONS 0
#endif
#ifndef NEW_ELECTIONS
#define NEW_ELECTIONS 0
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3 /* The length of a log. */
#endif
#ifndef MAX_SLOTS
#define MAX_SLOTS MAX_INDEX /* The proposals of all rounds together. */
#endif
#ifndef PUSHES
#define PUSHES 0 /* 1 also sends single slots. */
#endif

#ifndef LOWEST_GRANT
#define LOWEST_GRANT 0 /* 1 lets a candidate await more promises, and grant to a lower log. */
#endif

#ifndef PAGING
#define PAGING 0 /* 1 lets a Chain end before the sender's log does. */
#endif

#ifndef SKIPS
#define SKIPS 0 /* 1 lets a member skip to any chosen slot. skip.pml covers who has the blocks. */
#endif

#ifndef TAKEOVERS
#define TAKEOVERS 0 /* 1 replaces a member's delegate between any two turns. See takeover.pml. */
#endif

/* Rounds are numbered in the order of Round.compareTo. The first of an epoch has no election. */
#define NEW_FIRST_ROUND (OLD_ELECTIONS + 1)
#define ROUND_COUNT (NEW_FIRST_ROUND + 1 + NEW_ELECTIONS)
#define getEpoch(round) ((round) >= NEW_FIRST_ROUND)
#define getFirstRound(epoch) ((epoch) * NEW_FIRST_ROUND)
#define isElected(round) ((round) != getFirstRound(getEpoch(round)))

/* A Position is one number, so that `>` is Position.isAfter. Position 0 is the empty log. */
#define toPosition(round, index) ((round) * (MAX_INDEX + 1) + (index))
#define getRound(position) ((position) / (MAX_INDEX + 1))
#define getIndex(position) ((position) % (MAX_INDEX + 1))
#define getSlotEpoch(position) getEpoch(getRound(position))
#define POSITION_COUNT toPosition(ROUND_COUNT, 0)

#define contains(set, member) (((set) >> (member)) & 1)
#define countMembers(set) \
  (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define getVoters(epoch) ((epoch) -> NEW_VOTERS : OLD_VOTERS)
#define isMajority(set, epoch) \
  (2 * countMembers((set) & getVoters(epoch)) > countMembers(getVoters(epoch)))
#define isLeader(member, epoch) ((getVoters(epoch) & ((2 << (member)) - 1)) == (1 << (member)))

#define NO_COMMAND 0
#define CHANGE_VIEW 1

typedef Slot {
  byte previous;
  unsigned exists : 1;
  unsigned command : 1;
  unsigned isVoid : 1; /* It follows the end of its epoch. */
  unsigned isChosen : 1; /* A majority voted for it or for a successor, so it can be decided. */
  unsigned voters : 5
}

typedef Election {
  byte highestHeld;
#if LOWEST_GRANT
  byte promisedHeld[MEMBER_COUNT];
#endif
  unsigned promisers : 5;
  unsigned grantee : 3;
  unsigned owner : 3;
  unsigned isGranted : 1
}

typedef Member {
  byte log[MAX_INDEX + 1]; /* Positions, by index. */
  unsigned lastIndex : 3;
  unsigned heldIndex : 3;
  unsigned decidedIndex : 3;
  unsigned executedIndex : 3;
  unsigned promisedRound : 3;
  unsigned hasEndedEpoch : 1;
  unsigned hasAnnouncedView : 1
}

Slot slots[POSITION_COUNT];
Election elections[ROUND_COUNT];
Member members[MEMBER_COUNT];
byte slotCount;
byte highestPosition;

/* Scratch variables, which are valid within one d_step. */
hidden byte i, j, cursor, holders, passed, released, survivors;
hidden byte chain[MAX_INDEX + 1];

#include "properties.pml"

#define self members[_pid]
#define ownEpoch getEpoch(self.promisedRound)
#define ownLast self.log[self.lastIndex]
#define ownHeld self.log[self.heldIndex]
#define isVoter contains(getVoters(ownEpoch), _pid)
#define isInLog(position) (self.log[getIndex(position)] == (position))
#define isOpening(position) \
  (isElected(getRound(position)) && getRound(position) != getRound(slots[position].previous))
#define canAppend(index) ((index) < MAX_INDEX && slotCount < MAX_SLOTS)

/* Replica.isProposer, without the leader's role, which only restricts it further. */
#ifdef BUG_PROPOSE_IN_FOREIGN_ROUND
#define ownsPromisedRound isVoter
#else
#define ownsPromisedRound \
  (isElected(self.promisedRound) \
   -> elections[self.promisedRound].owner == _pid : isLeader(_pid, ownEpoch))
#endif
#define isEpochEmpty (self.lastIndex == 0 || getSlotEpoch(ownLast) < ownEpoch)
#define isProposer \
  (ownsPromisedRound \
   && (!isElected(self.promisedRound) \
       || getRound(self.log[self.executedIndex]) == self.promisedRound))
#define nextPosition toPosition(self.promisedRound, self.lastIndex + 1)

/* SlotLog.truncateAfter */
inline truncateAfter(index) {
  do
  :: self.lastIndex > index -> self.log[self.lastIndex] = 0; self.lastIndex--
  :: else -> break
  od;
  self.heldIndex = (self.heldIndex > index -> index : self.heldIndex);
  self.decidedIndex = (self.decidedIndex > index -> index : self.decidedIndex)
}

/* Replica.promise */
inline promiseRound(newRound) {
  self.promisedRound = (newRound > self.promisedRound -> newRound : self.promisedRound)
}

/* Replica.vote and VoteTally. A vote covers the earlier slots of its round. */
inline castVote() {
#ifdef BUG_VOTE_WITHOUT_BLOCKS
  cursor = ownLast;
#else
  cursor = ownHeld;
#endif
  j = self.promisedRound;
#ifdef BUG_VOTE_IN_EARLIER_ROUND
  j = (getSlotEpoch(cursor) == ownEpoch -> getRound(cursor) : j);
#endif
  do
  :: isVoter && cursor > 0 && getRound(cursor) == j && !slots[cursor].isChosen ->
    slots[cursor].voters = slots[cursor].voters | (1 << _pid);
    if
    :: isMajority(slots[cursor].voters, ownEpoch) ->
      do
      :: cursor > 0 ->
        slots[cursor].isChosen = 1;
        slots[cursor].voters = 0;
        cursor = slots[cursor].previous
      :: else -> break
      od
    :: else -> cursor = slots[cursor].previous
    fi
  :: else -> break
  od
}

#ifdef BUG_EXECUTE_VOID_SLOTS
#define isExecutable(position) true
#else
#define isExecutable(position) (getSlotEpoch(position) == self.hasEndedEpoch)
#endif

/* DeliveryModule.executeDecidedSlots and Replica.enterEpoch. A removed member stays in epoch 0. */
inline executeSlots() {
  do
  :: self.executedIndex < self.decidedIndex && self.executedIndex < self.heldIndex &&
     isExecutable(self.log[self.executedIndex + 1]) ->
    self.executedIndex++;
    cursor = self.log[self.executedIndex];
    self.hasAnnouncedView = getSlotEpoch(cursor);
    if
    :: slots[cursor].command == CHANGE_VIEW ->
      self.hasEndedEpoch = 1;
      if
      :: contains(NEW_VOTERS, _pid) ->
        truncateAfter(self.executedIndex);
        self.promisedRound = NEW_FIRST_ROUND
      :: else
      fi
    :: else
    fi
  :: else -> break
  od
}

/* What follows every change of the log: ReplicatedLog.onMessage and ProposalGate.update. */
inline finishStep() {
  castVote();
  executeSlots();
  checkProperties()
}

/* Replica.propose. The proposer holds the blocks that it cuts. */
inline appendSlot(newCommand) {
  cursor = nextPosition;
  if
  :: slots[cursor].exists ->
    /* Only a repeated grant may create a slot again, and it then creates the same slot. */
    check(oneSlotPerPosition, isOpening(cursor) && slots[cursor].previous == ownLast)
  :: else ->
    slotCount++;
    highestPosition = (cursor > highestPosition -> cursor : highestPosition);
    slots[cursor].exists = 1;
    slots[cursor].previous = ownLast;
    slots[cursor].isVoid =
      !isEpochEmpty && (slots[ownLast].isVoid || slots[ownLast].command == CHANGE_VIEW);
    slots[cursor].command = (slots[cursor].isVoid || ownEpoch -> NO_COMMAND : newCommand)
  fi;
  self.heldIndex = self.heldIndex + (self.heldIndex == self.lastIndex);
  self.lastIndex++;
  self.log[self.lastIndex] = cursor
}

/*
 * Replica.merge and SlotLog.merge, for the slot `last` alone (a Push) or with its predecessors (a
 * Chain), of which the last omittedCount are left for the next page. The sender knows of every
 * chosen slot, which lets it replace the most.
 */
inline mergeChain(last) {
  cursor = last;
  promiseRound(getRound(cursor));
  do
  :: cursor > 0 -> chain[getIndex(cursor)] = cursor; cursor = slots[cursor].previous
  :: else -> break
  od;
  for (i : (isPush -> getIndex(last) : 1) .. getIndex(last) - omittedCount) {
    if
    :: i <= self.decidedIndex || isInLog(chain[i])
    :: else ->
      if
#ifdef BUG_MERGE_WITHOUT_PREDECESSOR
      :: i > self.lastIndex + 1 -> break
#else
      :: !isInLog(slots[chain[i]].previous) -> break
#endif
#ifndef BUG_MERGE_LOWER_CHAIN
      :: i <= self.lastIndex && last <= ownLast && !slots[chain[i]].isChosen -> break
#endif
      :: else
      fi;
      truncateAfter(i - 1);
      self.lastIndex = i;
      self.log[i] = chain[i]
    fi
  }
}

/* Replica.skipTo. The log array keeps the skipped positions, so that the properties can see them. */
#define canSkipTo(position) \
  (SKIPS && slots[position].isChosen && !slots[position].isVoid \
   && getIndex(position) > self.executedIndex && getSlotEpoch(position) >= ownEpoch \
   && (contains(NEW_VOTERS, _pid) || (getSlotEpoch(position) == 0 && slots[position].command == NO_COMMAND)))

inline skipTo(target) {
#ifdef BUG_SKIP_DROPS_VOTED_SLOTS
  truncateAfter(0);
#else
  if
  :: !isInLog(target) -> truncateAfter(0)
  :: else
  fi;
#endif
  cursor = target;
  do
  :: cursor > 0 -> self.log[getIndex(cursor)] = cursor; cursor = slots[cursor].previous
  :: else -> break
  od;
  self.executedIndex = getIndex(target);
  self.lastIndex = (self.lastIndex > self.executedIndex -> self.lastIndex : self.executedIndex);
  self.heldIndex = (self.heldIndex > self.executedIndex -> self.heldIndex : self.executedIndex);
  self.decidedIndex = (self.decidedIndex > self.executedIndex -> self.decidedIndex : self.executedIndex);
#ifdef BUG_SKIP_FORGETS_PROMISE
  self.promisedRound = getRound(target);
#else
  promiseRound(getRound(target));
#endif
  self.hasAnnouncedView = getSlotEpoch(target);
  self.hasEndedEpoch = (getSlotEpoch(target) || slots[target].command == CHANGE_VIEW);
  if
  :: slots[target].command == CHANGE_VIEW ->
    truncateAfter(self.executedIndex);
    self.promisedRound = NEW_FIRST_ROUND
  :: else
  fi
}

/*
 * Replica.save and restore. A step of this model is a committed turn, whose frames are sent. The
 * successor loses only the votes that it has collected, which `slots` lets arrive again.
 */
inline takeOver() {
#ifdef BUG_SUCCESSOR_FORGETS_HELD_SLOTS
  self.heldIndex = self.executedIndex;
#endif
#ifdef BUG_SUCCESSOR_FORGETS_PROMISE
  self.promisedRound = (isEpochEmpty -> getFirstRound(ownEpoch) : getRound(ownLast));
#endif
  finishStep()
}

/* SlotLog.decide: the index up to which a decision applies to this log, or 0. */
#ifdef BUG_DECIDE_BY_INDEX
#define getDecidedPrefix(decision) (getIndex(decision) <= self.lastIndex -> getIndex(decision) : 0)
#else
#define getDecidedPrefix(decision) \
  (getIndex(decision) > self.lastIndex && getRound(decision) == getRound(ownLast) \
   -> self.lastIndex : (isInLog(decision) -> getIndex(decision) : 0))
#endif

/* Election.findHighestPromise. The latest of equal promises wins, as the candidate's own does. */
#if defined(BUG_GRANT_TO_CANDIDATE)
#define isHighestPromise(round) true
#elif defined(BUG_GRANT_TO_LONGEST_LOG)
#define isHighestPromise(round) (self.heldIndex >= getIndex(elections[round].highestHeld))
#else
#define isHighestPromise(round) (ownHeld >= elections[round].highestHeld)
#endif

#define canPromise(round) \
  (isVoter && isElected(round) && getEpoch(round) == ownEpoch && self.promisedRound <= (round) \
   && !elections[round].isGranted && !contains(elections[round].promisers, _pid))

#if LOWEST_GRANT
#ifdef BUG_IGNORE_MISSING_PROMISES
#define mayHaveVoted(round, member) false
#else
#define mayHaveVoted(round, member) (!contains(elections[round].promisers, member))
#endif

/* PromiseTally.findLowestSafePromise. Sets cursor to a member, and uses i, j and holders. */
inline findLowestSafePromise(round) {
  cursor = MEMBER_COUNT;
  for (i : 0 .. MEMBER_COUNT - 1) {
    holders = 0;
    for (j : 0 .. MEMBER_COUNT - 1) {
      holders = holders |
        ((mayHaveVoted(round, j) ||
          elections[round].promisedHeld[j] > elections[round].promisedHeld[i]) << j)
    }
    if
    :: contains(elections[round].promisers, i) && !isMajority(holders, ownEpoch) &&
       (cursor == MEMBER_COUNT ||
        elections[round].promisedHeld[i] < elections[round].promisedHeld[cursor]) -> cursor = i
    :: else
    fi
  }
}

inline collectPromise(round) {
  self.promisedRound = round;
  elections[round].promisers = elections[round].promisers | (1 << _pid);
  elections[round].promisedHeld[_pid] = ownHeld
}

/* Election.grantRound, at any time after a majority has promised. */
inline grantLowestLog(round) {
  findLowestSafePromise(round);
  elections[round].highestHeld = elections[round].promisedHeld[cursor];
  elections[round].grantee = cursor;
  elections[round].isGranted = 1;
  elections[round].owner = _pid;
  elections[round].promisers = 0;
  for (i : 0 .. MEMBER_COUNT - 1) {
    elections[round].promisedHeld[i] = 0
  }
  skip
}
#else

/*
 * Election.onPrepare, onPromise and grantIfMajority. The candidate promises last, so the member
 * that completes the majority owns the round. A promise that arrives later has no effect.
 */
inline collectPromise(round) {
  self.promisedRound = round;
  elections[round].promisers = elections[round].promisers | (1 << _pid);
  if
  :: isHighestPromise(round) ->
    elections[round].highestHeld = ownHeld;
    elections[round].grantee = _pid
  :: else
  fi;
  if
  :: isMajority(elections[round].promisers, ownEpoch) ->
    elections[round].isGranted = 1;
    elections[round].owner = _pid;
    elections[round].promisers = 0
  :: else
  fi
}

#endif

/* Election.onGrant */
#define ownElection elections[self.promisedRound]
#define canOpenRound \
  (ownElection.isGranted && ownElection.grantee == _pid && getRound(ownLast) != self.promisedRound \
   && ownElection.highestHeld <= ownHeld && self.decidedIndex <= self.heldIndex)

inline selectCommand() {
  if
  :: command = NO_COMMAND
  :: NEW_VOTERS > 0 && ownEpoch == 0 -> command = CHANGE_VIEW
  fi
}

active [MEMBER_COUNT] proctype runMember() {
  /* The parameters of one step. They are 0 between steps, so that they add no states. */
  byte choice, command, isPush, omittedCount;

  do
  :: atomic {
    canAppend(self.lastIndex) && isProposer ->
    selectCommand();
    d_step {
      appendSlot(command);
      finishStep();
      command = 0
    }
  }

  :: d_step { TAKEOVERS -> takeOver() }

  /* The blocks of the next slot arrive, or a turn has the budget to hold it. */
  :: d_step { self.heldIndex < self.lastIndex -> self.heldIndex++; finishStep() }

  /*
   * A Prepare arrives, for a forced recovery or for an order module's election. A promise that is
   * lost only keeps its sender from acting, so it adds no behavior.
   */
  :: d_step { canPromise(1) -> collectPromise(1) }
#if ROUND_COUNT > 2
  :: d_step { canPromise(2) -> collectPromise(2) }
#endif
#if ROUND_COUNT > 3
  :: d_step { canPromise(3) -> collectPromise(3) }
#endif
#if ROUND_COUNT > 4
#error "OLD_ELECTIONS + NEW_ELECTIONS must not exceed 2"
#endif

#if LOWEST_GRANT
  :: d_step { isMajority(ownElection.promisers, ownEpoch) -> grantLowestLog(self.promisedRound) }
#endif

  /* A Grant arrives, possibly again. */
  :: atomic {
    canOpenRound && canAppend(self.heldIndex) ->
    selectCommand();
    d_step {
      truncateAfter(self.heldIndex);
      appendSlot(command);
      finishStep();
      command = 0
    }
  }

  /* A Push, a Chain or a Decision arrives, for any slot of this member's epoch, or a snapshot. */
  :: atomic {
    highestPosition > 0 ->
    do
    :: d_step {
      choice < highestPosition ->
      do
      :: choice++;
        if
        :: slots[choice].exists -> break
        :: else
        fi
      od;
      skip
    }
    :: choice > 0 && getSlotEpoch(choice) == ownEpoch && !isInLog(choice) ->
      if
      :: isPush = 0
      :: PUSHES -> isPush = 1 /* A Push has the effect of a Chain or none, so one bound suffices. */
      fi;
#if PAGING
      if
      :: omittedCount = 0
      :: omittedCount = 1
      :: MAX_INDEX > 2 -> omittedCount = 2
      fi;
#endif
      d_step {
        mergeChain(choice);
        isPush = 0;
        omittedCount = 0;
        finishStep()
      };
      break
    :: d_step {
      slots[choice].isChosen && getSlotEpoch(choice) == ownEpoch &&
      getDecidedPrefix(choice) > self.decidedIndex ->
      self.decidedIndex = getDecidedPrefix(choice);
      finishStep()
    };
      break
    :: d_step { canSkipTo(choice) -> skipTo(choice); finishStep() };
      break
    :: choice == highestPosition -> break
    od;
    choice = 0
  }
  od
}
