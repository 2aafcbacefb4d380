# Goodput through probes, takeovers and recovered hosts

All figures are single runs. "Scaled" is the script of `ScaledOverloadTest`: six hosts with links of 12 MB/s, a burst, and one link at a tenth for 4 s.
"Real" is `overload.json` cut to 24 members on six hosts, without swaps, on 16 cores that other work disturbed.

## The problems

| Symptom | How we knew |
| --- | --- |
| After a slow link recovers, the goodput is 50 to 74% of its best (O46) | Scaled, nine seeds |
| `overload.json` falls to 68% at the leading delegate's crash | [The pace](pace.md#with-the-short-path) |
| A queue for a slow peer is bounded only at 256 MiB | The transport's limits |
| Sends resume 3.6 s after a partition | The same entry |
| The market open on 40 machines delivers about 500,000 of 650,000/s | [40 machines](time-on-40-machines.md) |

## What changed

| Change | Evidence | Its gain |
| --- | --- | --- |
| Near the minimum target delay, the window is probed once in 4 s, or when the rate drops by a quarter | Noise kept the estimate unsettled, so the window was halved for 35 to 45% of an overload, not for a tenth. Real: a probe lost about a quarter of the rate. Scaled: 78,000/s without probes, against 60,000 to 68,000 | Real, the burst's third to ninth second: 649,000 to 765,000/s before, and 813,000 to 934,000 after. The two runs also differ by the next row, by other changes of that hour and by the machine's noise; two later ones on a busier machine had 719,000 to 841,000 and 658,000 to 787,000, so the gain is not established |
| A sender on a late node claims what it has sent during the last window, not its backlog | Three of nine shares belonged to senders that turned them over more slowly | Scaled, five seeds: 62 to 77% instead of 50 to 73, with a longer target delay and a quiet p99 of up to 450 ms |
| The window does not shrink for 0.5 s after a change of the group's state, and no probe starts | Real: a stall of 109 ms took the window from 85 to 24 MB, the successor then halved it for a probe, and the rate needed 1.2 s to return | Real, with the next row: a goodput of 0.77 instead of 0.63, on a machine that was a fifth slower. The quiet p99 was 234 ms instead of 216 |
| A resend timeout repeats the lost runs of every writer, and dropped runs are repeated at once | Real, once in two runs: after the crash, most senders were stuck for up to 20 s, and the group delivered 60,000 of 150,000/s. We did not reproduce it. In the code, a limited slot dropped held runs without telling their senders, who then needed one timeout for each writer, and each repetition lengthened the timeout | Not measured, beyond `ResendTest` |
| Bulk frames for a demoted node are discarded beyond 5 s and the tail, and on its notice of a skip | | Three hosts, one link at a tenth: a writer's queue stays at 4 to 8 MB, and grew by 1.6 MB/s before |
| A busy sender gets `BACKPRESSURE` once no majority has answered for 1.5 s | A new send waited behind 3.5 s of queued ones | The queue holds 1.5 s. Twelve members at 150,000/s resumed after 2.9 s instead of 3.6, on a busy machine |
| Above eight nodes, a sender puts at most 0.5 MB/s into its preferred lane before it spreads its runs | Ten scaled hosts in a market open: three busy senders' uplinks were at 95 to 100%, and others at 30 to 45%. Each relay sends nine copies of that lane | Four seeds: the burst is carried in full, with a quiet p99 of 50 to 70 ms instead of 200 to 400. With four slow hosts, no clear change. From 40 nodes on, the limit was already this low |

## O46 is not the old queues

We had blamed the writers for draining old queues to the recovered host. Limiting that traffic to a tenth of the live rate left seed 7 at 40,000 to 45,000/s, and at the live rate three other seeds got worse, because the host then pulled blocks.

The dip is the time in which only two or three senders still have a backlog. Each writes up to 3.3 MB/s into its own lane, so their uplinks were 91 and 83% busy, and three others 12 to 24%. The best seconds are those in which the slow host takes almost nothing,
so even perfectly used links would fall to about 76%. Every way of spreading the load adds a hop, which at this scale costs as much of the window as the balance gains.

| Choice of the writer | Mean rate, thousands/s | Goodput |
| --- | --- | --- |
| Leaky buckets, as before (nine seeds) | 59 | 50 to 74% |
| The writer with the fewest bytes that have not returned in a block, beyond the own lane's allowance (nine) | 60 | 58 to 76% |
| The same, and the own lane only without a backlog (nine) | **54** | 65 to 81% |
| The own lane up to an equal share of the group's rate, less half of the sender's appends (six) | 58 | 58 to 69% |
| The lane with the fewest recent bytes of all senders (three, without probes) | **49**, against 61 | 76 to 81% |
| The fourth row, with runs of at most 24 KB (three) | 63, against 59 | 57 to 65% |

Two rows meet the tests' 70%, but only because they lower the best rate more than the worst. We kept the buckets. A lower allowance for the own lane, 1 MB/s, gave a mean of 57 against 61, and 58 to 77%.

With all changes, the nine seeds have a mean of 61,000/s and 50 to 77%. Seed 1 passes its test again, and the two tests of the nine seeds remain expected failures.

