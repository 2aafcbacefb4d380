/*
 * The durable point of one generation, with sync reports and announcements that are not ordered.
 *
 * A node derives the point from the reports that it has, and from the archive sets of the last slot
 * that it has executed. Nodes therefore know different points, and the leader that changes the
 * archive members may know the lowest. restart.pml assumes what this model checks: each message that
 * any node has delivered is at or below the committed view's minimum, or on a majority of its archives.
 *
 * Slots are decided at once, which log.pml justifies. Each has a message, and may have a command.
 * A report may be lost or late, so each step may see any position that an archive has reached. A node
 * may forget its point, as in a takeover, learn any point that was ever derived, and skip slots.
 * Any node acts as the leader, on the state that it has executed.
 *
 * An archive starts at a point that some node has derived. After a failure it starts again, and
 * keeps its earlier files.
 *
 * model/check sets the bounds below. Each BUG_ switch breaks one rule, and must violate a property.
 */

#define ARCHIVE_COUNT 4
#ifndef MAX_SLOT
#define MAX_SLOT 4
#endif
#ifndef FIRST_SET
#define FIRST_SET 7 /* A set has one bit per archive. */
#endif
#ifndef NEXT_SET
#define NEXT_SET 14
#endif
#ifndef OTHER_SET
#define OTHER_SET NEXT_SET
#endif

#define contains(set, element) (((set) >> (element)) & 1)
#define countElements(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3))
#define isMajority(set, all) (2 * countElements((set) & (all)) > countElements(all))
#define getMaximum(a, b) ((a) > (b) -> (a) : (b))

/* The group's state after a slot. The slot of the last change stands for the revision. */
typedef GroupState {
  unsigned committedSet : 4;
  unsigned preparedSet : 4;
  unsigned revision : 3;
  unsigned minSlot : 3
}

GroupState states[MAX_SLOT + 1];
byte lastSlot;
byte syncedSlots[ARCHIVE_COUNT];
byte storedSlots[ARCHIVE_COUNT]; /* A set with one bit per slot. */
byte deliveredSlot;              /* The highest point that any node has derived. */

/* The parameters of one step. They are 0 between steps, so that they add no states. */
byte executedSlot, knownSlot, selectedSlot;

hidden byte i, j, holders, isStored, deliveredSurvives, minimumIsStored, goalUnreached;

#define check(property, condition) property = (condition); assert(property)
#define executed states[executedSlot]
#define last states[lastSlot]
#define listSynced(slot) \
  ((syncedSlots[0] >= (slot)) | (syncedSlots[1] >= (slot)) << 1 | (syncedSlots[2] >= (slot)) << 2 | \
   (syncedSlots[3] >= (slot)) << 3)
#define listHolders(slot) \
  (contains(storedSlots[0], slot) | contains(storedSlots[1], slot) << 1 | \
   contains(storedSlots[2], slot) << 2 | contains(storedSlots[3], slot) << 3)

/* A restart waits for the slots up to the minimum, so some committed set must have stored each. */
inline checkSafety() {
  for (i : 1 .. MAX_SLOT) {
    holders = listHolders(i);
    check(deliveredSurvives, i > deliveredSlot || i <= last.minSlot || isMajority(holders, last.committedSet));
    isStored = false;
    for (j : 0 .. lastSlot) {
      isStored = isStored || isMajority(holders, states[j].committedSet)
    }
    check(minimumIsStored, i > last.minSlot || isStored)
  }
#ifdef CHECK_REACHABILITY
  check(goalUnreached, last.committedSet == FIRST_SET || deliveredSlot < MAX_SLOT);
#endif
  skip
}

inline appendSlot() {
  lastSlot++;
  last.committedSet = states[lastSlot - 1].committedSet;
  last.preparedSet = states[lastSlot - 1].preparedSet;
  last.revision = states[lastSlot - 1].revision;
  last.minSlot = states[lastSlot - 1].minSlot
}

/* The empty set cancels the prepared view. */
inline prepareView(set) {
  appendSlot();
  last.preparedSet = set;
  last.revision = lastSlot
}

