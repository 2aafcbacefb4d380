# `archive read` skipped retained messages, and refused intact ones

**Found by** model-run tests of the restart and of the operator's tools, and a model-labelled reading of the code.

**How it showed.** After a repair or a restore, the command failed for every range, because of a damaged file that the
range did not need. Without `--from`, it started after the last gap, said nothing, and exited with 0.
A corrupt view record also ended it, although it read that record only for a warning.

**Cause.** It read every archive of the generation in turn, and the first error ended it. The silent start had been
added to get past a gap in the upgrade test.

**Fix.** Each message comes from any archive that has it intact. An error counts only if no archive continues, and no
later archive ends cleanly at that point. A corrupt view record is ignored.
The default range is everything retained: the command prints both sides of a
gap, names the missing indexes, and exits with 1.

**Cost.** A script that reads a member soon after it has rejoined now sees exit code 1 until the gap is copied.
`RollingUpgradeTest` waits for that, and now also demands the client's first message in every archive.

**Tests.** `ArchiveCommandsTest.readsARebuiltArchiveBesideTheDamagedOne` and `printsBothSidesOfAGapAndReportsIt`.