## Which blocks may be discarded

A short age limit is wrong for a host that lacks CPU time: its queue is the cheapest way to catch up. A limit of 5 s alone was wrong too. The node then had holes that it could not skip, because other nodes still had those blocks,
and their repair waited behind the same queue. It executed nothing for 2 s, and a longer tail would have had it evicted. So a block stays queued while it is in the sender's tail.

We also tried to let the simulator's `setBulkDelay` obey the discards. Fifteen tests of lagging nodes failed, because a link with a pure delay then carries nothing. Their few bytes would be in socket buffers, which no discard reaches.

## What bounds 40 nodes

The simulator, with 40 hosts of two members, round trips of 2 ms and a burst from 150,000 to 650,000/s. Five hosts keep 10 to 60% of their CPU time, and three of them 30 to 50% of their link.

| Links | Delivered | Uplinks of the relays |
| --- | --- | --- |
| 120 to 200 MB/s, no slow host | All | 44 to 80% busy |
| The same with the slow hosts | All, from the second second | 54 to 95% |
| 110 to 180 MB/s, with half of every rate simulated | 81 to 94% | The slowest at 92 to 100%, and most at 60 to 85% |
| 120 to 200 MB/s, with a tenth of every rate | About 62% | Not recorded. A block takes ten times as long on each hop, so this scale says little |

**The slowest relay's uplink is the bound.** Eight lanes to 39 nodes are 312 edges. Without the leader, five demoted nodes and a few leaves, each relay has 10 or 11 of them, and sends 1.25 to 1.4 times the stream: 115 to 125 MB/s.
The pace skipped the slow hosts, and the history took at most 26 MB/s of all archives together, so we built no lower priority for it. Only edges that follow each relay's capacity would use the other quarter of the links. Nobody measures that capacity yet.

## The refusals at a steady rate

In a benchmark of 300,000/s with 68 refusals, all were `BACKPRESSURE` between 0.3 and 3.0 s after the load began. The window starts at 1 MiB and the code is cold, so the group really is slower than its load. We take the 0 to 3 refusals of `four_hosts` for the same, and changed nothing.

## What still stands in the way

| Obstacle | Measurement |
| --- | --- |
| After a partition, little is delivered for almost 2 s | The first two seconds delivered 7,000 and 113,000 messages. In an earlier run the majority was back after 0.1 s, and nodes then pulled about 1,000 lost blocks each while the senders' timeouts were at their cap. The simulator recovers in 0.6 s |
| A takeover in an overload misses a goodput of 0.8 | The stall is 110 to 125 ms, and the second after it delivered 479,000 of about 750,000 messages |
| A starved leader | 18 members, the leader's host at 30%: replaced after 0.8 s, at the full rate. The p99 limits were missed before the fault too |
| `slow_hosts.json` has no verdict | A cut of 24 members did not carry its load before the fault, because other work had the cores. It evicted nobody |
| Leaders change in an overload of 32 nodes | Overload seed 120, which swaps to `direct`, has four changes and a goodput of 30%. At commit cc573207 it also stalled for 4.9 s and refused sends with `NO_MAJORITY`. The cause was [H84](../bugs/flow/H84-overload-seed-120.md). The goodput is still missed |
| A turn reads all control frames that have arrived | In overload seed 10, a host with 2.2% of its CPU time is evicted, and was told after 24 s. The simulator had no bound on those frames, unlike the transport, and charges a turn at the starved speed even after the fault. With the transport's 256 KiB per connection, the notice takes 2 s. The host is still evicted: that many small frames take seconds at its speed. A first try with 16 KiB did not prevent that, but there one full connection ended the reads of all |

## The count of flow controls

The aim was at most 6 of 18. By the same judgment there are 19, and none was deleted. An [independent recount](mechanism-counts.md) of the final code has the same total.

| Job | Controls |
| --- | --- |
| Limits a sender | `SendQueue`, `SendCredit`, `CallbackWaits`, `PipelinedSender` |
| Computes the credit | `CreditController`, `TargetDelay`, `ReleasePacer`, `LateSenders`, `LagPolicy` |
| Limits a slot | `UndurableLimit`, `ArchiveSpaceMonitor`, `OrderingSuspension`, `ProposalPacer`, the undecided slots of `Replica` |
| Bounds a queue | The waiting blocks of `LaneWriter`, `ModuleFrames`, `StaleFrames` |
| Limits a source | `RepairBudget` with its exemption, `ExportBudget` |

`BatchPacer` and the limit of `RunForwarder` had gone with the short path, and `UndurableLimit` had replaced `LogSpaceMonitor`. `TargetDelay`, `ExportBudget` and `StaleFrames` were not in the first count.

Two replacements look possible, and are not built. A node that gets its credit only from the leader, never through the log, would need no `LateSenders` as a special case, at the cost of one frame per node and credit.
One budget of a source's uplink could serve repairs and the history, but those run in different processes of a host.

The ignored parameter `window` stays: a module refuses a parameter that nobody reads, so a specification of 0.3.0 that has it would fail.
