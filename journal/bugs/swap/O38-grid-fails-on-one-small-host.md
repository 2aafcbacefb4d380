# O38: a local failure of `grid` rolls it back in a small group

**Found by** the search for other instances of [O37](../restart-jars/O37-loading-module-is-rolled-back.md), in the simulator. It was not run on real processes.

**How it shows.** After a restart, one of three nodes cannot load `grid`. The group rolls it back, although it has failed on only one host. No message is affected.

**Cause.** We first blamed the routes through that node. But it is demoted at once, and no route passes a demoted node. It writes its runs to its own lane, which only the repair
then carries. So it reported itself as failing, and in a small group that lane is over 40% of what the others receive. `ModuleAudit` excused that only if half of the nodes had stopped the module.

**Fix.** The gauge leaves out the lanes of demoted nodes, and the audit the reports of nodes that have stopped the module. Excusing any stopped node was rejected: one local failure would
protect a module that loses every block on 400 nodes.

**Test.** `RestartModuleFaultTest.gridThatFailsOnAnyHostOfASmallGroupIsNotRolledBack`, with each of 4 to 9 hosts failing in turn. Three hosts had passed by their timing alone, and failed again when that changed.
