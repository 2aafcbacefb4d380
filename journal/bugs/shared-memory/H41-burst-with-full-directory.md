# A burst of large messages deadlocks a group with a full directory

**Found by** a model-run test of shared memory. Its script passed on ad1cc13 (one run), so it
is probably a regression from the fix of H4. It was not bisected.

**How it showed.** Five members on three hosts, three of them on a host whose shared memory directory another file had filled. After
each sent 30 messages of 1 MiB, nobody delivered anything until that file was deleted.

**Cause,** from a temporary trace of `NodeLog` in the simulator. A node votes for a slot only when it holds all of the slot's blocks,
and nothing ensures that they fit. The stalled node retained nine blocks of 1 MiB in a log of 14 MiB. It kept refusing a block for
which `isInNextSlot` was true, so `Reserve.NEXT_SLOT` was exhausted too: such a block is slightly larger than a chunk, and takes two.
The node has the majority, so no slot is decided without it, not even a checkpoint, and no block is released. The log's range and its
blocks no longer changed.

**Fix.** Besides [the leader's limit](H40-stopped-follower-fills-memory.md):

| Before | Now |
| --- | --- |
| Blocks entered the log as they arrived, so unordered ones filled it | Another node's block stays in the delegate's buffers until `Lanes.tryHold` needs it for a vote. The log fills in the order of the slots |
| A writer without space dropped its block. Senders repeated their runs, and the copies took more space | Up to 32 MiB of blocks wait in `LaneWriter`. A lane's unordered blocks take at most an eighth of the log |
| A message of 1 MiB took three chunks: two for itself, and one for the small records before the next | A segment can start in the rest of the last chunk, and continue in the chunks after it |
| Four ranges of chunk indexes, for four kinds of record | Eight chunks for the protocol. `LogSpace` divides the others by count |
| The allocator gave up at the first deallocated chunk of a full file system (read from the code) | It also tries the backed chunks after it |

**Test.** `SharedMemoryDeadlockTest.groupAcceptsABurstOfLargeMessagesWithAFullDirectory` failed before the fix. In one run of the script, the group
carried 31 and 40 messages/s after the burst, and then its offered 30.

**Wrong guesses.** The first explanation was that the reserve does not admit the missing block. It does, but has no space left. A
first test with two hosts stalled for seconds, but completed the same burst after further recovery rounds.

## A report that is out of date

A model-run review of the first fix found that a directory can fill between a node's report and the leader's slots. In a test with 42 senders,
the 20 members of such a host were evicted for their lag.

| Gap | Fix |
| --- | --- |
| The node stored a part of a slot's blocks, and had no chunk left for a compaction | It stores all or none, and keeps three chunks. A slot has at most 16 MiB, plus one block |
| A node that lags frees blocks only at a checkpoint that lies beyond its backlog | In a shortage it applies the stable slot of any decided checkpoint, and truncates every 100 ms |
| The blocks of a slot that a recovery had dropped kept the memory that the leader needed to order them again | In a shortage they leave the log |
| Every recovery adopted the slot that the majority could not hold | After a round that did not open, the candidate grants to the lowest safe log. `model/log.pml` checks that as `LOWEST_GRANT` |
| The leader's successor knew no report | It assumes 2 MiB until a node's first status, for at most a stall timeout |
| Readers kept their pins until the next executed slot, which needed that memory | In a shortage, the delegate publishes the floor whenever it has moved by a chunk |

The first tests of this section passed without the new grant rule, because a node with a majority of its own simply grants to itself. With exactly half of the voters on the full node,
`recoveryDropsTheSlotsThatTheMajorityCannotHold` fails without it. Looking for that case found the last row, without which `minorityCatchesUpWithSlotsThatExceedItsMemory` fails.
Without the successor's 2 MiB, `successorOfTheLeaderOrdersLittleUntilAFullNodeReports` counts 18 MiB of new messages in place of 2.

## A crash before the report

A directory fills, and a node that the majority then lacks crashes, both before the next report. The slots are decided, so the full node must hold them. It executed those that fitted,
but retained their blocks for the crashed node, whose eviction needed its vote.

**Fix.** The log's copy of an executed block serves only a successor: readers pin what they need, and the delegate's store has its own. After five truncations without memory for the next slot,
`NodeLog.unloadBlocks` gives up the oldest 20 MiB of such records.

**Tests.** `groupSurvivesACrashBeforeAFullNodeHasReported` was an expected failure. `pausedNodeCatchesUpAfterATakeoverOnTheFullNode` adds a successor that lacks the blocks.

## A takeover after the unloading

**Found by** a model-run test of the cost of that fix.

**How it showed.** Of three hosts with two members each, one is partitioned for 1.8 s, and another retains 32 MiB for it when its directory fills.
The third proposes a slot and crashes. The full node unloads 20 MiB for that slot, and then its delegate pauses for 400 ms. Four of six members ran, but the lagging node never
got its first blocks, and nothing was ordered any more. The first versions of the test passed, because the simulator makes every seventh member a node by itself, and two of those still held the blocks.

**Cause.** A node's vote promises that the node holds the slot's blocks. After the unloading, only one of its processes did.

**Fix.** Every member of the node keeps the blocks in its own process, in `UnloadedBlocks`, and a successor restores them from there.

| Record | What a follower does |
| --- | --- |
| `UNLOADED_RANGE` | It copies the blocks in that range of the log, in their compressed form. The record precedes the floor that releases its pin, and a successor reads every record before it takes over |
| `STABLE_SLOT` | It frees the copies that no node needs any more. Each successor also publishes it, for its predecessors' blocks |

Earlier versions skip both records, so the format of the shared memory is unchanged.

**Rejected on paper.** Unloading only while a majority responds does not survive a crash just after it. A file needs a second directory with free space, which a memory-only group does not have.
A list of positions in place of the range could take a quarter of the protocol's reserve if the blocks are tiny.

**Tests.** Three tests of `SharedMemoryDeadlockTest` failed without the fix: `laggingNodeCatchesUpFromTheSuccessorOfAFullNodeAfterTheOtherHoldersCrash`, `laggingNodeCatchesUpAfterTheDelegateOfAFullNodeCrashes`
and `laggingNodeCatchesUpAfterTheDelegateOfAFullNodeTakesOverAgain`. They also check that the copies are freed. In a temporary sweep with one to four pauses of the delegate at random times, 41 of 80 seeds stalled before the fix, and none after it.
All of this ran in the simulator only.

**Wrong guess.** The first check of the release reported 1 MiB as a leak. That was the last block that `BlockReader` had decompressed.

**Cost.** Each follower copies about 20 MiB at each unloading, and keeps up to its `retentionBytes` until the lagging node has caught up or is evicted. A successor has no copies if it attached after the unloading,
ran out of direct memory, or has an earlier version. The lagging node then depends on the other holders, as before. `UnloadedBlocksJoinerTest` shows the first case as an expected failure, and passes if
the same successor joins before the unloading. The other two are read from the code.

## Held-back runs

The same review found another cycle, which `heldBackRunsLeaveMemoryForTheirPredecessors` reproduced. Small runs were lost, and the 1 MiB messages after them were ordered, held back by the
delivery filter, and filled the memory that the repeated small runs needed. A slot that orders nothing for lack of memory now drops the held runs if they exceed 2 MiB, as a new
epoch does. That depends on the log alone, and the senders' timeouts repeat them.

**Cost.** A block is decompressed when its slot arrives and no longer before, which adds that time to the vote. This was not measured. A successor pulls the unordered
blocks of other nodes again.

## The end of these rules

[A log of a fixed size](../../decisions/fixed-log.md) cannot lose its space, and holds every block after the node's stable snapshot. The unloading and the members' copies are gone, so a successor that joined late lacks nothing.
`UnloadedBlocksJoinerTest` is now `SmallLogJoinerTest`, and passes in both cases.
