# A survivor's load failed before the forced member's

**Found by** a model's reading of the fix of [H58](H58-unloadable-module-blocks-sole-node.md). We reproduced it in the simulator, which can now delay the result of a load.

**How it showed.** No member could load the active jar, and the forced member's load took 2 s. The other survivor joined the view of one, failed to load the jar, and ended as `FAILED`.

**Cause.** A joiner stays after a failed load only if the state has a failure of the only voter. Without one, it took that voter for healthy, although the voter was still loading.

**Fix.** The first view of a forced restart waits until the forced member runs its modules, or the group has recorded a failure (`ForcedMemberLoad`). The rule only delays a view, so the model needs no change.

| Rejected on paper | Why |
| --- | --- |
| Delay the admissions instead | From 5 s after the view, the forced member alone is a majority. Its local failure would drop a jar that the survivors can run, as in [L23](L23-candidate-rolls-module-back.md) |
| Let every joiner of a forced view of one stay | A misconfigured one would never end, and two would roll the module back |

**Cost.** A forced restart takes as long as that load, up to 20 s. The loader gives a jar's code 15 s, and the limit keeps a load that hangs elsewhere from blocking the restart.

**What remains.** A survivor still fails first if the forced member's load fails after over 20 s, which is an expected failure. By reading, it also can if the state has a failure on another member of the forced member's host
that is less than a minute old, because the group then records no second one. Start that survivor again after the rollback.

**Tests.** `ForcedRestartLoadTest`. The four cases of `survivorOutlastsAModuleThatLoadsNowhere` failed without the fix. The other tests pass without it too, and guard the two rows above and the limit.

**Later.** Fixed by [a restart without jars](../../decisions/restart-without-jars.md).
