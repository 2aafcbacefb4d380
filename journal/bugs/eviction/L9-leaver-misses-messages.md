# A member ended as `LEFT` without its last messages

**Found by** a model-run audit of the promises.

**Symptom.** Four of five members leave under 5,000 messages/s. In the fifth leave of our reproduction, one ended 58 messages before the index of the view that removed it.

**Cause.** There were three parts. A removed node gets no more pushes. Its status stopped counting for `stableSlot`, so the group freed the
slots that it lacked. And a `RemovalNotice` closed it at once, with `LEFT` taken from the removal's flag, whatever it had delivered.

**Fix.**

- A node with a leaving voter keeps the notice, and pulls from its sender until it has executed its removal. It gives up after 5 s without a slot.
- The leader's delegate polls each node that has left, until its addresses refuse or it is silent for 2.5 s. Until then checkpoints free nothing, up to three
  quarters of the retention limit, and the last voter does not leave.
- `StreamConsumer` says `LEFT` only if the gate has released the removal. Otherwise the cause is `EVICTED`, with the last index.
- A leaver syncs the record of its removal, and its archive up to it, before it terminates, unless its disk has failed.

**Options that were rejected on paper.** A handshake before the removal cannot work: messages are ordered until the removal's own slot. A list of leavers on
the node side is lost in a takeover, and takeovers are the rule when a whole group leaves. So the list is on the member side.

**A regression.** A model-run attempt to break the fix found that a leaver with a hung disk delayed the last leave by 6 s. A leaver that waits only for its disk now says so.

**Cost.** Blocks are retained for a poll or two after each leave, and the last leave waits as long. A leaver waits for one or two syncs.

**Tests.** `DepartureTest.leaverThatMissesItsRemovalReceivesItsLastMessages` and the two after it. `LeaveCheck` now compares every `LEFT` with its removal's index, in every checked run.
