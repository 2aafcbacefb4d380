# L20: an aborted swap deleted an archive's history

A model-run test requested a swap with a jar of 50 MB on disks of 45 MB. The swap was aborted, and the requester's first retained
index went from 1 to 1546.

The fix of H18 caused it: `ArchiveFiles` freed space for a jar before it knew that the jar could fit. For a pending swap it now deletes
history only if space is missing and the history is large enough to supply it. Never deleting history for a pending jar was not built,
because a large `historyBytes` could then block every swap of a jar.

A jar that fits still displaces history, even if its swap is then aborted by another member or by its trial. A pending jar that
would fit only without the spare snapshots is now refused.

The test is `ArchivedJarTest.jarThatDoesNotFitOnTheDisksDeletesNoHistory`.
