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

[A black-box run](black-box-nodes.md) had evicted such a member, because nothing was dropped while a callback read a slot. That no longer reproduces:
since the fix of [H4](H4-pinned-shared-memory.md), the slot in use is retained by itself. `RetainedMemoryTest.applicationThatConsumesOneLongSlotIsNotEvicted` spends 12 s on one burst, with
4 MiB of `retentionBytes` and 1 MB/s, and passed without a further change.
