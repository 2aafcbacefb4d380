# One measure of slowness

## Problem

A leader that was 20 ms from the others, or had 30% of its CPU time, kept leading (O41), and the others' median rose from 16 ms to 100 or 120. Every rule
compared a node with a fixed timeout of over 20 ms, and a duty cycle of 30% pauses for 14. There were five such rules: the leader's probe, the standbys' lateness meter,
a standby's lag of 1.5 s, the sole accuser of a healthy parent, and the estimator of the relay timeout. None moved an archive. An order module knows no leaves, so it kept waiting for a starved node.

## Design

Each coordinator measures a response time per node, and compares it with the median ([the rules](../../docs/failures.md#slow-nodes)). It replaces all five rules, except that the last still applies while senders are throttled.
The leaves stay as the fast path: a paused relay must be routed around in 50 ms, and no statistic over probes is that fast.

| Option | Why not |
| --- | --- |
| The heartbeats' round trips | Ten samples a second, in step with a quota period of 20 or 100 ms. On paper, their median varies by 3 ms, about as much as starvation adds. They miss late blocks |
| The mean of the samples | One collection of 100 ms would demote |
| Slow nodes become leaves, and only coordinators are demoted | Order modules get only the ordered roles, and an operator sees no leaves |
| A node judges itself | A distant node cannot, and a starved one must not have to |

## Measurements

One run on 32 cores with 40 members on ten hosts, as a standby saw it. Times are in ms.

| Load | Median node | Leader | Highest other |
| --- | --- | --- | --- |
| 200,000/s | 2.5 to 5 | 3 to 5 | 3 to 7 |
| The same, and the leader has 40% of its CPU time | 1.3 to 2.2 | 17 to 24 | 2 to 4 |
| Overload, about 550,000/s | 6 to 22 | 13 to 41 | 21 to 44 |

The rest are single runs of the cost model: ten hosts of two members with links of 12 MB/s, a third of which the load takes.

| Fault | Before | After |
| --- | --- | --- |
| None, but each process collects garbage for 20 ms about every 1.5 s; p99 per second | 108 to 198 ms, with 3 to 6 new leaves a second | 44 to 110 ms, with 0 to 2 |
| The leader and another host run 100 ms in every 200 | Six changes of the leader in 5 s; p50 91 to 144 ms | One change; p50 27 to 65 ms from the second second |

## Wrong guesses

**A throttled group needs 50 ms more tolerance,** as the relay timeout had. On real processes the starved leader caused the throttling, and then hid behind that tolerance with its 22 ms.
The median already rises with the queues. A factor of three, not two, covers the leader's own work in an overload.

**A probe should wait for the execution of the last slot.** A paused relay delays everyone's execution, so it raised the median to its own level. The probe now waits for half of the lanes,
and for a slot that is twelve rounds old.

**Probes need to follow only the blocks.** A paused relay stops the blocks, so the probes missed its pauses. They now continue for 240 ms.

**A coordinator can time its own timer, and resign.** Three coordinators that pause at the same moments answer each other at once, and that rule did replace them, in 2 to 3 s.
But when all hosts paused together, each standby resigned in turn. Now every node reports its timer's delay in its answers, so equal hosts stay equal.

**A leaf should stay one for 2 s.** Each collection then cost a relay for 2 s, a third of the nodes were always leaves, and the fuller links made more. With 240 ms alone, the first row above had 54 to 65 ms.
The long hold now belongs to the demotion.

**The median also covers saturated links.** In `ExemptBurstTest`, 20 nodes fill links of 4 MB/s. The blocks come in bursts, between which the median falls to 0.7 ms, and the nodes
at the ends of the trees then look slow. Each demotion and leaf lowered the capacity, and made the next. The figures above predate this correction. Time for the burst, with two or four seeds:

| Rules while senders are throttled | Seconds |
| --- | --- |
| Before the response times | 14.1 to 14.6 |
| The median alone | Over 25 |
| The former relay timeout | Over 19 |
| That, and a tenth at most are demoted | 15.4, and over 19 |
| That timeout, and only nodes with late timers or a lag of 720 ms are demoted | 13.8 to 14.0 |

**Two thirds of the probes suffice.** A host that is stopped for a third of the time would never be slow.

## Limits

- A slow disk is not measured. A minority of slow disks delays nobody, and a stalled one is replaced by the older rule.
- With 60% of each 20 ms, a lightly loaded node responds in about 3 ms, which is within the limit.
- When all hosts are short of CPU time and the leader's own work makes it three times slower than the others, leaders do change. Five members in one JVM on an oversubscribed machine did so
  every few seconds, with a factor of two. The minimum term doubles for that case.
