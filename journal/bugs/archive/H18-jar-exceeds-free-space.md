# H18: a jar larger than the free disk space stopped the group

A model-run test of the core requested a swap, or a dry run, of a 20 MB jar with 15 MB free. Nothing was delivered until it freed space.

## Cause

A member approved before its archive had the jar, and a failed write of a jar failed the archive. Each new archive tried the same jar.

## Fix

- The jar of a dry run is not archived.
- A member that archives approves only once the jar is synced. The jar must leave room for the next snapshot and a message.
  Otherwise the member refuses the swap, and its archive continues.
- Simply withholding the member's preparation would have let a leader with a hung disk block every swap. The new result `ARCHIVING` lets
  its node work on, and the leader waives it as one of a slow minority.

Reading this code showed a gap in the fix of L8: a jar that could not be read from its temporary file counted as synced.
Each `JarWrite` now has its own result.

The test is in `ArchivedJarTest`. A swap's first phase now includes the write of the jar.
