# H37: an accepted jar blocked the restart

A model-run test swapped in a jar of 25 MB on disks of 45 MB. After a full restart no group formed, and a rolling restart stopped the group.

Each new archive wrote all jars again, and so needed space for a second copy. `ArchiveFiles` now verifies an existing file and keeps it,
at the cost of one read. It deletes a corrupt file before it measures the space for the replacement.

The rewrite had two side effects, which the reuse keeps: it synced the directory, and it made the audit notice a later deletion of the jar.

The test is `ArchivedJarTest.restartNeedsNoSpaceForASecondCopyOfAJar`.
