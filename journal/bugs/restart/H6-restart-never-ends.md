# H6: restarts that never ended in plain use

**Found by** model-run tests of the restart and of field conditions, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an orderly shutdown, the restart waited for a member that had left for good, and was never a seed | `createRejoinConfig` adds each last view to the seeds, and a view of one needs all seeds | `MemberConfig.learnedSeeds` marks those addresses. They are asked, but not awaited |
| The replacement of a lost machine was not heard unless its seed was the candidate | A member without a record reported only to its seeds | It also reports to the candidate that an inquiry names |
| Every restart failed with `ClosedByInterruptException` | A callback had left the interrupt status set, and the replay reads a file channel on the same thread | The replay clears the status after `restore` and after each slot |

Excusing the seeds that the record lists as departed would have needed no change of the API. It was rejected
because an old copy lists exactly those members as departed that have since rejoined, and could expose it.

`RestartSetupTest` has a case for each.
