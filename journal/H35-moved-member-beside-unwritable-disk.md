# A moved member cannot resume a group of three with an unwritable disk

**Found by** a model-run attempt to break the fix of [too few working disks](H3-too-few-working-disks.md). **Open.**

**Symptom.** One disk has no inodes, so it stores no marker. Another member restarts with its directory at a new address. Nothing is accepted.

**Cause.** `DiskQuorums` counts a directory for its former identity only at the former address, because it may be a copy whose original answers a later restart with the old record.

**Untried fix.** Match by name, as a restart does, after a model of that copy.

**Test.** `FailedDiskRepairTest.movedMemberResumesAGroupOfThreeWithAHungDisk`, which is expected to fail.
