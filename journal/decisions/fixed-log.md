# A node's log has a fixed size

**Problem.** One host of ten at 12% CPU took a group from 400,000 to 200,000 messages/s. Every other node retained all blocks for it, and grew its log from 30 MB to 1 GB with one
`fallocate` for each MiB, on the protocol thread. The same growth was behind a chain of six bugs (H4, H40, H41, H73, H76, H78), each found by testing the fix of the one before:
another file could take the directory's space at any time, so a node had to report its free memory, unload blocks into its members' processes, and be waited for or not.

**Decision.** The log is allocated once. Whatever could make it grow either has a bound that the leader enforces, or is given up and read from the history.

## What a page costs

One process, 256 MiB of tmpfs, four runs, on a virtual machine with Linux 7.3.

| Step | ms for each MiB |
| --- | --- |
| `fallocate` | 0.49 to 0.56 |
| The first write after it, which also clears the page | 0.62 |
| Another mapping's first write to a page that exists | 0.57 to 0.63 |
| `MADV_POPULATE_READ` of pages that `fallocate` has left uncleared | 0.57 |
| The same of pages that exist | 0.05 to 0.10 |
| A write after either, or a second write | 0.18 to 0.22 |

So a write to a fresh MiB cost 1.15 ms, and costs 0.2 now. We had guessed that `fallocate` alone would do. It leaves more than half of the cost, and every successor would pay that again
for its own mapping. A read populates a writable mapping of tmpfs for writes too, so each delegate does that on a background thread, a chunk at a time.

## When, and how large

| Option | Why not |
| --- | --- |
| Allocate when the node is created | A lone member writes no log. 400 hosts with one member each would hold 100 GB for nothing, and each founder would start 140 ms later |
| Fix the size at the creation, allocate later | 40 nodes that start together on one machine all see the same free space |
| Size it by free memory | On a host with an archive, the page cache leaves almost none |
| A log for Docker's 64 MB | It would be 32 MiB, and hold up the whole group at 8 MiB of undurable blocks, about 35 ms of the main job. Members there stay nodes by themselves, as before |
| A setting | No case was found that the directory's size does not decide |

The second member allocates it on its background thread, before it attaches: 256 MiB, a quarter of the free space or an eighth of the memory limit, whichever is least, and at least 64 MiB.
The JDK reads the limit of either version of control groups. The limits of several nodes in one control group are not added up.

## Why a full log cannot deadlock

This argument was incomplete. [Space for a vote](space-for-a-vote.md) has the correction.

H78 was a cycle: a node learns that slots are durable from later slots, for which the undurable ones left no space. Reports of free space could not prevent it, because they are stale.
The leader now keeps the blocks after its durable slot within a third of the smallest log. That is a property of the sequence of slots, so it also holds for a node that executes them minutes later.

| Option | Why not |
| --- | --- |
| The log that a majority has, not the smallest | After one crash the small node is needed, and cannot hold the decided slots. A third of the smallest real log is 18 MiB, over 80 ms of the main job |
| A constant, without any report | The simulator could then have no log that a short run fills |
| Count from the stable slot | It lags by 300 ms, which is 66 MB. A log of 64 MiB would hold the group at a third of the main job. A first version did that for some minutes, and three tests of slow hosts lost two thirds of their rate |

A node whose stopped processes pin most of its log still reports a sixteenth, and then falls behind alone.

## Overrunning a member

A member pinned everything from its oldest unconsumed slot to the end of the log, and the delegate kept whatever a member had not read. A stopped delegate pinned the whole log.
Now a member states what it still needs, and the delegate honours that until the log is short. A pin is set just before a read, and checked against the log's start afterwards (`model/takeover.pml`).

| Option | Why not |
| --- | --- |
| Records to resume from at fixed distances | The member would resume up to a whole log behind, and the delegate would keep the log for it. It asks for one instead, like a joiner |
| Free single chunks, not a prefix | It needs no second copy of an old block, but blocks of up to three chunks fragment, and a successor needs an index. Appending an old block again is 25 lines, and also bounds the range of every pin |
| Check after each read of an undurable slot, and pin none | An archive, the history and a tap read those slots on two threads, and pass the bytes on. They stay pinned: a few MB at the main job, and the leader's limit at worst |

## Measured

40 members on 4 emulated hosts of one 32-core machine, 3 archives, 300,000 FIX messages/s of 395 bytes, compressed 3.0 times. A follower pauses for 1 s at 21 s, and a delegate at 25 s. Three runs of each, alternately.
The new build also has the other changes for slow hosts, so this shows that they cost little together, and not what the log gains by itself.

| | 0.3.0 | With the fixed log |
| --- | --- | --- |
| Mean of each second's p50 from 8 to 20 s, ms | 29.4, 25.0, 23.7 | 30.9, 24.5, 24.5 |
| The same of p99 | 56.6, 51.5, 49.4 | 63.8, 57.2, 51.2 |
| p99 in the second of the follower's pause | 153, 357, 56 | 73, 60, 56 |
| p99 in the second of the delegate's pause | 266, 300, 333 | 432, 287, 273 |
| CPU seconds for a million deliveries | 1.25, 1.18, 1.17 | 1.22, 1.19, 1.20 |
| Shared memory of all four hosts under load, MiB | 390 to 677, changing | 1,189, constant |

No member was evicted or overrun: a pause of 1 s just fits into the log at this rate. The steady p99 was higher in each pair, by 2 to 7 ms. We have not found out which change causes that.

## What went wrong

- The delegate's own member counted every slot as one with blocks, so in a long stall of the archives its pin grew with each checkpoint until the log had no chunk left.
  `LogOverrunTest.groupResumesAfterTheArchivesHaveHungForMinutes` found that after 938 s. A trickle of messages would do the same to every member, so ordering also waits after 1,000 undurable slots.
- A terminated member's needs were ignored, because its node thread had stopped. Its application lost the backlog that it is promised (`FinalDeliveryTest`).
- With logs from 256 KiB, 8 of 700 archive seeds ended a member with "no space for a record". There were three causes. An unchanged saved value held the log's start back by up to 32 times its size, also in a short log;
  it is now appended again (3 of 6 seeds passed with a variant of that alone). The 1,000 slots did not bound the pinned range in bytes, so the leader now charges an estimate of the other records to the same third.
  The rest had states of 23 to 46 KB, an eighth of their log. We estimate the largest real state at 2 MB, a thirtieth of the smallest real log, and the simulated logs now keep that ratio. A log that does run out of its reserve still ends its delegate.
- By reading: `Baton.warmUp` runs two nodes in each process, which would have allocated 512 MiB for every member that starts. Their logs have 24 MiB.
- By reading: a successor restored blocks that its predecessor had discarded, at positions that the followers had released. The published state now has the floor.

## Cost

A host with several members holds 256 MiB from the start, in place of 40 to 104, and its second member starts about 140 ms later. A successor copies the compressed blocks that it restores.
An evicted member cannot deliver the part of its backlog that the log has reused (O22).
