# H32: a module that forwards a block to its own member hung the protocol threads

A model-run attempt to break the fix of H1 found it in a dry run. Each hop raised the route's attempt, so the call queue never
emptied. The time passed in the block store, so neither the limit on calls per 100 ms nor the watchdog noticed.

The fix of H2 had closed it meanwhile, twice: a block may be forwarded 32 times per node, and the limit on calls holds until the
queue is empty. The test is `ModuleMistakeTest.routeWithACycleFailsOnlyItsModule`.

A loop of `append` calls was similar: each copied a whole run, and counted as one call. It now counts by its size.
