# A majority stops for good, because members pin the space of the next slot

**Found by** a model that tested 0.4.0, on 40 machines and then on one. A model's review of the design predicted the same cycle from many names.

**How it showed.** A minority with the leader crashed or was cut off while the logs were nearly full. The majority then had no view, no delivery and no log line.
The node that did not vote had every block, and no free byte: 29 of its 56 MiB were pinned before the log's start.

**Cause.** A member pinned its undurable slots as one range, until they were durable. The log appended the same blocks again for a successor, so they took space twice.
The durable point needed a new round, the round needed this node's vote, and the vote needed that space. The node also kept every executed slot that it did not know to be durable.

**Fix.** Three remedies, none of which waits for a vote. [The decision](../../decisions/space-for-a-vote.md) has the alternatives.

| Remedy | Planted bug in `model/space.pml` | Test in `FullLogTest` that fails without it |
| --- | --- | --- |
| A running member copies the undurable slots that the log has overrun | `BUG_PIN_UNTIL_DURABLE` | `nodeWhoseLogIsFullOfUndurableSlotsVotesForNewArchives`, `openingsOfNamesBesideHungDisksFillNoLog` |
| After a refusal of 240 ms, the node releases all executed slots | `BUG_RELEASE_ONLY_DURABLE_SLOTS` | The first of those |
| After 500 ms, it extends its log | `BUG_FIXED_SIZE` | `logWithoutSpaceForALargeBlockStallsNoSender`, and seed 117 in `SeedTest`. Both were expected failures of H81 |

A refusal of a second is logged with the log's sizes. Two rules were deleted: the leader's estimate of the records between undurable blocks, and the lowest limit that a stalled node reported.

**Results,** all without the fix of H90, which fills the logs. The simulated runs have 36 members on 12 hosts, and logs of 18 MB that cannot be extended.

| Run | 0.4.0 | With the fix |
| --- | --- | --- |
| The finder's simulation: seconds without delivery, of 8 | The finder saw over 5 | 0 |
| Five hosts are cut off 0.5, 1 and 2 s after an even partition has healed: time to the view | 3.8 s, none in 8 s, none in 8 s | 2.9, 3.6 and 3.3 s |
| The same cut in a sixfold overload, with syncs of 400 ms, and twice with both | 2.3 to 2.7 s | 2.5 to 2.7 s |

So an overload or slow disks alone did not stall 0.4.0 in these runs. Names did: 600 of them filled a log of 2 MiB. With 4,096 names and 64 MiB, the senders' credit ended the openings before the log was short, with or without the copies.

`simulate --gaps` passed 149 of the seeds 1 to 150, with 16 extensions. Seed 14 has no shared memory, and misses a removal's deadline by 50 ms. With `--archive` and no extensions, all 150 passed.
With the fixes of H82 and H90 too, 200 further archive seeds with 2 to 4 members on a host passed.

On real processes, the finder's script had stalled 0.4.0 in 2 of 5 attempts. With this fix alone, the majority installed its view in all 27 attempts. The machine was saturated, so only two runs of five attempts gave a verdict, with views after 2.0 to 3.3 s.
The other eight ended early, because the group did not carry the script's load before a fault. `OutageTest` has the simulated setting, whose logs the fix of H90 may no longer fill.

**Cost.** Each turn of a protocol thread checks for overrun slots, and each slot takes one more queue entry. A member can hold the compressed undurable blocks in direct memory, at most a third of the log, as a successor already does.
An extension stays until the node's last member stops.

**Wrong guesses.**

- The first version ended a refusal with any slot that the node held. A recovery drops the refused slot, opens with an empty one, and proposes it again, so the refusal never reached a second. Only a slot with blocks ends it now.
- The first test of names had one sender, whose credit ran out after about 20 openings. It passed without the fix.

**Still open.** If stopped members pin most of a log and the directory is full too, the node cannot vote. That is what remains of H81.
