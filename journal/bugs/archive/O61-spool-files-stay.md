# O61: a former delegate's spool files stay (open)

**Found by** a model that tested the spool on real processes. With a temporary directory for each member, a delegate that left or paused beside a lagging member left 41 and 62 MiB behind. They survived a restart of both.

**Cause.** A successor deletes files only in its own temporary directory, and a leaver keeps its files for the members that still read them.

**Not fixed,** for lack of time. `SpoolStorageTest.delegateWithItsOwnTemporaryDirectoryLeavesNoFiles` is the expected failure.
