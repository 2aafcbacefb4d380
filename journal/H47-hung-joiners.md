# Hung joiners became the majority

**Found by** a model-run test of the nodes.

**How it showed.** Two members sent. Three joiners restored for 6 s, and hung in their first `onMessage`. All three entered the view, and nothing
was delivered from then on, because senders stop when most applications stop.

**Cause.** O5's fix promoted every learner 3 s after its restore. The condition that it removed, 5 s of lag, had kept most hung learners out by accident.
A learner with less than 500 ms of lag was always promoted without any consumption.

**Fix.** A learner with a backlog is promoted only while its reports show consumed messages (`LearnerProgress`). One that lags needs such a message after the 3 s,
because "any progress since the restore", the suggested rule, admits a joiner that hangs in its second message. A restored learner without progress for
10 s is evicted, like a voter, so O5 does not return: every joiner enters the view or terminates.

The first draft defined "no backlog" by slots only. In an idle group, a follower's report could be one checkpoint behind at each status, so the message index counts too.

**Cost.** Under load, a promotion can wait for one more status, 100 ms. A joiner of an idle group has nothing to consume, so its hang shows only when it is a member.

**Test.** `StalledJoinerTest.hungJoinersAreEvictedWithoutEnteringTheView`.

**Still open for socket clients.** A model-run test of this fix had three Python clients hang in their first message. All were promoted, and nothing was accepted
for the 32 s observed. A daemon's `onMessage` returns once `FrameWriter` has queued the message, so 512 KiB and the socket's buffer count as consumed. A fix probably
needs the client to report its consumed index, and none was tried. `ClientProgressTest.clientThatReadsNothingShowsNoProgress` shows the cause, as an expected failure.

**Model.** The rule only delays promotions. `model/promotion.pml` lets each promotion wait for any time, so it needs no change.
