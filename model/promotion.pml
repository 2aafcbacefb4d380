/*
 * View changes beside lagging nodes (view.CatchUpSources and view.LaggardPolicy).
 *
 * A node holds the epochs from its admission up to the one that it has reached. The leader knows a
 * possibly outdated report of the latter. log.pml covers the view changes themselves. A promotion
 * may wait for any time, which covers the further conditions of view.LearnerPolicy.
 *
 * majorityCatchesUp  Within every majority, each voter can get the slots up to the latest admission
 *                    of a voter.
 * removalIsPossible  Any voter can be removed, if necessary together with the laggards.
 *
 * Each BUG_ switch breaks one rule, and must violate a property.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS 7 /* One bit per node. */
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif

#define contains(set, node) (((set) >> (node)) & 1)
#define countNodes(set) \
  (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))

byte epoch, voters = FIRST_VOTERS, learners, nextNode = countNodes(FIRST_VOTERS);
byte entryEpochs[NODE_COUNT], reachedEpochs[NODE_COUNT], reportedEpochs[NODE_COUNT];

/* Scratch variables, which are valid within one d_step. */
hidden byte i, j, survivors, slowestEpoch, maxEntryEpoch, minEpoch, sourceCount, hasSources;
hidden byte nextVoters, majorityCatchesUp, removalIsPossible;

/* Sets hasSources to CatchUpSources.hasSourceInEveryMajority. It holds if nobody lags. */
inline assessSources(nodes) {
  maxEntryEpoch = 0;
  minEpoch = MAX_EPOCH;
  sourceCount = 0;
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: contains(nodes, i) ->
      maxEntryEpoch = (entryEpochs[i] > maxEntryEpoch -> entryEpochs[i] : maxEntryEpoch);
      minEpoch = (reportedEpochs[i] < minEpoch -> reportedEpochs[i] : minEpoch)
    :: else
    fi
  }
#ifdef BUG_COUNT_NEW_NODES
  minEpoch = MAX_EPOCH;
#endif
  for (i : 0 .. NODE_COUNT - 1) {
    sourceCount = sourceCount +
      (contains(nodes, i) && entryEpochs[i] <= minEpoch && reportedEpochs[i] >= maxEntryEpoch)
  }
#ifdef BUG_ONE_SOURCE
  hasSources = (sourceCount > 0)
#else
  hasSources = (2 * sourceCount >= countNodes(nodes))
#endif
}

/* Sets slowestEpoch to the epoch up to which the slowest of the survivors gets slots from the others. */
inline catchUpSlowestSurvivor() {
  slowestEpoch = MAX_EPOCH;
  for (i : 0 .. NODE_COUNT - 1) {
    slowestEpoch = (contains(survivors, i) && reachedEpochs[i] < slowestEpoch -> reachedEpochs[i] : slowestEpoch)
  }
  for (j : 1 .. NODE_COUNT) {
    for (i : 0 .. NODE_COUNT - 1) {
      slowestEpoch =
        (contains(survivors, i) && entryEpochs[i] <= slowestEpoch && slowestEpoch < reachedEpochs[i]
         -> reachedEpochs[i] : slowestEpoch)
    }
  }
}

inline checkMajorities() {
  assessSources(voters);
  for (survivors : 1 .. voters) {
    if
    :: (survivors & ~voters) == 0 && 2 * countNodes(survivors) > countNodes(voters) ->
      catchUpSlowestSurvivor();
      majorityCatchesUp = (slowestEpoch >= maxEntryEpoch);
      assert(majorityCatchesUp)
    :: else
    fi
  }
  skip
}

active [NODE_COUNT] proctype runNode() {
  do
  :: d_step {
    epoch < MAX_EPOCH && nextNode == _pid ->
    epoch++;
    nextNode++;
    learners = learners | (1 << _pid);
    entryEpochs[_pid] = epoch;
    reachedEpochs[_pid] = epoch;
    reportedEpochs[_pid] = epoch
  }
  :: d_step {
    contains(voters | learners, _pid) && reachedEpochs[_pid] < epoch -> reachedEpochs[_pid]++
  }
  :: d_step {
    reportedEpochs[_pid] < reachedEpochs[_pid] -> reportedEpochs[_pid]++;
    checkMajorities()
  }

  /* LearnerPolicy.selectPromotions */
  :: d_step {
    epoch < MAX_EPOCH && contains(learners, _pid) ->
    assessSources((voters | (1 << _pid)));
    if
    :: hasSources ->
      epoch++;
      voters = voters | (1 << _pid);
      learners = learners & ~(1 << _pid)
    :: else
    fi;
    checkMajorities()
  }

  /* LaggardPolicy.listRemovals */
  :: d_step {
    epoch < MAX_EPOCH && contains(voters, _pid) && countNodes(voters) > 1 ->
    nextVoters = voters & ~(1 << _pid);
    assessSources(nextVoters);
#ifndef BUG_KEEP_LAGGARDS
    if
    :: !hasSources ->
      for (j : 0 .. NODE_COUNT - 1) {
        nextVoters = (reportedEpochs[j] < maxEntryEpoch -> nextVoters & ~(1 << j) : nextVoters)
      }
      assessSources(nextVoters)
    :: else
    fi;
#endif
#ifndef BUG_REMOVE_WITHOUT_SOURCES
    removalIsPossible = hasSources && nextVoters != 0;
    assert(removalIsPossible);
#endif
    epoch++;
    voters = nextVoters;
    checkMajorities()
  }
  od
}
