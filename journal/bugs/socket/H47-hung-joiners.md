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

**Model.** The rule only delays promotions. `model/promotion.pml` lets each promotion wait for any time, so it needs no change.

## Socket clients

A model-run test of this fix had three Python clients hang in their first message. All were promoted, and nothing was accepted
for the 32 s observed. A daemon's `onMessage` returned once `FrameWriter` had queued the message, so 512 KiB and the socket's buffer counted as consumed.

**Fix.** The client [reports its consumed index](O26-slow-socket-client.md). `LearnerProgress` counts a slot as consumed once that index has passed it.
With the same three clients, the view keeps its two members, and sends are accepted.

**A regression.** The first version made the last `onMessage` of each slot wait for the report, until the first view. A model-run attempt to break it used a client that commits for 20 ms whenever its
input is empty. It got one slot for each commit, so a replay took 7 times as long as the archived traffic, and a joiner never caught up. Nothing blocks now: `joinerReceivesLaterSlotsBeforeItReportsEarlierOnes`.

**Test.** `ClientProgressTest.joinerThatHangsInItsFirstMessageIsEvictedWithoutEnteringTheView`. It replaces an expected failure that only showed the cause in `FrameWriter`.

**Still open before version 3.** Such a client sends nothing while it consumes, and may read ahead without limit. One that has read its backlog and hangs therefore
looks the same on the socket as one that has consumed it. Writing single bytes into a minimal socket buffer would expose a client that does not read ahead. That was rejected on paper,
because it depends on the kernel's accounting and slows every replay. `hungJoinerOfVersion1IsEvictedWithoutEnteringTheView` is the expected failure.

**Closed in 0.4.0.** What remained came only from protocol versions 1 and 2, whose clients report no consumption. The daemon now refuses them with `UNSUPPORTED_VERSION`, and
its guesses about their captures and restores are deleted. That also ends the first half of O26. The tests of those versions went with them; `BusyClientTest` keeps its two cases of a reporting client.
