# H75: a survivor of a forced restart fails on the fallback module

**Found by** a model-run attempt to break the fix of [H69](H69-survivor-fails-before-forced-member.md), on real processes.

**How it shows.** Neither the active jar nor its predecessor loads on any member, and the forced member's loads take 8 s. The group rolls back to the predecessor,
and the other survivor ends as `FAILED`. The forced member rolls back again 7 s later, and continues alone. Nothing is lost, and the survivor can be started again.
A later model-run test showed it in an unforced restart too: three members on one host, of which two took 4 s to fail their loads, in 2 of 3 runs.

**Cause.** A joiner takes the absence of a recorded failure for proof that the voters run a module. A rollback makes a new installation, which has no such record.
[H58](H58-unloadable-module-blocks-sole-node.md) and H69 are the same mistake, and their fixes cover one moment each.

**Failed attempt** (57f25f57, undone). A learner whose load had failed asked the voters in turn, and terminated only once one of them had loaded that module. Until then its node withheld the fault.
That passed this case and H69's remainder, and replaced H69's delay. A model-run attempt to break it then had correct modules rolled back, on real processes:

| Trigger | Cause |
| --- | --- |
| The forced member's load takes 8 s | Without H69's delay, [O37](O37-loading-module-is-rolled-back.md) appeared |
| Two survivors fail their first load, and succeed in the second | They no longer ended, and their earlier faults were then reported as those of two hosts |
| In a running group, misconfigured joiners share voters' hosts, and their delegates pause | A joiner took over a voter's node, so its fault counted. It showed in 3 of 4 runs |

A wrong rollback in ordinary operation is worse than this bug, so the change was undone.

**Wrong guess.** We took the joiner's immediate termination for the mistake alone. It is also what keeps a joiner's faults from ever counting.

| Rejected on paper | Why |
| --- | --- |
| Record in the state that a voter runs the module | It changes a stored format, and members of an earlier build would derive another state |
| Let the leader ignore the faults of learners | During an upgrade, the leader may be of an earlier build |

**Tests.** `ForcedRestartLoadTest.survivorOutlastsAFallbackThatLoadsNowhere` is the expected failure. `twoMisconfiguredJoinersTerminateWithoutARollback` guards a later attempt.

**Later.** Fixed by [a restart without jars](../../decisions/restart-without-jars.md).
