# A stopped follower fills the shared memory, and is never evicted

**Open.** Found by a model-run test of shared memory, too late for a safe change. It is probably a regression from the fix of H4, but
was not bisected. Its script passed on ad1cc13, whose smaller window admitted only 25 to 50 MB/s of the same load.

**How it showed.** Five members on three hosts, three of them on a host with 256 MiB of shared memory, at 110 to 150 MB/s. After
SIGSTOP of one follower there, the memory filled in about 2 s. Nobody delivered, and the view kept five members, until it was killed.

**Cause,** from a temporary trace of `NodeLog` in the simulator. It is a circular wait:

1. `NodeLog.truncate` retains the log from a silent member's acknowledged position until its eviction. The log stayed at 90 to 135 MiB,
   although the blocks and the recovery needed it only from 122 MiB.
2. Slots with messages are still ordered during the shortage, and exhaust `Reserve.NEXT_SLOT`. The node then kept refusing a block for
   which `isInNextSlot` was true, so it cannot vote for that slot.
3. No later slot is decided without this node, so neither is the eviction.

Read from the code: flow control waits for a member only above a usage of 1, and each member measures its own `BacklogUsage`, so that
of a stopped process never rises.

**Test.** `SharedMemoryDeadlockTest.groupEvictsAPausedFollowerWhoseBacklogFillsTheMemory`, marked `@ExpectedToFail`. It passes with a
crash in place of the pause, with 1 GiB in place of 64 MiB, with 50 in place of 900 messages/s, and if the follower is killed after 15 s
of the stall.

**Failed attempts.** With one or two hosts the simulated group stalled for seconds, but evicted the follower. With 48 MiB and
600 messages/s on three hosts, one of two seeds deadlocked: the eviction races with the exhaustion of the reserve.

**Fix to try (untested).** The delegate reports a silent member's unread range of the log as that member's usage, so that senders wait
before the memory is full. That only narrows the race, because usages are assessed at checkpoints. To break the cycle, the leader must
also order no new blocks while a node that the majority needs reports `isBlockedBySilentMember`; a slot with only the eviction fits in
`Reserve.PROTOCOL`. Truncating beyond the silent member is no fix, because the majority may depend on it.
