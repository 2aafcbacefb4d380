/*
 * What nodes retain, and how a lagging one skips ahead (node.skip.SkipModule, node.view.StableSlots
 * and node.view.LearnerPolicy).
 *
 * log.pml shows that all nodes hold prefixes of one sequence, also across leader changes and skips. A
 * slot is therefore only its index here, and any node may be the leader: it computes the stable slot
 * from reports of any age, which are lower bounds of the variables below. Each node has one member. The
 * tail for repairs is empty, which is the worst case and the result of a takeover.
 *
 * The properties hold in each state, for each majority of survivors, with all archives crashed:
 *
 * majorityVotes     Each survivor can reach the last decided slot, from the other survivors alone.
 * stateSurvives     One of them can do so without a gap, so it delivers every accepted message. This is
 *                   not checked with FULL_LOG or HUNG_DISKS, where only the archives' disks are certain to have them.
 * skipIsDurable     No node of the group skips a slot that is not durable, and no removed node takes
 *                   such a slot for durable. With HUNG_DISKS a node releases any executed slot, and
 *                   others skip to it. Their members then wait for the durable point.
 *
 * Each BUG_ switch breaks one rule, and must violate a property.
 */

#ifndef FIRST_VOTERS
#define FIRST_VOTERS 7 /* One bit per node. */
#endif
#ifndef NODE_COUNT
#define NODE_COUNT 3 /* The nodes after the first voters join. */
#endif
#ifndef MAX_SLOT
#define MAX_SLOT 3
#endif
#ifndef LEAVES
#define LEAVES 0
#endif

