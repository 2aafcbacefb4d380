/*
 * The vote of a node with several members, for one slot in two rounds.
 *
 * Members 0 to 4 are the voters, on three nodes. Process 5 attaches to node 0 and is not admitted.
 * A node's state changes atomically, and any of its running members can act as its delegate;
 * takeover.pml justifies both. A vote is a count of acknowledgements, and names no member. An
 * acknowledgement is any observation that a process runs: a heartbeat, or a waiting node thread
 * whose last heartbeat is at most 120 ms old. So a process that is halted without a signal fails,
 * in this model, up to 120 ms later. Only majorityRequired depends on that time.
 *
 * A node's state is in its log only while a second process is attached, and otherwise in the heap of
 * its only member. A failed member has crashed, or is paused until the end of the run.
 *
 * Each BUG_ definition breaks one rule. See model/check.
 */

#ifndef NODE_0
#define NODE_0 3 /* One bit per voter. Node 2 has the remaining voters. */
#endif
#ifndef NODE_1
#define NODE_1 12
#endif

#define VOTERS 31
#define APPLICANT 32
#define MAJORITY 3
#define NODE_COUNT 3

#define countBits(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) \
   + ((set) >> 5 & 1))
#define getVoters(node) (node == 0 -> NODE_0 : (node == 1 -> NODE_1 : VOTERS & ~NODE_0 & ~NODE_1))

typedef Node {
  bit promisedRound;
  bit slotRound;
  unsigned value : 2; /* Of the slot that the node holds, or 0. */
  unsigned acknowledgers : 6 /* The processes that have run since the slot's publication. */
}

typedef Round {
  byte value; /* Round r can create the value r + 1. */
  byte voteCounts[NODE_COUNT]
}

Node nodes[NODE_COUNT];
Round rounds[2];
byte running = VOTERS;
byte promisedWeight, recoveredValue, decidedValue;
byte valuesWithMajority; /* A bit for each value that was created while a majority was running. */

/* Each property has a variable, so that a failed assertion prints its name. */
hidden byte agreement, durability, majorityRequired;
#define check(property, condition) property = (condition); assert(property)

#define holdsDecision(node) (nodes[node].value == decidedValue && (getVoters(node) & running))

/* While a majority runs, one of its members can read the decided slot. */
inline checkDurability() {
  check(durability,
    decidedValue == 0 || countBits(running & VOTERS) < MAJORITY ||
    holdsDecision(0) || holdsDecision(1) || holdsDecision(2))
}

inline clearNode(node) {
  nodes[node].promisedRound = 0;
  nodes[node].slotRound = 0;
  nodes[node].value = 0;
  nodes[node].acknowledgers = 0
}

#define self nodes[_pid]
#define ownVoters getVoters(_pid)
#define attached (ownVoters | (_pid == 0 -> APPLICANT : 0))
#define ownCount rounds[self.slotRound].voteCounts[_pid]

#ifdef BUG_APPLICANT_TAKES_OVER
#define hasDelegate (attached & running)
#else
#define hasDelegate (ownVoters & running)
#endif

#if defined(BUG_VOTE_WITHOUT_ACKNOWLEDGEMENT)
#define voterCount countBits(ownVoters)
#elif defined(BUG_COUNT_APPLICANT)
#define voterCount countBits(self.acknowledgers)
#else
#define voterCount countBits(self.acknowledgers & ownVoters)
#endif

#ifdef BUG_ADD_COUNTS
#define isVoteNew (voterCount > 0 && ownCount < countBits(ownVoters))
#define nextCount (ownCount + 1)
#else
#define isVoteNew (voterCount > ownCount)
#define nextCount voterCount
#endif

#ifdef BUG_PROMISES_COUNT_NODES
#define promiseWeight 2
#else
#define promiseWeight countBits(ownVoters)
#endif

#define canPublish(round) \
  (hasDelegate && rounds[round].value > 0 && self.promisedRound <= round && \
   (self.value == 0 || self.slotRound < round))

inline publishSlot(round) {
  self.promisedRound = round;
  self.slotRound = round;
  self.value = rounds[round].value;
#ifndef BUG_REUSE_ACKNOWLEDGEMENT
  self.acknowledgers = 0;
#endif
}

#define canAcknowledge(mask) (self.value > 0 && (mask & attached & running & ~self.acknowledgers))

active [NODE_COUNT] proctype runNode() {
  do
  :: d_step { canPublish(0) -> publishSlot(0) }
  :: d_step { canPublish(1) -> publishSlot(1) }

  :: d_step { canAcknowledge(1) -> self.acknowledgers = self.acknowledgers | 1 }
  :: d_step { canAcknowledge(2) -> self.acknowledgers = self.acknowledgers | 2 }
  :: d_step { canAcknowledge(4) -> self.acknowledgers = self.acknowledgers | 4 }
  :: d_step { canAcknowledge(8) -> self.acknowledgers = self.acknowledgers | 8 }
  :: d_step { canAcknowledge(16) -> self.acknowledgers = self.acknowledgers | 16 }
  :: d_step { canAcknowledge(APPLICANT) -> self.acknowledgers = self.acknowledgers | APPLICANT }

  /* A vote is counted. A late acknowledgement, or a successor, repeats it. */
  :: d_step {
    hasDelegate && self.value > 0 && isVoteNew ->
    ownCount = nextCount;
    if
    :: rounds[self.slotRound].voteCounts[0] + rounds[self.slotRound].voteCounts[1] +
       rounds[self.slotRound].voteCounts[2] >= MAJORITY ->
      check(agreement, decidedValue == 0 || decidedValue == self.value);
      check(majorityRequired, valuesWithMajority >> self.value & 1);
      decidedValue = self.value
    :: else
    fi
  }

  /* A promise needs no acknowledgement, and counts every voter of the node. */
  :: d_step {
    hasDelegate && self.promisedRound == 0 && rounds[1].value == 0 ->
    self.promisedRound = 1;
    promisedWeight = promisedWeight + promiseWeight;
    recoveredValue = recoveredValue | self.value
  }
  od
}

inline createValue(round) {
  rounds[round].value = round + 1;
  valuesWithMajority = valuesWithMajority | (countBits(running & VOTERS) >= MAJORITY) << (round + 1)
}

#ifdef BUG_ADMIT_BEFORE_LOGGING
#define isStateLost(node, mask) (getVoters(node) & mask && !(getVoters(node) & (mask - 1)))
#else
#define isStateLost(node, mask) \
  (getVoters(node) & mask && !((getVoters(node) | (node == 0 -> APPLICANT : 0)) & running))
#endif

inline failMember(mask) {
  running = running & ~mask;
  if
  :: isStateLost(0, mask) -> clearNode(0)
  :: isStateLost(1, mask) -> clearNode(1)
  :: isStateLost(2, mask) -> clearNode(2)
  :: else
  fi;
  checkDurability()
}

active proctype runEnvironment() {
  do
  :: d_step { rounds[0].value == 0 -> createValue(0) }
  :: d_step {
    rounds[1].value == 0 && promisedWeight >= MAJORITY ->
    if
    :: recoveredValue > 0 -> rounds[1].value = recoveredValue
    :: else -> createValue(1)
    fi;
    promisedWeight = 0
  }
  :: d_step { !(running & APPLICANT) -> running = running | APPLICANT }
  :: d_step { running & 1 -> failMember(1) }
  :: d_step { running & 2 -> failMember(2) }
  :: d_step { running & 4 -> failMember(4) }
  :: d_step { running & 8 -> failMember(8) }
  :: d_step { running & 16 -> failMember(16) }
  od
}
