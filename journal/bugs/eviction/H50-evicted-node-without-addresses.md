# An evicted node that knew no current address was never told

**Found by** a model-run test of the nodes.

**How it showed.** A node lagged, a joiner entered, and both older members left. The node was evicted, but counted itself as joined 25 s later, with 125 sends pending.

**Cause.** A notice only answers a question, and the node asked only its last view and its seeds. It had not executed the joiner's admission.

**Fix.** The leader's delegate polls the evicted members among the retained departures, which every member has, whenever it joined (`EvictedMembers`). A poll
triggers the usual question, so the conditions for a notice are unchanged. Polls end with a refused connection, or when a member uses the address.

**Cost.** A host that is gone never refuses, so the interval grows: a quarter of the time since the first poll, up to 5 s, and at most four polls each second.
A rejecting firewall ends the polls until the leader changes. Beyond 20 evicted members that do not refuse, the polls take turns, and are further apart.

The interval first had no bound. After 3 minutes of isolation, `evictedMemberIsToldPromptlyAfterALongIsolation` showed a member that was not told within the checker's 10 s.

**Test.** `DepartureTest.evictedMemberIsToldByMembersAtNewAddresses`.

## The leaves overtook the eviction

In three reruns, before and after that fix, the script never reached the eviction. Both older members had left, and the view of the laggard and the joiner accepted
nothing for the 15 s observed. The laggard's eviction was requested only once a view already lacked sources, and `RemovalGuard` then passed the older request, the
second leave, first.

The eviction is now computed for the view without the leavers, and a leave waits while that view would lack sources. That wait ends when the laggard
catches up, or is evicted. The test is `LaggingNodeTest.leaveOfAllSourcesEvictsTheLaggingNodeFirst`.
