# One batch interval

## Problem

A message passed four unrelated timers. The outbox and the writer each waited a quarter of their latency, so a slow group waited longer. The proposer had an interval that
grew with the number of members, and from 36 members on only one undecided slot. A launcher's count of members per core set a further floor. On 40 machines with 20 ms votes,
that gave 50 slots a second on machines that were 55% idle. Removing the timers had made latency worse, because each batch costs CPU time on every node.

## Decision

The leader measures what a slot costs, and sends the resulting interval with each slot. [The architecture](../../docs/architecture.md#batching) has the rules.

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| The cost | The elapsed time of the leader's turns that propose, count votes or advance the durable point | The thread's whole busy time: work per byte does not fall with a longer interval, which would then grow to its limit. The time to a decision less the round trip: a majority at a far site would look like CPU time |
| The followers' cost | Twice the median delay from a wake-up to a follower's read, if that is longer | The time of acknowledgements, which no longer wake anybody. Counting wake-ups that are still unanswered: one paused follower of two would slow the group |
| The estimate | A step of 1/16 towards each sample, which tracks the median | A mean, which follows each collection |
| Undecided slots | Four delay nothing, and each further one doubles the spacing | A window. It needs a second rule for lost votes, and leaves the CPUs idle while votes travel |
| The outbox | Sends with the node's vote | Its own timer, whose phase adds half an interval. A controller that moves each node's phase to just before the next slot: it would lower the median, but each miss adds an interval to the p99 |
| A writer with several sources | Collects for a third of an interval | A block for each batch, which is 40 blocks per slot for each of 40 nodes |
| The decision | At once only for archives and relays | To all at once, which is a third of the leader's frames |

`interval_us` and `batch-interval` remain as lower bounds, because 0.3.0 documents them. The count of members per core remains in the flow control, where it allows for members that wait for a core.

## Against the release

32 one-member hosts on a quiet machine of 32 cores, FIX of 395 B from Zipf senders, three alternating runs each. Latency is the worst member's, in ms. At 2,000/s the members use only the first-tier compiler.
The second row includes the other work on latency up to that commit, such as the single round of sync reports.

| Version | 100,000/s: p50 | p99 | CPU-s per million deliveries | 2,000/s: p50 | p99 | CPU-s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 40.4, 34.6, 34.3 | 59.8, 61.6, 69.2 | 7.9, 8.2, 8.2 | 18.5, 15.7, 15.1 | 30.4, 24.0, 23.6 | 290, 288, 275 |
| Three times the cost, decisions to all (6b984fb7) | 27.4, 25.8, 23.3 | 39.1, 39.9, 35.7 | 6.0, 6.2, 6.1 | 16.7, 16.8, 15.3 | 32.0, 32.6, 28.2 | 210, 213, 207 |

The p99 at the low rate was worse than the release's: a busy sender waits in all three stages, and the interval was about 9 ms. A second series, 40 minutes later, measured the remedy:

| Version | 100,000/s: p50 | p99 | CPU-s | 2,000/s: p50 | p99 | CPU-s |
| --- | --- | --- | --- | --- | --- | --- |
| Three times the cost, decisions to all (a7e23cc8) | 21.6, 19.1, 18.7 | 32.5, 26.2, 26.9 | 5.4, 5.1, 5.1 | 19.7, 16.5, 15.0 | 30.8, 25.3, 23.3 | 201, 196, 201 |
| Twice the cost, which includes the durable point; deferred decisions (fdbdc5ff) | 16.5, 19.8, 16.5 | 24.8, 29.9, 25.8 | 5.6, 5.7, 5.7 | 12.7, 12.9, 13.0 | 21.4, 20.3, 20.6 | 222, 219, 213 |

In the worse run of the last row, the sync took 3.5 ms longer. We infer that an archive got deferred decisions: that commit took the archives from the roster, which does not follow every change of them.
They now come from the group's state, which was not timed again. The first step, from the old timers to the interval, was not timed by itself.

## The factor

The factor changed every 3 s within one run, on 16 cores of a noisy machine. Each figure is the median p50 / p99 of three or four seconds. Decisions went to all nodes.

| Group | 3 | 2 | Lower | Lowest |
| --- | --- | --- | --- | --- |
| 4 hosts of 5, 300,000/s | 11.9 / 30 | 10.8 / 29 | 1.25: 12.8 / 31 | 0.6: 20.0 / 45 |
| 16 hosts of 1, 100,000/s | 33.3 / 52 | 33.3 / 75 | 1.4: 38.3 / 104 | 1: 55.8 / 156 |

In the simulator, 32 nodes had 2 ms round trips, 40 µs per frame, 100 µs per wake-up and 5,000 messages/s. One run each, to the sender's acceptance:

| Factor | Decisions | Interval | p50 | p99 | Frames/s |
| --- | --- | --- | --- | --- | --- |
| 3 | To all | 8.8 | 23.8 | 35.8 | 58,000 |
| 3 | Deferred | 11.3 | 28.3 | 43.0 | 45,000 |
| 2.4 | Deferred | 7.4 | 23.8 | 36.0 | 62,000 |
| 2 | Deferred | 6.2 | 22.8 | 34.0 | 71,000 |
| 1.5 | Deferred | 5.6 | 25.5 | 39.3 | 83,000 |

The optimum is flat, and lies near 2. There, sending a batch at the slot's arrival instead of the vote, or collecting for a sixth of the interval, changed the p50 by under 1 ms.
The aim had been a leader that is two thirds idle. It is a quarter to a third idle with 32 nodes, because it also receives and relays blocks.

With 40 members on 4 cores at 20,000/s, the rule alternated with the former 33 ms, at a factor of 3 for both costs. Both had a p50 of up to 1.5 s in the first half of the run, in which the interval reached its limit.
It then settled at 10 to 14 ms, with a p50 of 48 to 55 ms against 74 to 81. **400 members on 32 cores were not run.** An attempt with 36 members on 4 cores that builds also used collapsed, with evictions, and has no control.

## What went wrong

- With more slots, a latent fault showed in `LivenessTest`. A node that had once pulled slots asked the same source again at the next epoch, however much later. After an election that was every node, and the new leader answered 58 of them. A slot that arrives by its route now ends the catch-up.
- On a node without an archive, the traced stage `vote` now includes most of the sync.

## What is left

By the rules, a message waits about 1.3 intervals, of 6 ms with 32 nodes. The leader's socket writes set that interval, so the next step is a leader that relays no blocks, or a cheaper fan-out. [Relays](relays.md) were slower on 40 machines.
