# Slow and leftover snapshots kept a restart from ending

**Found by** model-run tests of the restart and of storage.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An application whose `writeTo` computed for 33 s never restarted | The 30 s timeout closed the archive and discarded the finished snapshot | A timeout [no longer closes the archive](../archive/H9-slow-disks.md) |
| After four to six interrupted restarts, the disks were full for good | Each attempt left its snapshot, and only an established generation retired others | A new archive first retires the attempts that no restart can restore |

**Wrong guess.** Retiring the generations that the record does not name is not enough: an attempt that has prepared its
view stays in the record. A restart restores only the last of those. So a directory keeps that generation, and the last
committed one as the fallback of a forced restart. With the new attempt, that is three snapshots.

Timing only the disk calls of a snapshot was rejected, because an application that hangs in `writeTo` would then stay an
archive member.

**Tests.** `StorageFaultTest.restartCompletesWithASnapshotThatExceedsItsTimeout` and
`interruptedRestartsLeaveABoundedNumberOfSnapshots` fail without the fixes.
