# A joiner, or a full temporary directory, got a running member evicted

**Found by** a model-run test of the nodes.

## A second member on the host of a lagging one

The lagging member's protocol thread blocked for over 14 s, and it was evicted as silent. When the second member attached, the delegate
decompressed all retained blocks into the log in one turn, although only its own application needed them. Stable blocks now never enter the
log, and the others enter at 16 MiB per turn. If that takes over 1.5 s, the joiner becomes a node by itself.
The test is `RetainedMemoryTest.joinerSharesTheNodeOfALaggingMemberWithoutACopyOfItsBacklog`.

## A full `java.io.tmpdir`

A catch-up stopped for good once its batches had grown beyond the 1 MiB that a spool keeps in memory. A failure now resets the batch size.
That was the suggested fix, but one slot can exceed 1 MiB by itself. So a spool for history also keeps its first 16 MiB in memory if its file cannot be written.
The test is `CatchUpTest.laggardCatchesUpWithFullTemporaryDirectories`.

## An application that consumes one long slot

[A black-box run](../../decisions/black-box-nodes.md) had evicted such a member, because nothing was dropped while a callback read a slot. That no longer reproduces:
since the fix of [H4](../shared-memory/H4-pinned-shared-memory.md), the slot in use is retained by itself. `RetainedMemoryTest.applicationThatConsumesOneLongSlotIsNotEvicted` spends 12 s on one burst, with
4 MiB of `retentionBytes` and 1 MB/s, and passed without a further change.

## A takeover with cold followers and a backlog

The same black-box runs had takeovers of 1,070 and 2,351 ms, after which a healthy node was evicted. That did not reproduce. Six processes ran on three emulated hosts, of which one lagged for 40 s.
The delegate of a host with three members was then killed in a burst. Single runs:

| CPUs, shared with builds | Shared memory in use | The takeover | Evicted after it |
| --- | --- | --- | --- |
| 4 | 405 MiB | 185 ms | Nobody else |
| 1 | 135 MiB | 380 ms | Nobody else, but the run's longest stall cannot be judged |

Both successors had been delegates before, so they were not entirely cold. In the second run, one follower had been evicted as silent 30 s before the kill, under the saturated CPU. Its cause was not traced.
A takeover still reads every retained record in one turn, so its time grows with the backlog.