#define contains(set, node) (((set) >> (node)) & 1)
#define countNodes(set) \
  (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define isMajority(set) (2 * countNodes((set) & voters) > countNodes(voters))
#define isHalf(set, all) (2 * countNodes((set) & (all)) >= countNodes(all))
#define check(property, condition) property = (condition); assert(property)

byte voters = FIRST_VOTERS, learners, nextNode = countNodes(FIRST_VOTERS), leaveCount;
byte decidedSlot, durableSlot, stableSlot;

/* A node has its snapshot at snapshotSlots, and the slots and blocks after it up to heldSlots. */
byte snapshotSlots[NODE_COUNT], heldSlots[NODE_COUNT];

/* A member that has consumed less than gapEnds can get the rest only from an archive. */
byte consumedSlots[NODE_COUNT], gapEnds[NODE_COUNT];

/* Scratch variables, which are valid within one d_step. */
hidden byte i, j, k, nodes, survivors, reachedSlot, intactSlot, hasIntactSurvivor;
hidden byte majorityVotes, stateSurvives, skipIsDurable;

#define isMember(node) contains(voters | learners, node)
#define isIntact(node) (consumedSlots[node] >= gapEnds[node])

#ifdef BUG_NO_SNAPSHOT_AFTER_TAKEOVER
#define offersSnapshot(node) false
#elif defined(BUG_OFFER_ONLY_DURABLE_SNAPSHOT)
#define offersSnapshot(node) (contains(voters, node) && snapshotSlots[node] <= durableSlot)
#else
#define offersSnapshot(node) contains(voters, node)
#endif

/* Sets nodes to those whose entry of `slots` has reached `slot`. */
#define collectNodesAt(slots, slot) \
  nodes = 0; \
  for (i : 0 .. NODE_COUNT - 1) { nodes = nodes | ((slots[i] >= (slot)) << i) }

/* Sets reachedSlot to what the survivors can give node k with their snapshots, and intactSlot without. */
inline catchUp() {
  reachedSlot = heldSlots[k];
  intactSlot = heldSlots[k];
  for (j : 1 .. NODE_COUNT) {
    for (i : 0 .. NODE_COUNT - 1) {
      reachedSlot =
        (contains(survivors, i) && heldSlots[i] > reachedSlot
         && (snapshotSlots[i] <= reachedSlot || offersSnapshot(i)) -> heldSlots[i] : reachedSlot);
      intactSlot =
        (contains(survivors, i) && heldSlots[i] > intactSlot && snapshotSlots[i] <= intactSlot
         -> heldSlots[i] : intactSlot)
    }
  }
}

inline checkSurvivors() {
  for (survivors : 1 .. voters) {
    if
    :: (survivors & ~voters) == 0 && isMajority(survivors) ->
      hasIntactSurvivor = false;
      for (k : 0 .. NODE_COUNT - 1) {
        catchUp();
        check(majorityVotes, !contains(survivors, k) || reachedSlot >= decidedSlot);
        hasIntactSurvivor =
          hasIntactSurvivor || (contains(survivors, k) && isIntact(k) && intactSlot >= decidedSlot)
      }
#if !defined(FULL_LOG) && !defined(HUNG_DISKS)
      check(stateSurvives, hasIntactSurvivor)
#endif
    :: else
    fi
  }
  skip
}

/* A view change is decided once a majority of the next voters has voted for the log up to it. */
inline changeVoters(nextVoters) {
  collectNodesAt(heldSlots, decidedSlot);
  if
  :: 2 * countNodes(nodes & (nextVoters)) > countNodes(nextVoters) ->
    leaveCount = leaveCount + (countNodes(nextVoters) < countNodes(voters));
    voters = nextVoters;
    learners = learners & ~voters;
    checkSurvivors()
  :: else
  fi
}

active proctype runLeader() {
  do
  :: d_step {
    decidedSlot < MAX_SLOT ->
    collectNodesAt(heldSlots, decidedSlot + 1);
    decidedSlot = decidedSlot + isMajority(nodes);
    checkSurvivors()
  }
  :: d_step { durableSlot < decidedSlot -> durableSlot++ }

  /* StableSlots.computeStableSlot */
  :: d_step {
    stableSlot < decidedSlot ->
    collectNodesAt(heldSlots, stableSlot + 1);
    j = (((voters | learners) & ~nodes) == 0);
    collectNodesAt(consumedSlots, stableSlot + 1);
#if defined(BUG_RELEASE_WHEN_DECIDED)
    stableSlot++
#elif defined(BUG_RELEASE_WHEN_DURABLE)
    stableSlot = stableSlot + (stableSlot < durableSlot)
#elif defined(BUG_ONE_CONSUMER)
    stableSlot = stableSlot + (j || (nodes & voters) != 0)
#else
    stableSlot = stableSlot + (j || isHalf(nodes, voters))
#endif
  }
  od
}

inline skipToSnapshotOf(donor) {
#ifdef BUG_SKIP_TO_EXECUTED_SLOT
  j = (heldSlots[donor] < decidedSlot -> heldSlots[donor] : decidedSlot);
#else
  j = snapshotSlots[donor];
#endif
  if
  :: offersSnapshot(donor) && j > heldSlots[_pid - 1] ->
#ifndef HUNG_DISKS
    check(skipIsDurable, j <= durableSlot);
#endif
    snapshotSlots[_pid - 1] = j;
    heldSlots[_pid - 1] = j;
    gapEnds[_pid - 1] = j;
    checkSurvivors()
  :: else
  fi
}

#define self (_pid - 1)
#define isHeldIfVoter(node, slot) \
  (!contains(voters, node) || heldSlots[(node) % NODE_COUNT] >= (slot))
#define isHeldByAllVoters(slot) \
  (isHeldIfVoter(0, slot) && isHeldIfVoter(1, slot) && isHeldIfVoter(2, slot) \
   && isHeldIfVoter(3, slot) && isHeldIfVoter(4, slot))

active [NODE_COUNT] proctype runNode() {
  do
  /* A new slot arrives on its route, or a decided one by repair, which needs no source here. */
  :: d_step {
    isMember(self) && heldSlots[self] <= decidedSlot && heldSlots[self] < MAX_SLOT -> heldSlots[self]++
  }

  /* The member consumes a slot, from its node or from an archive. */
  :: d_step {
    isMember(self) && consumedSlots[self] < heldSlots[self] && consumedSlots[self] < durableSlot ->
    consumedSlots[self]++;
    gapEnds[self] = (isIntact(self) -> 0 : gapEnds[self])
  }

  /* SkipModule.releaseStableSlots */
  :: d_step {
#if defined(HUNG_DISKS)
    snapshotSlots[self] < heldSlots[self] && snapshotSlots[self] < decidedSlot ->
#elif defined(FULL_LOG)
    snapshotSlots[self] < heldSlots[self] && (snapshotSlots[self] < stableSlot || snapshotSlots[self] < durableSlot) ->
#else
    snapshotSlots[self] < heldSlots[self] && snapshotSlots[self] < stableSlot ->
#endif
    snapshotSlots[self]++;
    checkSurvivors()
  }

  :: d_step { isMember(self) -> skipToSnapshotOf(0) }
  :: d_step { isMember(self) -> skipToSnapshotOf(1) }
  :: d_step { isMember(self) -> skipToSnapshotOf(2) }
#if NODE_COUNT > 3
  :: d_step { isMember(self) -> skipToSnapshotOf(3) }
#endif
#if NODE_COUNT > 4
  :: d_step { isMember(self) -> skipToSnapshotOf(4) }
#endif

  /* SkipModule.pollUsableContent. The stable slot no longer waits for a node that has left. */
  :: d_step {
    !isMember(self) && self < nextNode ->
    for (i : 0 .. NODE_COUNT - 1) {
#ifdef BUG_STABLE_IS_DURABLE
      j = snapshotSlots[i];
#else
      j = (snapshotSlots[i] <= durableSlot -> snapshotSlots[i] : 0);
#endif
      check(skipIsDurable, !offersSnapshot(i) || j <= heldSlots[self] || j <= durableSlot)
    }
    skip
  }

  /* A joiner has the application's state and the node's snapshot at its admission. */
  :: d_step {
    nextNode == self ->
    nextNode++;
    learners = learners | (1 << self);
    snapshotSlots[self] = decidedSlot;
    heldSlots[self] = decidedSlot;
    consumedSlots[self] = decidedSlot
  }

  /* LearnerPolicy.selectPromotions */
  :: d_step {
#ifdef BUG_PROMOTE_ABOVE_STABLE_SLOT
    contains(learners, self) && consumedSlots[self] <= durableSlot && isIntact(self) ->
#else
    contains(learners, self) && consumedSlots[self] <= durableSlot && isIntact(self) &&
    (snapshotSlots[self] <= stableSlot || isHeldByAllVoters(snapshotSlots[self])) &&
    heldSlots[self] >= stableSlot ->
#endif
    changeVoters((voters | (1 << self)))
  }

  /* StableSlots.keepsState */
  :: d_step {
    leaveCount < LEAVES && contains(voters, self) && countNodes(voters) > 1 ->
    k = 0;
    for (i : 0 .. NODE_COUNT - 1) {
      k = k | ((isIntact(i) && heldSlots[i] >= stableSlot) << i)
    }
#ifdef BUG_LEAVE_AT_ONCE
    k = voters;
#endif
    if
    :: isHalf(k, voters & ~(1 << self)) -> changeVoters((voters & ~(1 << self)))
    :: else
    fi
  }
  od
}
