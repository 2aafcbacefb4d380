# A moved member could not resume a group of three with an unwritable disk

**Found by** a model-run attempt to break the fix of [too few working disks](../archive/H3-too-few-working-disks.md).

**Symptom.** One disk has no inodes. Another member restarts at a new address, with its directory or with an empty one. Nothing is accepted.

| Cause | Fix | Test in `FailedDiskRepairTest` |
| --- | --- | --- |
| A marker was a new file, which needs an inode | Each directory keeps the empty file `marker.spare`. A marker is a rename of that, or of the previous marker | `newMemberReplacesDisksWithoutInodes` |
| A directory counted for its former identity only at the former address | It also counts under that member's name, if no other voter has the name and that member is unresponsive. This helps beside a hung disk too | `movedMemberResumesAGroupOfThreeWithAHungDisk` |

The random runs now exhaust the inodes of a third of their full disks.

## Why the name matters

The moved directory may be a copy, whose original later answers a restart with the old record. `MOVED` in `model/restart.pml` adds that copy.
If the original is the one faulty directory, there is no violation in 8,434 states. If another directory is faulty too, a delivered message is lost.

Under one name, the original *is* an old copy of that member's directory, exactly as at one address. Under another name, the copy is a clone, which the manual allows, and
the original has no fault. The expected-failure test of this bug used another name, so it demanded that loss. It now keeps the name, and
`cloneWithAnotherNameDoesNotCountForItsOriginal` has the former steps. A default name is the address, so a member that moves needs an explicit one.

**Cost.** One inode in each directory, and one more system call for each view record.
