/*
 * The retention of a leaver's slots, across changes of the leader (view.LeavingNodes).
 *
 * One node leaves, and may still lack slots up to its removal. Every other node lists it, but only the
 * leader polls it. A leader that lists it orders no checkpoint. A running leaver answers each poll in time.
 *
 * leaverIsServed  No checkpoint after the removal releases slots while the leaver is running.
 *
 * Each BUG_ switch breaks one rule, and must violate the property.
 */

#define NODE_COUNT 3
#define MAX_SLOT 8

byte lastSlot, stableSlot, leader;
bool isLeaverRemoved, isLeaverRunning = true, isAdmitted[NODE_COUNT], listsLeaver[NODE_COUNT];

/* The slot of the removal, or of the node's own admission if that came later. */
byte removalSlots[NODE_COUNT];

hidden byte i, leaverIsServed;

active [NODE_COUNT] proctype runNode() {
  /* LeavingNodes.addEarlierLeavers */
  d_step {
    lastSlot < MAX_SLOT ->
    lastSlot++;
    isAdmitted[_pid] = true;
    removalSlots[_pid] = lastSlot;
#ifndef BUG_JOINER_KNOWS_NO_LEAVER
    listsLeaver[_pid] = isLeaverRemoved
#endif
  }
  do
  :: leader = _pid

  /* LeavingNodes.removeSilentNodes and recordTermination */
  :: d_step { leader == _pid && !isLeaverRunning -> listsLeaver[_pid] = false }
#ifdef BUG_TIMEOUT_WITHOUT_POLL
  :: d_step { leader != _pid -> listsLeaver[_pid] = false }
#endif

  /* LeavingNodes.removeSettledNodes */
  :: d_step { removalSlots[_pid] < stableSlot -> listsLeaver[_pid] = false }

  /* ViewModule.submitCheckpoint */
  :: d_step {
    leader == _pid && !listsLeaver[_pid] && lastSlot < MAX_SLOT ->
    stableSlot = lastSlot;
    lastSlot++;
    leaverIsServed = !(isLeaverRemoved && isLeaverRunning);
    assert(leaverIsServed)
  }
  od
}

active proctype runLeaver() {
  d_step {
    lastSlot < MAX_SLOT ->
    lastSlot++;
    isLeaverRemoved = true;
    for (i : 0 .. NODE_COUNT - 1) {
      listsLeaver[i] = isAdmitted[i];
      removalSlots[i] = lastSlot
    }
    skip
  }
  isLeaverRunning = false
}
