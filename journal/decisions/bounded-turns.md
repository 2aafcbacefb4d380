# Bounded turns, and timeouts on a starved host

## Problem

A host with 12% of its CPU time was evicted as silent, and one of its members learned of that after 13 s. Stack samples showed one turn
that held a whole backlog. Logs showed young collections of 100 to 340 ms, each of which deposed the delegate.

## The budget

| Option | Outcome |
| --- | --- |
| Stop the stack's queue of calls when the time is up | Rejected on paper. A commit would save modules in the middle of a conversation, such as a slot that the log counts as executed and the delivery filter does not |
| A queue per priority inside the stack | Rejected on paper. Modules rely on the order of calls |
| A limit in bytes for each loop | Rejected on paper. At 5% of the CPU time, the same bytes take twenty times as long |
| One `TurnBudget` of 10 ms of elapsed time, which each loop asks after each item | Chosen |

The transport needed no change: it already dispatches control frames first, and reads at most 256 KiB per connection in a turn. We had
assumed that it did not, because the simulator did not. The simulator now does.

A deposed delegate discards its remaining calls. That costs one read of shared memory per call. We did not measure it by itself.

Work without costs exhausts no budget, so one simulated process in four has a budget of 0. Every seed then tests the resumption of loops.

## The takeover timeout

The old timeout counted up to 20 ms per poll as time in which the host ran. A host that runs for 2 ms in every 20 therefore seemed healthy.

| Option | Outcome |
| --- | --- |
| Read the delegate's CPU time, or the cgroup's statistics | Rejected on paper. Neither shows time that a hypervisor steals on every system, and the simulator could not test it |
| Poll every millisecond while the delegate is suspected, and count at most 2 ms per poll | Chosen. Later successors poll less often, so that 400 followers do not wake 400,000 times a second |
| The same without a lower bound | Rejected on paper. A standby that wakes every 100 ms would need 3 s, and its node would be evicted. A tenth of the time always counts |
| Double the timeout after each term below 2 s, up to 800 ms | Chosen too. It covers starvation by other processes, under which a sleeping thread still wakes punctually |

The stall detector uses the same running time.

## Results

Simulator, single deterministic runs.

| Test | Before | After |
| --- | --- | --- |
| A collection of 300 ms on a host that runs for a tenth of the time | A takeover | None |
| Ten successive delegates pause for 300 ms each | More than 5 takeovers | 3 to 5 |
| `StarvedHostTest`: 12%, with only the changes of this page and the pace of the fastest two thirds | Evicted after 2.2 s of silence, and not told within 10 s | Not evicted. The group still collapsed until the log had a fixed size |

The last row does not separate the backoff from the stretching. With the fixed log and skipping too, the seven cases of `StarvedHostShapesTest`
evicted nobody and had one takeover between them.

## A protocol thread that is stuck

Bounded turns tell a starved member of its eviction within a turn. A thread that never returns would still keep the news from its application.

| Option | Outcome |
| --- | --- |
| Terminate any member that is stuck for 5 s | Rejected on paper. It may be needed for a majority, and would then have recovered |
| The delegate marks the removed member's slot, and the node thread reports the termination at once | Rejected on paper. A thread that resumes after 3 s frees the address, and its member can rejoin |
| The same, once the thread has been stuck for 5 s, with `shouldRejoin()` false | Chosen |

A stuck member that is alone in its node is still not told: nothing else reads its sockets.

## Notions of silence

| Notion | Users |
| --- | --- |
| Round trips between nodes: `PeerLiveness` | Evictions, demotions, elections, and now the search for delegates. The election's own definition of overdue replaced the table's |
| Heartbeats in shared memory | `FollowerMonitor`, `TakeoverTrigger` |
| Timeouts of single requests, not merged | `TransitTracker`, `LinkChecker`, `RoundTripProbe`, `Download`, `RestartStatusTable` |

The aim of four was not met. The third row tests other things than a node's life: a bulk connection, a link that the leader does not observe,
or a member before any node exists. Moving `TransitTracker`'s ping into the table would give nodes that are not probed periodically a silence,
which one lost frame would make permanent.

## A host that keeps stopping

A model-run test stopped both members of a host for 0.8 s at a time, with about 50 ms in between, on saturated CPUs and a cold JVM. In 1 of 12 tries, a takeover
spanned a stop, and the host was evicted after 2 s of silence. Fifty punctual milliseconds look like a healthy host, so the timeout stretches too little there.
A collection of 40 ms after a stop was enough for a takeover, whose cold start then needs more intervals than the collection would have.
After two stops of over 500 ms in quick succession, a follower now deposes a living delegate only after 2 s. `hostThatKeepsStoppingKeepsItsDelegateDuringACollection` fails without that. It was not repeated on real processes.
A delegate that misses two whole intervals is still silent for over 2 s, and its host is evicted. Only a longer eviction timeout could change that, and it would take the time that a failover has.

## Decompression on arrival broke the budget

Once blocks were [decompressed on arrival](codec-workers.md), three cases of `StarvedHostShapesTest` evicted running hosts that had 5% of their CPU time. A bisection found that commit.
Small blocks are decompressed on the protocol thread, and a starved host reads up to 256 KiB from each connection in one turn, and we infer that its turns became too long. We had taken the arrival of a block for cheap.
An arriving block is now left to the vote's bounded loop once the turn's budget is exhausted, and all seven cases pass unchanged.
