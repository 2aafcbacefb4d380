# The limit of a late sender

## Problem

A sender on a lagging node learns from the leader's releases that its messages have passed the pace. On a starved host that takes several target delays, although the messages spend only about 50 ms in the group's queues.
Its demand must therefore be smaller than what it has in flight, or it would hold a part of the window that no queue contains ([flow control](flow-control.md)). But its limit was derived from that demand too: [the bug](../bugs/flow/sends-of-a-lagging-node.md).

## Options

| Option | Outcome |
| --- | --- |
| Report the whole backlog | Rejected on paper. An earlier version did, and the other senders lost the part of the window that it claimed |
| Report little, and use the whole share once a run is ordered | Rejected on paper. After a minority's partition, all of its senders would take the same spare window, which is [H90](credit-after-an-outage.md) |
| Allow one second of the sender's recent rate | Rejected on paper. If a third of the hosts is late, that is over two windows at once |
| Twice what was in flight when the last ordered run was sent | Rejected on paper. A host that pauses finds everything released, and would start from the allowance after each pause |
| **Twice the peak of that, which decays over eight windows** | It needs no clock and no change of the wire. An outage stops the pace, and so grants nothing |
| Accept the messages on a release | Rejected on paper. Nothing proves that the pace is durable while it excuses laggards, and a name's fencing needs the slot. A release frees only their memory, for which a decision suffices |

For a lost run, the exact test needs the ordered position of the writer's lane, which a late node lacks. Putting all lanes into each release would need level 3, and about 16 bytes for each node.
The outbox instead repeats what three cycles of releases have omitted, once a probe shows that it has left the link. A first version repeated only the batches whose probe had been answered at the timeout. It needed a second timeout for the other writers: 1,931 ms instead of 770.

## With the costs of the simulator

60 members on 6 hosts, 40,000 messages/s, and one more sender of 10,000 on a host that is starved for 7 s. The longest latency of that sender at a healthy member, in single runs:

| CPU time of its host | Before | With the changes to the releases | With the minimum from the rings too |
| --- | --- | --- | --- |
| 30% | 234 ms | 175 ms | Not run |
| 20% | 258 ms | 234 ms | Not run |
| 10% | 1,315 ms | 642 ms | 436 ms |

## On real processes

12 members on 4 hosts share 4 cores of a busy machine, at 12,000 FIX messages/s of 395 bytes. One host sends 42% of them, and has 10% of its CPU time for 14 s.
The times are from the schedule of that host's messages to their delivery at a healthy member, in alternating runs of commits that differ only in these changes.

| | Before | After |
| --- | --- | --- |
| p50 | 675, 3,691 and 3,154 ms | 288, 135 and 151 ms |
| p99 | 4,128, 7,008 and 6,426 ms | 674, 567 and 1,713 ms |
| `fault_p99_latency_ms` | 107, 71 and under 60 ms | 233 ms, and twice under 60 |

At 20,000/s and 12%, those cores were often overloaded before the fault. The p99 was then 13.6, 6.0 and 1.6 s before, and 1.1, 2.6 and 5.3 s after, which shows nothing.

On 40 machines, the median host's p99 fell from 2,835 to 98 ms, although one host's members lagged by up to 11 s. That was one run each, on other machines and with other changes, and that node skipped only once.

## Shorter turns

A message still waits for one or two turns of its delegate, which took 100 to 600 ms at 8% of the CPU time. A turn reads up to 256 KiB from each connection.
In the simulator, with 20 hosts, we divided 500 kB among the bulk connections instead. The longest latency was 227 ms against 226 at 20% of the CPU time, and 519 against 476 at 10%, so the transport is unchanged.
The compression within a starved leaf's turn saves one turn by reasoning. It was not timed by itself, and no test fails without it.
