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

| CPU time of its host | Before | After |
| --- | --- | --- |
| 30% | 234 ms | 175 ms |
| 20% | 258 ms | 234 ms |
| 10% | 1,315 ms | 642 ms |
