# H63: a disk that filled before its segment did stopped the group for good

**Found by** a model-run test of the operator's tools, on real processes.

Three archives had 21 MB free or a little more, and the default snapshot interval. After a burst, two of them logged that they needed 1.8 MB, and the group accepted nothing more.

**Cause.** A full disk triggers a snapshot, but a snapshot frees only segments that have ended, and a segment ended only at its size limit. That disk is below the
documented size. But the same happens to a larger one that other files fill, and the group had all that it needed to continue.

**Fix.** If an entry waits for space and the newest snapshot covers the whole segment, the archive ends that segment, and frees it.

A size limit that follows the free space was rejected: it does not help a segment that was written before the disk filled.

**Cost.** One more file and its syncs for each such snapshot. The new segment needs 8 KiB, so a disk with less still waits for space.

**Test.** `DurabilityTest.snapshotFreesASegmentThatFillsTheDiskBeforeItsSizeLimit`.

## The same state in a restart

A model-run attempt to break the fix cut the power before the segment was freed, with space for only one more snapshot. The restart wrote that snapshot, and reserved space for
another. A late member's admission then could not be archived, so the first view, which frees the old segment, never came. A provisional generation now reserves no second snapshot.

`DurabilityTest.restartNeedsSpaceForOneSnapshotBesideTheOldSegment` shows it. Two earlier versions did not: one made the restart copy an unsynced tail that had no space,
and in the other no member was late.
