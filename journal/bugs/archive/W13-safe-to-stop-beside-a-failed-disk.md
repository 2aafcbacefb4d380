# W13: one of two archives was safe to stop, although its only replacement had a failed disk

**Found by** a model-run test of the operator's tools, on real processes, in two runs of two.

**How it showed.** Three members ran with `archiveMembers` 2, and the disk of the third failed. 15 s later, `status` called both archives safe
to stop. After a SIGTERM to one, nothing was accepted until it was started again.

**Cause.** [W10's fix](W10-safe-to-stop-and-evict.md) assumed that another voter replaces the stopped archive. A voter that does not archive writes only
when the view changes, so nobody knows whether its disk still works. ad1cc13 never called one of two archives safe, so that fix caused this bug.

**Fix.** The answer must hold with any one faulty disk: a majority must remain without the stopped member and one more, which takes five voters.

| Option | Outcome |
| --- | --- |
| Two voters that do not archive, as the report suggested | Tried on four real members. It held after a SIGTERM, but not after a kill: two of four disks cannot store the next view |
| Periodic writes that probe the other disks | Rejected on paper. Every node computes the answer from the log, and only the coordinators get disk reports |

**The same mistake elsewhere.** With four archives among four members and one failed disk, the others counted as safe, because two of the next view's three remain.
A kill then stopped the group, with default settings. The others must now be a majority of the current archives (`hungDiskAmongFourMakesTheOthersUnsafeToStop`).

**Cost.** W10's symptom returns for three and four members with `archiveMembers` 2, which is not the default. The upgrade's steps say what to wait for instead.
Two disks that have failed unnoticed can still make the answer wrong.

**Test.** `DurabilityTest.oneOfTwoArchivesIsSafeToStopOnlyIfDeliveryContinuesBesideAHungDisk` compares the answer with what a crash then does. It replaces W10's test, which asserted the wrong answer.
