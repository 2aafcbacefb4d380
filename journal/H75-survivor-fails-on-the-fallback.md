# H75: a survivor of a forced restart failed on the fallback module

**Found by** a model-run attempt to break the fix of [H69](H69-survivor-fails-before-forced-member.md), on real processes.

**How it showed.** Neither the active jar nor its predecessor loaded on any member, and the forced member's loads took 8 s. The group rolled back to the predecessor,
and the other survivor ended as `FAILED`. The forced member rolled back again 7 s later, and continued alone.

**Cause.** A joiner took the absence of a recorded failure for proof that the voters run a module. A rollback makes a new installation, which has no such record.
[H58](H58-unloadable-module-blocks-sole-node.md) and H69 were the same mistake, and their fixes covered one moment each.

**Fix.** A learner whose load has failed asks the voters in turn, and terminates once one of them has loaded that module (`LoadFailureCheck`). Until then its node withholds the fault,
so two misconfigured joiners roll nothing back. It reports the fault when the group awaits a second one, as before. H69's delay of the first view is removed. No quorum changes, so the model does not.

| Rejected on paper | Why |
| --- | --- |
| Record in the state that a voter runs the module | It changes a stored format, and members of an earlier release would derive another state |
| Let the leader ignore the faults of learners | During an upgrade, the leader may be of an earlier release |

**Cost.** One new channel, within the same wire version. A misconfigured joiner terminates one round trip later. Voters of an earlier release drop the query,
so a joiner also terminates after 20 unanswered queries, which take 5 s. Beside such voters, the bug remains for a longer load. A joiner waits for as long as every voter's load hangs.

**Tests.** `ForcedRestartLoadTest`. Both cases of `survivorOutlastsAFallbackThatLoadsNowhere` failed without the fix, and `survivorOutlastsALoadThatFailsAfter25Seconds` was H69's expected failure.
`twoMisconfiguredJoinersTerminateWithoutARollback` guards the withheld fault.
