# O37: a restart rolled back a multicast module that was still loading

**Found by** a model-run test of the attempt at [H75](H75-survivor-fails-on-the-fallback.md), on real processes, in a forced and an unforced restart. The build ae979b0f has it too.

**Cause.** A restart's candidate votes before it has loaded the module, so routes through it fail, and the repair carries the traffic. `ModuleAudit` excused only nodes that had stopped the module.

**Failed attempt.** Counting a loading node like a stopped one fixed groups of two. One loading node of three still got `grid` rolled back.

**Fix.** The multicast module is not audited while a voter reports that it has not started the current modules. The order module's audit has that condition for the auditing node.

**Cost.** A faulty multicast module stays for as long as any voter loads.

**Test.** The five cases of `ForcedRestartLoadTest.multicastModuleThatIsStillLoadingIsNotRolledBack` fail without the fix.
