# Relays from 33 nodes on

## Problem

On [40 machines](time-on-40-machines.md), the median was 43 ms against a roofline of 21. Queueing and ordering took 15 ms, on machines that were 61% idle. We blamed the batch interval of about 11 ms,
and planned to let the outboxes and writers send more often than the leader.

## Method

The simulator with costs: 40 nodes of one member, seven archives with syncs of 1 ms, 0.8 to 1.3 ms each way, 45 µs for writing a frame and again for reading it, 40 µs for a wake-up, and 0.8 ns for a byte.
The load is 118 MB/s from 400 Zipf senders, in messages of 2,000 B that compress three times. It rises for 0.8 s, and 0.6 s are measured. Each row is one run on seed 1, and the stages are means, in ms.
The first row resembles the real machines, which had 43 and 89 ms, and stages of 6.1, 7.8, 9.1, 7.1 and 9.8. **No row has been repeated on real machines here.**

| Design | Interval | p50 | p99 | Queueing | Multicast | Ordering | Vote | Sync | Frames/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The leader sends to all | 9.1 | 41.2 | 67.1 | 5.6 | 6.6 | 13.6 | 10.5 | 8.7 | 86,000 |
| And a batch every 8 KiB, a block every 64 KiB | 9.9 | 50.9 | 74.4 | 2.4 | 6.4 | 16.6 | 13.4 | 10.4 | 98,000 |
| And a batch every 4 KiB, a block every 40 KiB | 8.2 | 47.2 | 71.8 | 2.3 | 5.8 | 15.5 | 12.4 | 9.2 | 114,000 |
| The first row, with an interval of three times the cost | 16.0 | 37.5 | 58.2 | 8.4 | 6.8 | 10.6 | 11.0 | 0.8 | 76,000 |
| Relays for 16 nodes, three times the cost | 2.2 | Collapse | | 242 | 8.2 | 12.4 | 37.0 | 5.2 | 238,000 |
| Relays for 7 nodes, three times the cost | 3.1 | 23.7 | 32.0 | 1.9 | 5.6 | 4.2 | 7.3 | 5.1 | 189,000 |
| Relays for 8 nodes, six times the cost | 5.9 | 26.2 | 32.6 | 3.1 | 6.0 | 5.3 | 7.4 | 4.3 | 125,000 |
| Relays for 8 nodes, four times the cost (chosen) | 4.0 | 23.7 | 30.8 | 2.1 | 5.7 | 3.9 | 7.5 | 4.6 | 169,000 |
| And decisions straight to the archives (chosen) | 4.2 | 22.7 | 30.3 | 2.4 | 5.8 | 3.8 | 8.2 | 2.4 | 155,000 |

On seed 2, the last step took the p50 from 23.9 to 23.2. With every fourth host at 55% of the speed, the first row had 40.6 and 63.7 ms, and the eighth 24.9 and 32.5.

## What we had wrong

**The cause was the leader's queue, not the batching.** Earlier batches removed 3 ms of queueing, and lost more at the leader, which had more blocks to read. A longer interval was faster than the default.
A slot's cost counts the leader's turns, but not the reading of their frames, so twice that cost leaves the leader little time. We infer that it is over 85% busy.

**One more hop is cheaper than 39 frames,** three times for each slot. The limit of 40 nodes had assumed the opposite.

**Groups of 41 to about 100 nodes overloaded their relays.** The interval followed the leader's five children, while a relay had 15, and forwarded blocks too. The fifth row shows that at 40 nodes. We did not run the larger groups.

## Decision

| Rule | Reason |
| --- | --- |
| A relay per 8 nodes, up to 128 | The leader and a relay then have about as many children. Larger groups keep 16, which their probes and links use too. All nodes must agree on the groups, so level 1 keeps 16 |
| The cost of a slot is scaled by twice a relay's children over the leader's, if that is over 1 | It needs no report from the relays. It gives four times the cost at 40 nodes, and a tenth more than before at 400 |
| Up to 128 nodes, the leader sends a decision to the archives itself | It has the links, and the relays need the decision only with the durable point |
| No relays up to 32 nodes | The group sends about twice the frames with relays. At 2,000 messages/s, 32 nodes would probably exceed the CPU time of release 0.3.0. Not measured |

## What stands in the way

The path has eleven hops of about 1.2 ms. Two each carry the slot, the vote and the durable point. The sync follows the decision, although it could overlap the vote; that changes the archive's format and the restart.
An idle node does not get a shorter interval for its spare CPU time, nor a starved one a longer one, unless it leads.
