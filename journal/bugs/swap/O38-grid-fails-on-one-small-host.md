# O38: a local failure of `grid` rolls it back in a small group (open)

**Found by** the search for other instances of [O37](../restart-jars/O37-loading-module-is-rolled-back.md), in the simulator. It was not run on real processes.

**How it shows.** After a restart, one of three nodes cannot load `grid`. The group rolls it back, although it has failed on only one host. No message is affected.

**Cause.** The routes through that node fail, so half of the nodes depend on the repair. `ModuleAudit` excuses that only if half of the nodes have stopped the module.

**No fix was tried.** Excusing any stopped node would let one local failure protect a module that loses every block on 400 nodes, which breaks the promise that such a module is rolled back.
An exact rule needs to know which nodes' routes pass through the stopped one, and only the module knows its routes.

**Test.** `RestartModuleFaultTest.gridThatFailsOnOneOfFourRunningHostsIsNotRolledBack` is the expected failure. Three hosts pass since the changes to the choice of writers and to the batching, whichever host fails; the audit is unchanged.
