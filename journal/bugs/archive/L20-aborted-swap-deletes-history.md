# L20: an aborted swap deleted an archive's history

A model-run test requested a swap with a jar of 50 MB on disks of 45 MB. The swap was aborted, and the requester's first retained
index went from 1 to 1546.

The fix of H18 caused it: `ArchiveFiles` freed space for a jar before it knew that the jar could fit.

The first fix deleted history only if the jar then fitted. That still lost it if another member or the trial aborted the swap.
Refusing every such jar was rejected, because a large `historyBytes` could then block every swap of a jar.

Now an archive approves a jar that would fit, but defers its write while that would cost history. The commit makes it an accepted jar,
which is written before the commit's slot, so a completed swap is as durable as before.

A jar in free space displaced history too, at the next audit: it used up the reserve, and lowered the default share. A pending jar is
therefore deferred unless it leaves twice the reserve, and jars count as space for the share.

**Cost.** On such a disk, delivery waits for the jar's write at the commit, and a write error shows only then. A pending jar that
would fit only without the spare snapshots is refused.

**Tests.** `ArchivedJarTest.jarThatDoesNotFitOnTheDisksDeletesNoHistory`, `onlyACompletedSwapDisplacesHistory`, and
`HistoryRetentionTest.jarDoesNotLowerTheDefaultShare`.
