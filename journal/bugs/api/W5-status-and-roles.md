# The status and `onRoles` were wrong around joins and leaves

**Found by** model-run tests of the operator's tools, of the promises and of the API.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A joiner showed the durable index 1,045, and a restart recovered 1,041 | Its gate starts at the executed position of its admission | The durable index is that of the last slot that the gate has released, and 0 before | `FinalAnswerTest.joinerReportsNoDurableIndexThatTheDisksLack` |
| In `onMessage`, the durable index was below the message's | The live index was skipped while two lists of archive members differed | It no longer depends on them | `FinalAnswerTest.statusIsAsRecentAsTheRunningCallback` |
| On an evicted follower that resumed, `getStatus()` was a view older than the running `onView`. A model-run record of clients found that later | [L9's fix](../eviction/L9-leaver-misses-messages.md) handed the last slots over at the departure, before the turn had published the status | A batch with a new state is handed over at its end, as without a departure | `StreamConsumerTest.departureDeliversNoStateChangeBeforeTheEndOfTheBatch` |
| During a replay, the view and the index were 0 | The status knew only the running generation | It follows the replay until the admission | `FinalAnswerTest.statusFollowsTheReplayOfTheArchive` |
| `onRoles` kept naming a coordinator that had left | A slot that ends an epoch left the roles to the next view, but a learner's removal makes no view | The slot reports them unless the view changes | `DepartureTest.leaveOfACoordinatingLearnerIsReportedAsARoleChange` |

**The first row's reproduction script** must also restart the joiner, which has become an archive member since [H3's fix](../archive/H3-too-few-working-disks.md). The joiner's single copy could then
hide an undurable index, so one of the first three directories must hold that index too. In that form it failed on ad1cc13, and passed on ae979b0f. An added comparison with the synced indexes was wrong, as a model-run check found: a failed archive reports 0.
