# W3: rollbacks installed the wrong module

## A load failure that had passed

A model-run test of modules restarted two members with a full temporary directory, and freed it. Ten seconds later two
rollbacks aborted with "No space left on device", and an automatic one fell through to the founding module.

Members load the fallback in advance. Nobody took that load's failure, so it stayed in `LoadedModules` until the module was
needed. A failure now lives only for the reconciliation that it triggers. A load that nothing waits for is repeated with a
backoff of 1 s to 5 minutes, and a swap or an installation always loads at once. The test is in `SwapRequestTest`.

## A rollback of release 0.1.0

Model-run tests of the upgrade found that both kinds of rollback reinstalled the module that the operator had rolled back
before the upgrade. Release 0.1.0 stored a rollback as a swap, and the migration copied its targets.

`V2Rollbacks` replays the old history. If the last change of a kind returned to the module before, the migration forgets
the module that it removed. The old records have no mode, so a swap back to a built-in module counts as a rollback too, and so does a
change whose predecessors have left the 128 records. That costs a rejected `rollback`, and never installs an unwanted module.
A directory that an earlier build has migrated keeps its targets until the next swap. The test is `V2MigrationTest`.

**The script for a past load failure** must free 4 MiB of its small temporary directory before each restart, because the native libraries of the first member use them up.
It must also run without an archive, as a model-run check found: since [H29](../archive/H29-full-temporary-directory.md), the jar is otherwise spooled to the data directory, and no load fails.
It now gives no verdict unless both members have logged such a failure. Both variants failed on ad1cc13 and passed on ae979b0f, in one run each.
