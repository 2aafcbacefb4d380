# H84: a new leader granted the whole window to every sender

**Found by** `simulate --overload --seeds 120..120`: 32 nodes, a swap to `direct`, a burst and three slow hosts. From second 16 the group delivered nothing, refused sends with
`NO_MAJORITY`, and had not recovered 60 s after the faults. The seed had passed at level 1 (22902924), and passed and failed with unrelated changes afterwards. We took it for a regression.
Both causes are older, and only need a change of the leader while the window is large.

**The trace.** One ordinary change of the leader at 16.04 s was followed by one every 150 to 300 ms. Each demoted its predecessor, until 31 of 32 nodes were demoted.
The nodes then received 30,000 duplicate blocks a second, and one had 2.4 GB queued.

**First guess: the reroutes.** A leader reroutes all unordered blocks of demoted writers in one turn, and each successor does it again. A budget for those copies ended the chain,
but one node still had 349 MB queued. Counting the bytes per node and kind of frame showed that they were first copies of new blocks.

**The cause.** Only the leader has the senders' demands. Its successor computed the fair share of an empty list, which is the whole window. A sender's own limit of twice its demand does not bind
in an overload. So ten senders each wrote up to the window of 20 MB at once, and `direct` sends each block 31 times. The reroutes then kept that backlog circulating.
A new delegate of the leading node starts without demands too.

Each row applies its changes only from 16.0 s on, so all runs are equal until the leader changes. One run each:

| Changes | Block bytes sent from 16.0 to 16.2 s | Longest queue | Result |
| --- | --- | --- | --- |
| None | | 2,375 MB, and growing | Never recovers |
| A budget for reroutes | 3,532 MB | 349 MB | No invariant breaks; five seconds at about a quarter of the rate |
| That, and the inherited share | 318 MB | 53 MB in the next 2 s | No invariant breaks, and no delivery gap |

**The fixes.**

- After a throttled credit, a successor's share stays at most the predecessor's, or an equal share, until all voters have reported or one target delay has passed. `CreditControllerTest.successorKeepsTheShareUntilTheDemandsHaveHadTimeToArrive` fails without it.
- The origin of a new route pays for its copies from a second `RepairBudget`. A block beyond that keeps its route, or is pulled. In `LeafTest.newLeaderDoesNotRerouteTheWholeBacklogOfADemotedWriter`, the duplicates fall from 143 to 55.

**Rejected.** Counting each voter without a report at the last share would give a stopped voter a share for ever. Deleting the reroutes, which [gained nothing](../../decisions/leaves.md) at 40 nodes,
would leave the subtree of a slow top relay to repair, which has not been measured in a large tree.

The same run of all tests had found a crashed leader removed late at a round trip of 600 ms (O1). That depends on the moment of the crash: twelve moments took 4.75 to 5.76 s, and three missed the 5 s.
Its expected failure now tries thirty.

A script with 16 equal hosts, a burst and a paused leader did not reproduce the collapse: its window was 2.5 MB. The seed still misses its goodput and its quiet sender's latency (O10).
