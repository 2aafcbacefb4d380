# No relays at 40 nodes

## Problem

On [40 machines](time-on-40-machines.md), the median was 43 ms against a roofline of 21. Queueing and ordering took 15 ms, on machines that were 61% idle. We blamed a batch interval that we estimated at 11 ms,
and planned to let the outboxes and writers send more often than the leader.

## The simulator

The simulator with costs: 40 nodes of one member, seven archives with syncs of 1 ms, 0.8 to 1.3 ms each way, 45 µs for writing a frame and again for reading it, 40 µs for a wake-up, and 0.8 ns for a byte.
The load is 118 MB/s from 400 Zipf senders, in messages of 2,000 B that compress three times. It rises for 0.8 s, and 0.6 s are measured. Each row is one run on seed 1, and the stages are means, in ms.
The first row resembles the real machines, which had 43 and 89 ms, and stages of 6.1, 7.8, 9.1, 7.1 and 9.8.

| Design | Interval | p50 | p99 | Queueing | Multicast | Ordering | Vote | Sync | Frames/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The leader sends to all | 9.1 | 41.2 | 67.1 | 5.6 | 6.6 | 13.6 | 10.5 | 8.7 | 86,000 |
| And a batch every 8 KiB, a block every 64 KiB | 9.9 | 50.9 | 74.4 | 2.4 | 6.4 | 16.6 | 13.4 | 10.4 | 98,000 |
| And a batch every 4 KiB, a block every 40 KiB | 8.2 | 47.2 | 71.8 | 2.3 | 5.8 | 15.5 | 12.4 | 9.2 | 114,000 |
| The first row, with an interval of three times the cost | 16.0 | 37.5 | 58.2 | 8.4 | 6.8 | 10.6 | 11.0 | 0.8 | 76,000 |
| Relays for 16 nodes, three times the cost | 2.2 | Collapse | | 242 | 8.2 | 12.4 | 37.0 | 5.2 | 238,000 |
| Relays for 7 nodes, three times the cost | 3.1 | 23.7 | 32.0 | 1.9 | 5.6 | 4.2 | 7.3 | 5.1 | 189,000 |
| Relays for 8 nodes, six times the cost | 5.9 | 26.2 | 32.6 | 3.1 | 6.0 | 5.3 | 7.4 | 4.3 | 125,000 |
| Relays for 8 nodes, four times the cost | 4.0 | 23.7 | 30.8 | 2.1 | 5.7 | 3.9 | 7.5 | 4.6 | 169,000 |
| And decisions straight to the archives | 4.2 | 22.7 | 30.3 | 2.4 | 5.8 | 3.8 | 8.2 | 2.4 | 155,000 |

On seed 2, the last step took the p50 from 23.9 to 23.2. With every fourth host at 55% of the speed, the first row had 40.6 and 63.7 ms, and the eighth 24.9 and 32.5.

In the model, the leader's queue was the cause: earlier batches lost more there than they gained, and a longer interval was faster. So we built the eighth row, for 33 to 128 nodes at level 2.
It scaled a slot's cost by twice a relay's children over the leader's.

## The real machines

One run each on the same 40 machines, back to back, with 400 members at 300,000 FIX messages/s. The median machine lost 8 to 11% to the hypervisor. The leader's lost 5% in the first run and 13% in the second,
but a further run in which it lost 3% had a median of 55 to 60 ms too. The builds also differ in other changes. The roofline had 28 to 33, and 109 to 121 ms. Figures are the median host's, and the stages are medians.

| Build | Interval at the end | Slots | p50 | p99 | Queueing | Multicast | Ordering | Vote | Sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22902924: the leader sends to all | 5.5 | 5,455 | 46 | 92 | 5.4 | 10.0 | 6.6 | 13.4 | 4.8 |
| f8da5dc2: relays for 8 nodes | 9.0 | 3,117 | **70** | **143** | 9.5 | 11.5 | 13.0 | 22.7 | 6.9 |

**The relays were slower, and are removed.** The model matched the real total with the wrong parts, and we had not checked it against the real interval, which the members' logs had all along.

| Assumption | The machines |
| --- | --- |
| A slot costs the leader its frames | It cost 2.75 ms with 39 children, and 2.25 with 7, for slots that were larger. Most of it does not depend on the children. The model charged nothing for executing a slot of 400 senders, and the scaling doubled that part |
| A hop takes 1.2 ms | The vote grew by 9 ms for three more hops. A hop includes a busy protocol thread, and a hypervisor that delays its wake-up |
| The leader is saturated | Its interval was 5.5 ms, and ordering took 6.6, where the model had 13.6 |

## What stays

From 41 to 128 nodes, the leader sends a decision to the archives itself, because it has the links. That saves a hop and frames. Only the simulator has measured it.

## What stands in the way

| Obstacle | Evidence |
| --- | --- |
| The hops, more than the batching | Multicast, the vote and the sync are 28 of the 40 ms that the stages' medians add up to. The roofline takes 28 to 33 ms on these machines |
| The sync follows the decision | Writing at the proposal would save two hops. It changes the archive's format and the restart |
| Above 40 nodes, the interval ignores a relay's 15 children | The fifth row collapsed for that reason. The model overstates the cost of frames, so we do not know whether real groups of 41 to 100 nodes suffer |

The early batches of the second and third rows might help on the real machines, whose leader has time for them. They could gain 3 ms at most, and were not tried there.
