/*
 * The rules of a restart that concern hosts and seeds (RestartQuorum and Tally). In restart.pml, each
 * disk is on its own host. Here disks 0 and 1 share one, which may be restored from an old copy.
 *
 * The group replaces its first view with any other of several members. A majority of both stores the
 * prepared record before the commit. At any time, some disks answer a restart, which fences them. Any
 * of those in RESTORED have returned to the first record, and take no further part in the group.
 *
 * singleGroup  If the answers are a quorum, the other disks can run neither view.
 *
 * If the shared host has a majority, but not all, of the first view, that needs a seed among the later
 * members. docs/restart.md states this limit. Each BUG_ switch breaks one rule, and must violate the property.
 */

#define DISK_COUNT 6
#define ALL_DISKS 63 /* A set has one bit per disk. */
#define SHARED_HOST 3
#ifndef FIRST_VOTERS
#define FIRST_VOTERS 31
#endif
#ifndef RESTORED
#define RESTORED SHARED_HOST
#endif
#ifndef SEEDS
#define SEEDS 0
#endif

#define contains(set, element) (((set) >> (element)) & 1)
#define countElements(set) \
  (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4) + contains(set, 5))
#define getMajority(set) (countElements(set) / 2 + 1)
#define isMajority(set, all) (countElements((set) & (all)) >= getMajority(all))

byte nextVoters;
byte preparedDisks, committedDisks; /* The disks with that record of the next view, or a later one. */
bool isCommitted;

/* The parameters of one step. They are 0 between steps, so that they add no states. */
byte answers, restoredDisks, diskIndex;

hidden byte isQuorum, runningDisks, singleGroup;

#define intactAnswers (answers & ~restoredDisks)

#ifdef BUG_MARGIN_OF_ONE_DISK
#define countLargestHost(set) 1
#else
#define countLargestHost(set) (((set) & SHARED_HOST) == SHARED_HOST -> 2 : 1)
#endif
#define hasHostMargin(voters) \
  (countElements((voters) & ~answers) + countLargestHost((voters) & answers) < getMajority(voters))

#ifdef BUG_IGNORE_SEEDS
#define isComplete(voters) (((voters) & ~answers) == 0)
#else
#define isComplete(voters) ((((voters) | SEEDS) & ~answers) == 0)
#endif

/* A view on one host needs the answer of a disk that is on another one, and has a record. */
#if defined(BUG_RESTART_SINGLE_HOST)
#define isConfirmed(voters) true
#elif defined(BUG_EMPTY_DISK_CONFIRMS)
#define isConfirmed(voters) ((((voters) | answers) & ~SHARED_HOST) != 0)
#else
#define isConfirmed(voters) ((((voters) | answers & (FIRST_VOTERS | preparedDisks)) & ~SHARED_HOST) != 0)
#endif

#define hasAnswered(voters) ((hasHostMargin(voters) || isComplete(voters)) && isConfirmed(voters))
#define canCommit(holders) (isMajority(holders, FIRST_VOTERS) && isMajority(holders, nextVoters))

inline checkRestart() {
  isQuorum = ((intactAnswers & committedDisks) != 0 || hasAnswered(FIRST_VOTERS)) &&
    ((intactAnswers & preparedDisks) == 0 || hasAnswered(nextVoters));
  runningDisks = ALL_DISKS & ~answers & ~restoredDisks;
  singleGroup = !isQuorum ||
    ((isCommitted || !isMajority(runningDisks, FIRST_VOTERS)) &&
     !(canCommit(preparedDisks | runningDisks) && isMajority(runningDisks, nextVoters)));
  assert(singleGroup)
}

inline selectSubset(subset, set) {
  for (diskIndex : 0 .. DISK_COUNT - 1) {
    if
    :: contains(set, diskIndex) -> subset = subset | 1 << diskIndex
    :: skip
    fi
  }
  diskIndex = 0
}

active proctype runGroup() {
  atomic { selectSubset(nextVoters, ALL_DISKS) };
  countElements(nextVoters) > 1;
  do
  :: atomic { selectSubset(preparedDisks, FIRST_VOTERS | nextVoters) }
  :: d_step { canCommit(preparedDisks) -> isCommitted = true }
  :: atomic { isCommitted -> selectSubset(committedDisks, preparedDisks) }
  :: atomic {
    selectSubset(answers, ALL_DISKS);
    selectSubset(restoredDisks, RESTORED);
    d_step { checkRestart(); answers = 0; restoredDisks = 0 }
  }
  od
}
