/*
 * The retention of a leaver's slots, across changes of the leader (view.LeavingNodes and
 * view.LeaverSources).
 *
 * One node leaves, and may still lack slots up to its removal. Every other node lists it, but only the
 * leader polls it. A leader that lists it orders no checkpoint. A running leaver answers each poll in time.
 *
 * leaverIsServed  No checkpoint after the removal releases slots while the leaver is running.
 * leaverHasSource While it runs, a node that holds its backlog stays in the view, although any may ask to leave.
 *
 * Each BUG_ switch breaks one rule, and must violate a property.
 */

#define NODE_COUNT 3
#define MAX_SLOT 8

byte lastSlot, stableSlot, leader;
bool isLeaverRemoved, isLeaverRunning = true, isAdmitted[NODE_COUNT], listsLeaver[NODE_COUNT];

/* The slot of the removal, or of the node's own admission if that came later. */
byte removalSlots[NODE_COUNT];

/* A node holds the slots after its entry, and the leaver lacks those after leaverSlot. */
byte entrySlots[NODE_COUNT], leaverSlot;

hidden byte i, leaverIsServed, leaverHasSource;

#define holdsSlotsAfter(node, slot) (isAdmitted[node] && entrySlots[node] <= (slot))
#define hasSourceBeside(node, slot) \
  (holdsSlotsAfter((node + 1) % NODE_COUNT, slot) || holdsSlotsAfter((node + 2) % NODE_COUNT, slot))
#define getStableSlot(node) (entrySlots[node] > stableSlot -> entrySlots[node] : stableSlot)

#ifdef BUG_RELEASE_LAST_SOURCE
#define mayLeave(node) true
#else
#define mayLeave(node) (!listsLeaver[leader] || hasSourceBeside(node, getStableSlot(node)))
#endif

active [NODE_COUNT] proctype runNode() {
  /* LeavingNodes.addEarlierLeavers */
  d_step {
    lastSlot < MAX_SLOT ->
    lastSlot++;
    isAdmitted[_pid] = true;
    removalSlots[_pid] = lastSlot;
    entrySlots[_pid] = lastSlot;
#ifndef BUG_JOINER_KNOWS_NO_LEAVER
    listsLeaver[_pid] = isLeaverRemoved
#endif
  }
  do
  :: leader = _pid

  /* LeaverSources.selectLeaves: the leader does not know leaverSlot, so a node that holds as much must stay. */
  :: d_step {
    isLeaverRemoved && isAdmitted[leader] && leader != _pid && mayLeave(_pid) ->
    isAdmitted[_pid] = false;
    leaverHasSource = !isLeaverRunning || hasSourceBeside(_pid, leaverSlot);
    assert(leaverHasSource)
  }
  break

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
    stableSlot = (isLeaverRemoved -> lastSlot : leaverSlot);
    lastSlot++;
    leaverIsServed = !(isLeaverRemoved && isLeaverRunning);
    assert(leaverIsServed)
  }
  od
}

active proctype runLeaver() {
  do
  :: d_step { leaverSlot < lastSlot -> leaverSlot++ }
  :: break
  od;
  skip;
  d_step {
    lastSlot < MAX_SLOT && (holdsSlotsAfter(0, leaverSlot) || hasSourceBeside(0, leaverSlot)) ->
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
