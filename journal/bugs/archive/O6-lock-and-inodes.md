# A deleted directory was not rebuilt, and history kept the last inodes

**Found by** model-run tests of the restart, and of failures known from other systems.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `rm -r`, a member failed every 3 s for good. After `rm *`, a second member joined with the same directory | The directory was created and locked once | Each call that uses a name first compares the inode of `lock` with the locked one, and creates and locks it again |
| Without free inodes, nothing was accepted for 20 s, beside 10 history files | Retention looked only at free bytes | It also keeps 8 inodes free, by `statfs` |

The audit of the view record makes such a call every second. If another member takes the directory within that second,
the first one stops using it for good, and counts as having a failed disk.

Deleting history when a creation fails was rejected. Java tells a lack of inodes from a lack of descriptors only by a
localized message, and each failure would still cost a new archive.

**Cost.** One `stat` for each directory call. Appends and syncs have none.

**Tests.** `FileDiskTest.deletedDirectoryIsCreatedAndLockedAgain` and `replacedLockFileIsLockedAgain` fail without the
fix. `HistoryRetentionTest.oldestSegmentsYieldTheirInodes` covers the inodes.
