# W34: a rollback left a shadow running, and a repeated swap kept the old declared latency

**Found by** a model that tested 0.4.0's composition, on real processes.

**Symptoms.** During the shadow of a group's first swap, `baton rollback` is rejected, and the candidate commits. A swap that is repeated with `--declared-latency` completes, and its module is rolled back for exceeding 0 ms.

**Causes.** The abort required a swap to undo. A module that replaces itself keeps its first trial as the baseline, and the declared latency was read from that.

**Fixes.** From level 3 a rollback aborts a shadow in any case. If it has nothing to undo, it is recorded as rejected, with a reason that names the aborted swap. At level 2 the contacted member orders the abort first.
The leader takes the probation's latency from the last completed swap of that kind that has declared one, which the history has at level 2 too.
A repetition that declares none keeps the earlier value: it would otherwise roll back a module that the operator has only restarted.

**Tests.** `ModuleComparisonTest.rollbackAbortsTheShadowOfTheFirstSwap` (levels 2 and 3), and two cases of `probationUsesTheLastLatencyThatARepeatedSwapDeclares`, fail without the fixes.

**Cost.** None on the message path. At level 2 the rejection does not mention the abort, and a member that has yet to learn of the shadow does not abort it.

**A regression of this fix**, found by a model that tested it. A comparison records the higher of the request's latency and the module's own. A repetition without `--declared-latency` thus replaced
the operator's 200 ms with the 30 ms of `rotating-sequencer`, and a good module was rolled back. The trial of such a repetition now inherits the active value, so its comparison records that.
The case `5, 50, 0` of the same test fails without it. Taking the highest value in the history would have left no way to lower a declaration.
If a leader of 0.4.0 judges the repetition, and a newer one takes over in that probation, the value is still lowered.
