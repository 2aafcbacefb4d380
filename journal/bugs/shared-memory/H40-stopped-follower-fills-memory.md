# A stopped follower fills the shared memory, and is never evicted

**Found by** a model-run test of shared memory. It is probably a regression from the fix of H4, but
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

**Fix.** The leader never orders a block that some node cannot hold, so step 2 does not happen.

| Part | What it does |
| --- | --- |
| `Status.orderableBytes`, `LogSpace` | A node reports its free chunks, less 8 spare ones and an eighth for its own lane |
| `OrderingLimit` | The proposer subtracts the blocks of the slots that the node has yet to execute, which each slot states. Commands never wait |
| `LogSpaceMonitor` | Ignores a node that stays full for 5 s or lags by 3 s, if the responsive others are a majority |
| `RunSequence.isMemoryLimited` | Tells the outboxes that their runs wait. They would otherwise repeat them, and blame the multicast module |

The report is only right if nothing else takes the memory; [H41](H41-burst-with-full-directory.md) has that half.

**Tests.** `SharedMemoryDeadlockTest.groupEvictsAPausedFollowerWhoseBacklogFillsTheMemory` failed before the fix. `SharedMemoryEvictionTest` adds
hung applications and crashed hosts as holders, on random hosts with full directories; 60 seeds passed.

**Failed attempts at a test.** With one or two hosts the simulated group stalled for seconds, but evicted the follower. With 48 MiB and
600 messages/s on three hosts, one of two seeds deadlocked: the eviction raced with the exhaustion of the reserve.

**Rejected on paper.**

| Option | Why not |
| --- | --- |
| Report a silent member's unread range as its usage | It only narrows the race. The window bounds what is in flight and not the rate, and every sender may always send one message |
| Truncate beyond the silent member | The majority may depend on it. It also does nothing when the holder is a crashed node |
| Wait only for a majority's memory | After one crash, the full node is needed, and is behind by decided slots that it cannot hold |

**Cost.** A holder that fills one host's memory now stops the whole group until its eviction, also if that host is a minority. Before, that host's healthy
members fell behind or were evicted. Slots and statuses have new fields, and the format of the shared memory is 4.

## The pause until the eviction (H4)

`pausedFollowerOfAFullMinorityNodeDelaysNoOtherHost` shows that cost, and was marked as expected to fail. We tried the third rejected option: the leader ignores a full node at once if the others are a majority.
That test then passed, but `groupEvictsThePausedFollowerOfAFullNodeAfterAnotherHostCrashes` stalled until its timeout of 15 s. The full node cannot hold the decided slots while its follower has not read the log,
and the follower's eviction needs that node's vote. Truncating beyond the follower would bring back [L10](L10-paused-voter.md). So the pause stayed, until [the log could overrun a member](../../decisions/fixed-log.md) without ending it.
