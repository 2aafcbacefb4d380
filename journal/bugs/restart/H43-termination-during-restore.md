# H43: a termination during `restore` became `FAILED`

**Found by** a model-run test of the clients, on real processes. Three members restarted from disk, and the candidate was killed while
the other two parsed a snapshot of 8 MiB. Both ended as `FAILED`, with "the spool is closed". `shouldRejoin()` was false, so one crash
left the group down. A joiner's daemon exited in the same way when the only voter's client disconnected.

**Cause.** A termination closes the spooled snapshot and the data directory before the last callback returns, so that `onTerminated` can
rejoin. The running `restore` then throws. `Lifecycle` took that for the application's failure, which replaces the requested cause
ever since `LEFT` stopped hiding dropped callbacks ([L9](../eviction/L9-left-after-close.md)).

**Fix.** A restore or replay that throws after the termination was requested keeps the cause. Such a member has entered no view, so
`LEFT` promises it no message. If the application's own mistake coincides, it fails the next join instead.

Not built: keeping the stream open until the callback returns. A hung `restore` would then keep the directory's lock.
The other readers were checked: a history batch and a snapshot's writer already ignore a closed source.

**Test.** `JoinTest.terminationThatClosesTheSnapshotOfARestoreKeepsItsCause` in `baton-runtime`. The simulator missed it because its
`restore` reads the whole stream in one step.
