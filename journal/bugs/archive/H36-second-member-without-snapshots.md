# A new archive member whose snapshots failed had a veto on joins and leaves

**Found by** a model-run attempt to break the fix of [the hung second member](../eviction/H20-hung-second-member.md).

**Symptom.** The view has one member, `archiveMembers` is 2, and `takeSnapshot` throws on the second. A healthy third is still a learner after 45 s.
Likewise, an archive member could not leave while its successor's snapshots failed, whoever else was in the group.

**Cause.** The choice of nominees is stable, and the leader did not know of the failures.

**Fix.** A member reports that its first snapshot has failed, and the leader prefers any other candidate if the nominees lack their majority of snapshots. The report outlasts the nomination by 3 s, doubling up to
10 minutes. So the leader reaches the one healthy member among many, and also returns to one that has recovered. Where there is no replacement, such nominees do not
count for the majority of snapshots, provided that two others have one. The first view of a generation keeps the rule that the model checks.

**Failed attempt.** The first version always replaced such a member. That changed the archive members although nobody waited, which `StorageFaultTest` noticed.

**Rejected on paper.** Reporting the *disk* as failed, as a provisional generation does. That member would then not count as a working disk, although it syncs messages.

**What still waits.** A leave after which fewer than two members of a larger view would have a snapshot. `LEFT` tells the operator that the leaver's
directory is dispensable, and the loss of one more directory would then lose the state. The leader logs the cause, and any healthy joiner ends the wait.
Copying a snapshot from another archive would end it too. That was not tried: such an archive could never free a segment.

**Tests.** `FailingSnapshotTest`, and `DurabilityTest.secondMemberWhoseSnapshotsFailKeepsNoOtherJoinerOut`.
