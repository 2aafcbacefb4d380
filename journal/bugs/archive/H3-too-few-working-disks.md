# Joiners could not repair a group with too few working disks

**Found by** model-run tests of the restart, of the operator's tools and of the storage.

**Symptom.** In a group of three, one disk is full and another member restarts. Nothing is accepted again, although two disks work. A group of two with one
failed disk stayed stopped however many members were added.

**Cause.** Four waits formed a cycle.

| Wait | For | Fix |
| --- | --- | --- |
| The admission | The pending view | A group that lacks disks admits first |
| The joiner's snapshot | Its admission to be durable, which needs a second archive. Only voters archived | A learner replaces a failed archive, without application state |
| The learner's archive | The slots between the durable position and its admission, which it never received | It copies them from an archiving member's gate (`HeldEntryTransfer`) |
| The view | Its record on a majority of the voters' disks | A restarted member's directory counts for its former identity, at the same address. A full disk counts through a marker |

The reports saw the first, second and fourth. Without the third, the slots in that gap would be delivered from one copy.

## The marker

One report suggested counting a running voter whose disk has failed. The model shows a loss (`BUG_COUNT_DISK_WITHOUT_MARKER`). The failed disk keeps the old
record. If the other old member then returns with an old copy, the two look exactly like a group that stopped at the failure, and restart without the new members.

A full disk can usually still create an empty file. So the member stores the record's *version* in a file's name. A restart that finds it waits for a directory with that record.

A member must not write one by itself. If all disks are full, all would name a record that nobody has, and no restart would ever complete. With one copy, the
loss of that directory does the same (`BUG_MARK_SOLE_COPY`). The leader therefore asks for markers once two directories have the record.
The model with markers has 1.0 million states, and no violation.

## What still waits, and why

If half of the voters can store neither the record nor a marker, for example because their disks hang, no view commits. Their directories are then the same whether or
not the group has continued elsewhere. With one more faulty directory, no restart can tell the two apart, and the model's loss follows. This is still open:
`FailedDiskRepairTest.newMembersReplaceAMajorityOfHungDisks` is expected to fail. A disk [without inodes](../restart/H35-moved-member-beside-unwritable-disk.md) can store a marker.

With one hung disk of three and one restarted member, the view without the dead identity cannot be recorded. The leader changes only the archives first,
and evicts that identity together with its successor's promotion.

## A bug that the simulator could not show

On real processes, a learner's archive failed if a copied block was uncompressed and over 1,400 bytes. The copy is on the heap, the archive compressed
it into direct memory, and the zstd wrapper takes only buffers of one kind. `BlockTest.compressesAHeapCopyWithADirectAllocator` covers it.

## Cost

Once a learner is a prepared archive member, a restart needs its directory too.

A learner holds the copied slots on its heap until they are durable. Flow control limits them to about one window. After a marker, a restart needs one of the members
that stored the record.

**Test.** `FailedDiskRepairTest`.

**The reproduction script for a full disk** needs a snapshot that does not fit into its free 32 KiB, or the archive [now continues](H63-segment-fills-the-disk.md).
With snapshots of 256 KiB, it failed on ad1cc13 and passed on ae979b0f, in one run each.
