# L25: a deletion could truncate a file of a backup

**Found by** a model's reading of the code during a test of the operator's tools. A stress test then showed it, in 3 of 3 runs. So did a model-run test on real processes, after thousands of backups: one lacked 11 messages.

**Cause.** `GradualDeletion` counted a file's links, removed its name, and truncated it. If `cp -al` linked the file between the first two steps, the backup's file shrank to nothing, without an error.
The member's own data was not affected.

**Fix.** The links are counted again once the name is gone, through `/proc/self/fd`. Linux adds no link to a file whose count is 0. Without that proof, the file is only closed.

**Rejected on paper.** Renaming the file before the count leaves a `link` call that has already resolved the old name, and needs a cleanup after a crash.

**The same mistake elsewhere.** `RecordWriter` and `EndMark` also count before they write. They only append, and the [backup procedure](../restart/H71-backup-lacks-a-new-segment.md) detects the case in which that matters.

**Cost.** One `readlink` for each of the process's descriptors, for each deleted file of over 1 MiB. This was not measured.

**Test.** `GradualDeletionTest.keepsAFileCompleteThatIsLinkedDuringItsDeletion`. With 200 rounds it missed the race in one of two runs, so it has 2,000.
