# Undurable slots fill a full node's log

**Found by** a model-run attempt to break the fix of H76. It is no regression: ae979b0f stalled too, in one run of one.

**How it showed.** On real processes, 26 members with archives ran on three hosts. One host paused for 1.6 s, its shared memory directory filled meanwhile, and the 22 members
of the others sent two messages of 1 MiB each. The host executed 9 to 17 messages and delivered none. After another host crashed, the group stopped although a majority ran, until space was freed.

**Cause,** read from the code. The leader orders by the node's last report of free memory, which predates the pause. `LogPins` pins the blocks of the undurable slots.
The node learns that they are durable only by executing a later slot, for which `NodeLog.tryAddBlocks` has no space.

**Fix.** [The log has a fixed size](../../decisions/fixed-log.md), and the leader keeps the undurable blocks within a third of the smallest one. The first idea, to send the durable point
outside the log, was not tried: it does not help a node whose vote the slot with the sync reports needs.

**Tests.** `FullNodeDurabilityTest.majorityDeliversAfterUndurableSlotsFillANode` was an expected failure.
With 27 members, the simulator needs the senders' disks to hang for 600 ms; with 60 it stalled without that. A partition of 500 ms instead of the pause did not show the stall.