/* A node that has not executed the preparation may still derive any earlier slot from the old set. */
#ifdef BUG_COMMIT_AT_OWN_POINT
#define requiredSlot knownSlot
#else
#define requiredSlot getMaximum(knownSlot, executed.revision)
#endif
#define keepsArchives (executed.preparedSet == executed.committedSet)
#ifdef BUG_MINIMUM_IS_OWN_POINT
#define nextMinSlot knownSlot
#else
#define nextMinSlot (keepsArchives -> knownSlot : requiredSlot)
#endif
#ifdef BUG_COMMIT_BEFORE_SYNC
#define areArchivesReady true
#else
#define areArchivesReady (keepsArchives || isMajority(listSynced(requiredSlot), executed.preparedSet))
#endif

inline commitView() {
  if
  :: executed.preparedSet != 0 && executed.revision == last.revision && knownSlot <= executedSlot &&
     areArchivesReady ->
    appendSlot();
    last.committedSet = executed.preparedSet;
    last.preparedSet = 0;
    last.revision = lastSlot;
#ifdef BUG_MINIMUM_DECREASES
    last.minSlot = nextMinSlot
#else
    last.minSlot = getMaximum(executed.minSlot, nextMinSlot)
#endif
  :: else
  fi;
  checkSafety()
}

#ifdef BUG_IGNORE_PREPARED_SET
#define hasPreparedMajority true
#else
#define hasPreparedMajority (executed.preparedSet == 0 || isMajority(holders, executed.preparedSet))
#endif
#ifdef BUG_POINT_BEYOND_EXECUTED_SLOT
#define maxPoint lastSlot
#else
#define maxPoint executedSlot
#endif

inline derivePoint() {
  holders = listSynced(selectedSlot);
  if
  :: isMajority(holders, executed.committedSet) && hasPreparedMajority && selectedSlot <= maxPoint ->
    deliveredSlot = getMaximum(deliveredSlot, selectedSlot)
  :: else
  fi;
  checkSafety()
}

#define isUsed(archive) contains(FIRST_SET | NEXT_SET | OTHER_SET, archive)
#define canSync(archive) (isUsed(archive) && syncedSlots[archive] < lastSlot)
inline syncSlot(archive) {
  syncedSlots[archive]++;
  storedSlots[archive] = storedSlots[archive] | 1 << syncedSlots[archive]
}

/* A new archive reports its start, although it lacks the slots up to there. */
#ifdef BUG_START_AT_EXECUTED_SLOT
#define canStart(archive) (isUsed(archive) && syncedSlots[archive] < lastSlot)
#else
#define canStart(archive) (isUsed(archive) && syncedSlots[archive] < deliveredSlot)
#endif

inline selectUpTo(parameter, maximum) {
  do
  :: parameter < maximum -> parameter++
  :: break
  od;
  skip
}

active proctype runGroup() {
  states[0].committedSet = FIRST_SET;
  do
  :: d_step { canSync(0) -> syncSlot(0) }
  :: d_step { canSync(1) -> syncSlot(1) }
  :: d_step { canSync(2) -> syncSlot(2) }
  :: d_step { canSync(3) -> syncSlot(3) }
  :: d_step { canStart(0) -> syncedSlots[0]++ }
  :: d_step { canStart(1) -> syncedSlots[1]++ }
  :: d_step { canStart(2) -> syncedSlots[2]++ }
  :: d_step { canStart(3) -> syncedSlots[3]++ }
  :: d_step { lastSlot < MAX_SLOT -> appendSlot() }
  :: d_step { lastSlot < MAX_SLOT -> prepareView(NEXT_SET) }
  :: d_step { lastSlot < MAX_SLOT -> prepareView(OTHER_SET) }
  :: d_step { lastSlot < MAX_SLOT && last.preparedSet != 0 -> prepareView(0) }
  :: atomic {
    lastSlot < MAX_SLOT && last.preparedSet != 0 ->
    selectUpTo(executedSlot, lastSlot);
    selectUpTo(knownSlot, deliveredSlot);
    d_step { commitView(); executedSlot = 0; knownSlot = 0 }
  }
  :: atomic {
    deliveredSlot < lastSlot ->
    selectUpTo(executedSlot, lastSlot);
    selectUpTo(selectedSlot, lastSlot);
    d_step { derivePoint(); executedSlot = 0; selectedSlot = 0 }
  }
  od
}
