# A lagging node skips ahead

## The problem

One host of ten with 12% of its CPU time took a group from 400,000 to about 200,000 messages/s. The stable slot was the minimum over all nodes, so every
healthy node kept all traffic in shared memory until the starved one had executed it. A diagnostic build whose stable slot ignored the slowest node ran at the
full rate. The laggard also held its whole backlog in one turn, and its successors rebuilt all of it.

The minimum bought one property: a laggard could complete a majority after any minority had crashed, archives included. Five sets of rules protected it
against view changes and leaves: `LaggardPolicy`, `CatchUpSources`, `LeaverSources`, the retention for leavers, and the node half of `LagPolicy`.

## The design

A vote needs the node's state, not the messages. So a laggard takes a snapshot of another node's state, as in Raft, and only its members need the history.
[architecture.md](../../docs/architecture.md#lagging-nodes) has the result. These were the choices.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which slots may be released? | Those that half of the voters have consumed | All durable ones. With `BUG_RELEASE_WHEN_DURABLE` two nodes skip different slots, the third crashes, and no survivor can deliver. Half suffices, because it intersects every majority of survivors |
| Where does a node skip to? | A snapshot at a stable slot | The donor's executed slot, which needs no stored snapshot. It may be undurable (`BUG_SKIP_TO_EXECUTED_SLOT`), and a voter would no longer hold every unstable slot, which brings the rules about sources back |
| How is it installed? | In place, by the code that restores a successor | As a takeover of the node by itself. Each new term restarts the swappable modules on all nodes, and a starved node skips about once a second |
| Where is the tail? | Compressed, in the delegate's own memory | In the node's log, where a block takes four times the space, and every takeover would rebuild it |
| Who decides on a skip? | The donor, which knows its tail | A timeout of the laggard. After a pause it expires although the backlog is already in the socket |
| The blocks with held or unordered runs | Part of the snapshot, in parts of 512 KiB on request | Repair: their lane's other blocks may be gone. Snapshots only without such blocks: `timestamp-merge` may never allow one |

The minimum over all nodes remains as a shortcut: a slot that every node has executed is stable at once. It only releases memory sooner. Without it, slow applications
and the replay of a restart would delay promotions.

A log cannot wait for the applications: 300 ms above the stable slot are about 66 MB at the main job's rate. Beyond a quarter of its log, a node therefore moves its
snapshot to the durable slot. The model's `FULL_LOG` shows that a majority can still vote. The survivor without a gap is then no longer certain, and the messages are safe on the archives' disks only.

## The model

`model/log.pml` with `SKIPS=1` lets any member skip to any chosen slot, across two elections or a view change (up to 270,000 states). A skip that forgets the
promise, or the slots after its target, violates `durability`. A third mutant, which kept a conflicting suffix, violated nothing within these bounds, and was dropped.

`model/skip.pml` has retention, promotions and leaves, for up to five nodes (2 million states), and seven mutants that fail. It replaces `promotion.pml` and `leave.pml`.

A diagnostic build released every durable slot, and skipped whenever a node was 3 ms behind: 1,624 skips in 100 seeds, and no wrong delivery. In one memory-only seed both survivors had skipped
the same slot, and the group stopped, as `BUG_RELEASE_WHEN_DURABLE` predicts.

## Measured

Commit 22561fad, with the other changes for slow hosts, so these are not the gains of skipping alone. 40 members on 10 hosts of one 32-core machine, FIX messages of 395 bytes. One run each.

| Run | Waiting for the machine's host | Healthy members | Each starved node |
| --- | --- | --- | --- |
| 400,000/s, one host at 12% for 12 s | 89 CPU seconds | 366,000 to 415,000/s, p50 58 to 139 ms; every limit met | 9 skips |
| The same | 520 CPU seconds | 110,000 to 210,000/s, from before the fault on | 3 skips |
| `starved_open`, cut to 70 s | 864 CPU seconds | 268,000 to 333,000 of 300,000/s after the burst; the latency limits were missed, also before the fault, and the starved hosts had not caught up 15 s after it | 23 skips |

No run had an eviction or a takeover. A starved node pulled no block, and sent about one request for slots with each skip. At 12% it executes almost nothing between two skips, 1.2 s apart,
because its sockets still hold older blocks, so it rarely votes. It discards those blocks unparsed.

In the simulator, the rate check of `StarvedHostTest` failed before this change, and passed with it, at 98,000 to 106,000 of 100,000 messages/s.

## What went wrong

| Guess | What happened |
| --- | --- |
| Five refusals are a good reason for a forced skip | With one live source among dead ones they took 4.5 s, and a removal missed its deadline. The rule is now 500 ms after the first refusal, and every other query goes to the node that probed last |
| A needless skip is harmless | In the mild seed 25360 three nodes skipped because the leader's tail was empty, although others had their slots, and crashes then took the keepers. A node now asks its neighbors first |
| That was the cause of seed 25360 | The three still skipped, 3 s later. Their logs had 272 KiB, and an unchanged `SavedValue` may retain 32 times its size, so they could hold no block. A short log now renews those values |
| A joiner may enter the view as soon as its admission is stable | A voter that was cut off for 1 s was evicted once the two older voters crashed, because no newer member had its gap. A joiner again waits 3 s for all nodes |
| A leaver can always skip, so `LeaverSources` can go | Its members need the history, which new members lack. One rule on epochs is left, in `StableSlots.keepLastSource` |
| A reader knows the keepers of its gap | Not those of the states that it skipped. Seeds 263 and 270 evicted a healthy member. It now asks every member last |
| The simulator covers the snapshot's blocks | Its memory is on the heap. On real processes zstd got a heap source and a direct target, and three of four starved members failed |

## Limits

- The survivor without a gap is guaranteed for one minority of crashes. If the group evicts them, and a minority of the smaller view crashes before the laggards have read their gaps,
  only members with gaps may be left. With archives the messages are on disk. A memory-only group loses them, as it does when a majority crashes.
- A laggard whose gap nobody can serve is evicted. Before, it caught up from any node. It votes until then, and gets no view. That lasted 10 s, and failed one memory-only seed in 300,
  so it is now evicted a second after every source has denied having the gap.
- `BudgetExemption` stays. The slots after the stable one must still be pulled, and the idle budget is 250 kB/s. Without it, two of six seeds of `SoleHolderRepairTest` miss their 5 s.

## All slow-host changes together

`docs/performance.md` has the alternating runs of `starved_open`. The gains of the single changes were not separated on real processes: skipping needs the gaps and the fixed log, and none ran alone at full size.
Release 0.3.0 also broke `rejoin_as_new_member` in all three of its runs. CPU time per million deliveries was 1.99 to 2.17 s against 1.79 to 1.82, but the release delivered less.

Two things are not understood. Before any fault, at 150,000 messages/s, the worst member's p99 of a typical second doubled, from 31 to 36 ms to 63 to 71, while the median rose by 1 ms. The periodic snapshots of the node side, the
background verification of the archives and the larger working set of the log are suspects; none was tested. And one earlier run with 5% steal time had a p99 of 1.6 s during the burst, so the margin on 32 cores is thin.

Before this, single runs of a development build of 0.2.0 had a goodput of 46% in `overload`, and resumed after 7.1 s in `faults_at_peak`, with stalls of up to 279 ms.
