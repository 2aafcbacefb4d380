# One holder of shared memory stopped its host

**Found by** model-run tests of the nodes, of stress, of modules and of field conditions, in ten scripts.

**How it showed.** With 256 MiB of shared memory, a slow or hung application, joiner or evicted member filled the memory. Healthy
members stalled, were evicted, or failed with "no space for a record". A directory that another file had filled deadlocked the node.

**Causes.** The leader inferred each backlog from its own samples of compressed bytes. That missed learners, the records
around tiny messages, and everything before the last takeover. A member had one pin, from its oldest slot to the end of the log, which only
its delivery thread could release. The capacity was the size of the file system, whoever used it. In a shortage the node dropped the
very block that it needed to shrink the log.

**Fix.**

| Part | What it does |
| --- | --- |
| `Footprint` | One measure of stored bytes, heap and log distance. Each member applies it to its backlog, and each node to what it retains for others. Both report a fraction, so the leader needs no history |
| `LogPins` | Three ranges in place of one. A callback that hangs keeps only its own slot, so the backlog behind it can be dropped, at the limit or at the eviction |
| Stable blocks | They leave the lanes, and so the log, even if the delegate's own application has yet to read them. Before, its backlog was in every follower's pin |
| Capacity | Measured at each checkpoint: the log's chunks and the free space, less what former members pin |
| `Reserve` | A second member allocates 40 MiB: 16 for any block, 8 for compaction, 8 for the next slot and 8 for the protocol |
| Compaction | In a shortage the oldest blocks and slots are appended again. One unordered block otherwise retains every later record, and a long partition ended in the same failure |

**Tests.** `RetainedMemoryTest` and `FullSharedMemoryTest.shortPausesOnlySlowTheGroup`; all their cases fail without the fix. `NodeMemoryTest` covers the reserve and the capacity.

**What went wrong on the way.** The suggested fix, always to accept demanded blocks, was rejected on paper: the block that
frees the log may be a repeated run that no slot demands yet. The first test of a full directory used the simulator's chunks of 16 KiB,
in which one ordinary block takes a third of the reserve, and exhausted it. It now uses real chunks.

**Cost.** A host with several members holds 40 MiB from the start, in place of 8. The window is at most an eighth of the shared memory; it was
a quarter of its compressed equivalent. The format of the shared memory is 3.

**The figure in the manual.** Release 0.2.0 said 9 MiB for each host, and "up to 100 MiB" more. The 9 included the 8 reserved chunks, and the 100 was `MAX_IDLE_CHUNK_COUNT`, 96, rounded up.
This fix raised the reserve to 24 chunks, and so the figure to 120 MiB. The fix of H40 lowered it to 8 again, and missed the manual. By the code, a host with several members has at least
`MIN_CHUNK_COUNT`, 40 MiB, and at most 8 reserved and 96 idle chunks besides those in use: 104 MiB. That is what 0.2.0 had. The figure now includes the reserve, which a lone member no longer allocates.
After a backlog, the excess is deallocated by four chunks at each truncation.

## A stopped process that pins the whole log

A process that stays stopped after its eviction keeps its range. With a full directory that could be every chunk for new blocks, and its node took no more messages.

The fix of [H40](H40-stopped-follower-fills-memory.md) replaced the reserve's ranges by counts. `LogSpace` keeps 12 of the 32 chunks of a full directory from
the leader. Once the holder is evicted, it divides what is not pinned in the same way, so the node continues with a smaller log.
`FullSharedMemoryTest.nodeContinuesWhileAnEvictedProcessPinsItsWholeLog` failed before.

Revoking the pin was rejected on paper. The process may have stopped inside a callback, and would resume with other bytes in its payload.
So the memory stays finite: further processes that each stop while the log is full, and are never killed, could pin the rest. A test with three
of them did not reach that.

## A leaver whose application hangs

It keeps its backlog pinned, because a member that has left is promised those messages. The range is bounded, and no longer counts as capacity. `RetainedMemoryTest.hungLeaversDelayNobody` passed
without a change. By reading, the delegate also retained all later records until such a process had been silent for 1.5 s or 5 s. It now ignores a former member that has closed its reader.

## Positions beyond 32 bits

A model-run test suspected them, and we found no fault. `NodeDirectoryTest.logContinuesBeyondPositionsOf32Bits` passes 5 GiB through a mapped file, with takeovers. One run that retained all of it passed too.
