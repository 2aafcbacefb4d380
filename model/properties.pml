/* The properties of log.pml. Each has a variable, so that a failed assertion prints its name. */

hidden byte oneSlotPerPosition, agreement, durability, viewHandoff;

#define check(property, condition) property = (condition); assert(property)

/*
 * Members execute prefixes of one sequence, which has no void slot. Within an epoch, only one slot
 * per index is ever chosen, and a member decides no other.
 */
inline checkAgreement() {
  for (j : 1 .. members[_pid].decidedIndex) {
    cursor = members[_pid].log[j];
    check(agreement, slots[cursor].isChosen && slots[cursor].previous == members[_pid].log[j - 1]);
    check(agreement, j > members[_pid].executedIndex || !slots[cursor].isVoid)
  }
  for (j : 0 .. MAX_INDEX) {
    chain[j] = 0
  }
  for (cursor : 1 .. highestPosition) {
    if
    :: slots[cursor].isChosen && !slots[cursor].isVoid ->
      check(agreement, chain[getIndex(cursor)] == 0);
      chain[getIndex(cursor)] = cursor
    :: else
    fi
  }
}

/*
 * A majority of its epoch's voters holds each slot that can be decided, with its blocks, so no
 * minority of crashes loses it. Expects those slots in `chain`.
 */
inline checkDurability() {
  for (i : 1 .. MAX_INDEX) {
    if
    :: chain[i] == 0 -> break
    :: else
    fi;
    holders = 0;
    for (j : 0 .. MEMBER_COUNT - 1) {
      holders = holders | (members[j].log[i] == chain[i] && members[j].heldIndex >= i) << j
    }
    check(durability, isMajority(holders, getSlotEpoch(chain[i])))
  }
}

/*
 * The group can continue after any crashes that leave a majority of both views, even if every
 * removed member has terminated as early as it may. Either a survivor can serve the decided end of
 * the old epoch, or the surviving old voters can decide it again.
 */
inline checkViewHandoff() {
  passed = 0;
  released = 0;
  for (j : 0 .. MEMBER_COUNT - 1) {
    passed = passed | members[j].hasEndedEpoch << j;
    /* MembershipModule.onReport: one new voter can dismiss all removed members. */
#ifdef BUG_DISMISS_AT_BOUNDARY
    released = (members[j].hasEndedEpoch && contains(NEW_VOTERS, j) -> ~NEW_VOTERS & 31 : released)
#else
    released = (members[j].hasAnnouncedView -> ~NEW_VOTERS & 31 : released)
#endif
  }
#ifdef BUG_DISMISSAL_TIMEOUT
  released = released | (passed & ~NEW_VOTERS);
#endif
  for (j : 1 .. (1 << MEMBER_COUNT) - 1) {
    survivors = j & ~released;
    check(viewHandoff,
      !isMajority(j, 0) || !isMajority(j, 1) || (survivors & passed) || isMajority(survivors, 0))
  }
}

inline checkProperties() {
  checkAgreement();
#ifndef IGNORE_DURABILITY /* Lets a planted bug continue until the order splits. */
  checkDurability();
#endif
#if NEW_VOTERS > 0
  checkViewHandoff();
#endif
  skip
}
