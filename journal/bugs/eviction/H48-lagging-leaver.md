# A connected leaver ended as EVICTED

**Found by** a model-run test of the nodes.

**How it showed.** A node lagged by 15 to 20 MB, and left. If the leader left 0.3 s later, the node ended at index 571 of 2,505 while blocks still arrived.
If the leader left 4 s later, the last member did not wait for the node.

**Causes.** The leaver gave up after 5 s without an executed slot, although its repair was only queued behind its backlog, as in O23. And every member dropped a leaver
after 2.5 s without an answer, although only the leader polled it, so a later leader knew none.

**Fix.** Each new block restarts the leaver's timeout. Silence counts only from a member's own first poll. The other members keep a leaver until a checkpoint
releases its removal. A follower sees no checkpoints, so it applies the stable slot when it takes over. Keeping all leavers instead would make each new leader
poll every host that has ever left.

The first fix missed a leader that was admitted after the leave. A joiner now assumes that every retained leaver is running, until a checkpoint passes its admission.

**Tests.** `LaggingNodeTest.laggingLeaverWaitsForARepairBehindItsBacklog`, `leaderAdmittedAfterALeaveKeepsTheBacklogOfTheLeaver`
and `newLeaderKeepsTheBacklogOfALaggingLeaver`. In their first versions the leaver
sent messages too, so it had caught up before its removal.

**Model.** `model/leave.pml` was added later. With three nodes that join and lead in any order, no checkpoint releases the slots of a running leaver.
Its two planted bugs are the timeout without a poll, and the joiner that knows no leaver. It assumes that a running leaver answers each poll in time.
