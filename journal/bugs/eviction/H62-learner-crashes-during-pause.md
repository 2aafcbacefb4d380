# H62: a learner that had crashed during a pause was promoted

**Found by** the simulator, in seed 1020714, one of 3,000 new ones. It was not reproduced on real processes.

**How it showed.** Five members and a learner were paused for 1.1 s. Two voters and the learner crashed meanwhile. The other three resumed, and promoted
the learner at once. Half of the new view was dead, so the memory-only group ended, although a minority had crashed over a second earlier.

**Cause.** A node is responsive for 240 ms of the observer's *running* time after an answer, so that a paused observer suspects nobody. That is right for a suspicion,
and wrong as proof of life: after the pause, the learner's old answer and its buffered status looked fresh.

**Fix.** A learner is promoted only if its node has answered a probe whose age in platform time is at most the stall timeout plus that node's round trip.
That is the shorter of the last two that no pause of the leader has lengthened. The second fix took any last two, but a model-run review saw that over 100 ms, both can wait out one pause.
Only the learner needs that proof. The votes for the slot show a majority of the old view, and with running learners that is a majority of the new one.
[Removals](H33-leave-beside-stopped-follower.md) already compare the time of the probe with that of the request.

| Option | Why not |
| --- | --- |
| Demand an answer from after the last gap in the majority's answers | This was the first fix. A model-run test of it found that a distant joiner then stayed out while a voter kept pausing |
| Limit the age of the answered probe to a constant | A learner with a slower link than the majority would be neither promoted nor evicted |
| Demand an answer from after the learner became ready | Every join would wait for a probe, and the window that [no protocol closes](O10-crash-before-view-delivery.md) would only be shorter |

`model/promotion.pml` lets a promotion wait for any time, so it covers the new condition.

**Wrong guesses.** Three drafts of the test did not fail on the old code. In two, the pause came so soon after the admission that the leader had never probed the learner.
In the third, only the leader was paused, and a standby promoted the learner while it still ran.

**Cost.** After a pause, a promotion waits for one round trip. Answers that a one-way outage has delayed still look like those of a slow link.

**Test.** `CrashedLearnerTest`.
