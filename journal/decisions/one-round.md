# One round of the log for a durable message

## Problem

A trace of 20 members on four hosts put 14 of 26 ms on the archive, of which write and sync were 1.8. Each sync report was a command, so a message needed
[two slots](durable-delivery.md). That also doubled the slots of a quiet group.

## Reports leave the log

| Option | Verdict |
| --- | --- |
| Count a report when its slot is proposed | Saves the vote, and keeps the wait for a slot and the extra slots |
| Reports to the leader, which announces the durable point | Chosen above five nodes. Relays pass the announcement on |
| Reports to all nodes, each of which derives the point | Chosen up to five nodes. It saves a hop. With 7 archives and 40 nodes it would be 273 messages per sync, against 46 |
| No ordered report at all | Rejected. The snapshot turn needs agreement, every node's status needs the states, and a lost announcement needs a repair |

The leader therefore orders its table of reports with each checkpoint, and at once when a state changes. That costs no slot under load, and it is the only repair:
a node that misses a report or an announcement is 100 ms late at worst. A takeover and a skip need no rule, because a node may forget its point.

## The view change

Nodes now know different points, and the leader may know the lowest. It used to commit a new set of archives once a majority of them had *its* durable point.
`model/durable.pml` came before the code, and each of these breaks it:

| Planted bug | Rule |
| --- | --- |
| `BUG_COMMIT_AT_OWN_POINT` | The new set must have every slot up to `PrepareView`. A node that has not executed that slot may derive any earlier one from the old set alone |
| `BUG_MINIMUM_IS_OWN_POINT`, the prototype's | The record's `minIndex` is that slot's too, although it may not be durable until the commit |
| `BUG_POINT_BEYOND_EXECUTED_SLOT` | A node derives no point beyond its last executed slot, whatever the reports say |
| `BUG_MINIMUM_DECREASES` | `minIndex` never falls. I had not thought of this until I wrote the model's assignment: a leader that has just been taken over knows less than its predecessor |

The price is that a change of the archives now waits until the new ones have synced the backlog. Its view could not be delivered earlier anyway.

Reaching a real loss in the simulator takes a script: the archives hear the group but the group does not hear them, and their successors have room for a snapshot but not for the message.
With `VIEW_KEEPS_ONLY_LEADERS_POINT` planted, its second seed reuses a delivered index.

## Votes to all, and delegates as archives

Up to five nodes, every node also counts the votes, so the archives start one hop earlier. `model/log.pml` already lets any node learn of any chosen slot.
My first draft sent the vote from the relay module's queued handler. By then a slot that ends the epoch has been executed and the tally is gone, so with three nodes the leader would have heard no vote. The log sends it at once.

A sync takes five hand-offs between threads on a follower, and two on a delegate. The plan was a thread of the archive that reads the node's log. Choosing delegates gives the same two
hand-offs without a second reader. An archive does not move after a takeover, because that costs a snapshot and a copy of the history, so its slower path remains.

## Measurements

An idle 32-core machine, 40 members on four hosts, 300,000 FIX messages/s of 395 B that compress 3.0 times, TLS, and three archives on one disk. Three alternating runs, in ms.
The stages are those of the median host. Other changes lie between the two tables, so compare only within one.

| Change | p50 | p99 | Sync stage, p50 | CPU-s per million deliveries |
| --- | --- | --- | --- | --- |
| Before (c9b1f4f5) | 37.5 (6% steal), 27.7, 26.9 | 64.8, 57.9, 53.0 | 17.0, 12.3, 12.0 | 1.33, 1.27, 1.28 |
| Reports leave the log (c76caf25) | 18.5, 18.2, 18.0 | 38.5, 39.9, 38.5 | 4.2, 4.1, 3.9 | 1.29, 1.29, 1.28 |

| a85c0d82, with temporary switches | p50 | p99 | Vote, p50 | Sync stage, p50 | Sync stage, p99 | Write and sync, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| The leader counts; archives by rank; appends | 10.9 (8% steal), 5.8, 5.1 | 38.5, 10.2, 9.6 | 0.74, 0.47, 0.45 | 4.51, 1.86, 1.67 | 14.9, 4.0, 4.5 | 2.14, 1.07, 0.90 |
| All count; delegates archive | 5.8, 5.0, 4.6 | 15.4, 9.9, 9.6 | 0.33, 0.34, 0.29 | 1.92, 1.64, 1.55 | 5.7, 4.7, 4.6 | 1.16, 1.00, 0.92 |
| And [preallocation](preallocated-segments.md) | 5.0, 4.6, 4.6 | 12.2, 9.3, 8.8 | 0.34, 0.30, 0.32 | 1.52, 1.33, 1.34 | 4.6, 3.2, 3.2 | 0.89, 0.80, 0.81 |

The second row has two changes. The votes explain 0.15 ms in the vote stage, and the delegates 0.1 to 0.2 ms in the sync stage, which is less than I had expected. The threshold of five nodes is reasoned, not measured.

## What still stands in the way

The sync stage is the largest, at 1.3 of 4.1 ms. The write takes 0.8 of that, and the rest is the previous sync, a wake-up and a hop.

| Not built | Evidence |
| --- | --- |
| Syncing during the vote | It can save only the vote stage, 0.3 ms here, and changes the restart |
| Acknowledgements beside the sync | Since they need no wake-up, the whole vote stage is about one hop |
| The disk thread starts the next batch by itself | A wake-up took 0.16 ms, and a tenth of the batches followed the last within 0.27 ms (one noisy run at 150,000/s). Slots have become shorter since |
| A cheaper batch | In that run, encoding, checksums and the calls around the sync took 0.3 of 1.15 ms |

## Snapshots and verification (O43)

An archive returned the snapshot turn once its application had caught up, so all could write at once. It now keeps the turn until the snapshot is written. First snapshots are exempt, because a restart needs them,
and so is an archive that is full. I did not measure this with a large state.

I suspected background work of a p99 of 63 to 71 ms at 150,000/s. One run on a busy machine timed every disk task for 25 s, with snapshots of a few bytes:

| Task | Median, ms | Share of all syncs that it overlaps | Share of the slowest 1% |
| --- | --- | --- | --- |
| Verification | 3.4 | 1.8% | 11.5% |
| Audit of the view record | 0.3 | 2.5% | 7.8% |
| Audit of the archive | 1.9 | 0.9% | 2.0% |
| Snapshot | 7.6 | 0.5% | 0.4% |
| New segment | 2.7 | 0.1% | 0 |

The syncs' p99 was 3.2 ms, so none of these explains tens of milliseconds. That run's p99 was 24 ms. I did not find the cause of the earlier figure, and left the verification as it is.

## Tests that depended on the old timing

`CatchUpTest` got its gap partly from the slots of the reports, and now has smaller logs. The script for `SUCCESSOR_FORGETS_PROMISE` stopped finding that bug, because the faulty node now decided
for itself and told the next leader. It now loses the former leader's votes.
