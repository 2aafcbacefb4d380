# W36: `getStatus()` had view 0 and no modules during a checkpoint's replay

**Found by** a model that checked its record of callbacks against the promises of 0.4.0, on real processes.

**How it showed.** After a shutdown, a member that resumed from its checkpoint got `onView` for view 6, and its status had view 0, voters that no view ever had, and no modules.
After such a restart, `status` also listed the former members as evicted.

**Cause.** The member had executed the provisional generation, whose view is 0 and whose state is not durable. Only the replay of an archive informed the status, and only until that generation began.
The table knew two types of departure.

**Fix.** Both replays inform the status, which shows the replayed view for as long as the generation is provisional. A checkpoint's replay sets the modules, swaps and departures too,
unless a later state is durable, as for an ordinary joiner. The table calls the members of an earlier generation "stopped". Their `voluntary` stays false, because protocol modules read it.

**Test.** The simulator compares the status with each view of a checkpoint's replay, in every seed. Without the fix, that fails `ReaderTest.joinersResumeFromACheckpointWithoutASnapshotAlsoDuringAndAfterARestart`. `StatusTablesTest.namesTheTypeOfADeparture`.

The simulator's schedules and checks read the provisional voters from the status. They use `getExecutedView()` now, so no seed changes.

**Left.** Until a replay reaches a view, the id is 0: neither a checkpoint nor a snapshot stores it.
