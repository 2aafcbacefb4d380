# H120: a restart waits for space that entries before the newest snapshot use

**Open.** The restart waits, and loses nothing.

**Found by** the simulator at f29eb441: `bin/baton simulate --archive --gaps --members 4..9 --members-per-host 2..4 --seeds 31` fails `no_deadlock`. A model diagnosed it.

**Symptom.** After a crash of all four members, each reports "the restart is not yet stored by m2#f82549, m0#3c5807" until the run ends, 100 s after the last fault.
Those two log "cannot store a file for the restart: No space left on device" once, and then repeat the copy several times a second.

**Cause.** The seed limits every disk to 657,658 bytes, and that limit is never lifted. Before the crash, two of four archives stopped on full disks, so acceptance stopped at index 1924.
The two others still appended ordered messages, up to index 2073, and no snapshot could follow those. The newest snapshot is that of m1, at slot 782, and the history ends at slot 840.

| Member | Its snapshot | Its synced end | Free bytes at the end of the run | Copy |
| --- | --- | --- | --- | --- |
| m0 | Slot 773 | Slot 783 | 111,998 | Fails at slot 812, on a segment of 172,469 bytes |
| m1 | Slot 782 | Slot 831 | 94,131 | Complete |
| m2 | Slot 778 | Slot 821 | 68,511 | Fails at slot 821 |
| m3 | Slot 776 | Slot 779 | 75,211 | Complete |

The restart needs three of the four. m0 has the capacity: its segment from slot 759 to 775 has 190,978 bytes, all before the newest snapshot, and the missing entries have 191,438.
But `PooledHistory.listTailOffers` offers that snapshot only if no segment continues the member's own archive, and `HistoryCopier.deleteFilesBefore` frees only what precedes a snapshot that the member has.
So m0 keeps its older snapshot, and every entry after it.

**Why this is not just H5.** The wait is that of H5: half of the view cannot store the history. But no disk is faulty, all have the same size, and one of them held the whole history.
The simulator has no exemption for H5. `ArchiveRun.shrinkDisks` avoids it by the size of the disks, which allows for snapshot intervals and bursts, but not for a flow window of unaccepted messages (480,597 bytes here).
That size and the invariant are unchanged, so such a seed still fails.

**Wrong guesses.** The names in the message look like lost identities, but are just the members of the last view. All four directories answered, so it is not O59. The temporary `full_disk` and `no_inodes` faults had all been lifted.

**A fix, not attempted.** After a failed copy, the member would import the newest snapshot and the entries from there to its own end, then retire its older files, and then copy the rest.
Deleting first is simpler, but can leave a single copy of delivered messages. Retiring a part of an archive that overlaps the snapshot is a new step, which needs tests with a power loss at each operation.

**Test.** `FullDiskTest.restartFreesEntriesBeforeTheSnapshotOfAnotherArchive` is the expected failure, and uses no random faults. Its control, `restartCopiesTheLastEntriesBesideAnOlderSnapshot`, differs only in the free space, and passes.
