# A survivor's load failed before the forced member's

**Found by** a model's reading of the fix of [H58](H58-unloadable-module-blocks-sole-node.md). We reproduced it in the simulator, which can now delay the result of a load.

**How it showed.** No member could load the active jar, and the forced member's load took 2 s. The other survivor joined the view of one, failed to load the jar, and ended as `FAILED`.

**Cause.** A joiner stays after a failed load only if the state has a failure of the only voter. Without one, it took that voter for healthy, although the voter was still loading.

**First fix.** The first view of a forced restart waited until the forced member ran its modules, or the group had recorded a failure. [H75](H75-survivor-fails-on-the-fallback.md) replaced that wait: the joiner now asks the voters.

| Rejected on paper | Why |
| --- | --- |
| Delay the admissions instead | From 5 s after the view, the forced member alone is a majority. Its local failure would drop a jar that the survivors can run, as in [L23](L23-candidate-rolls-module-back.md) |
| Let every joiner of a forced view of one stay | A misconfigured one would never end, and two would roll the module back |

**Why it was replaced.** The wait needed a limit of 20 s, so that a load that hangs did not block the restart. A survivor still failed first after a longer load, or after a rollback.

**Tests.** `ForcedRestartLoadTest`. The four cases of `survivorOutlastsAModuleThatLoadsNowhere` failed without the fix. The other tests pass without it too, and guard the two rows above and a load that hangs.
