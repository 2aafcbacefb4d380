# Full logs stalled the group, and failed delegates

The fix of [H89](H89-full-log-blocks-the-vote.md) has since ended H81, unless the shared memory directory is full too. Seed 117 passes.

**Found by** `simulate --gaps`: seeds 68, 117 and 130. A line per node and half second, with the log's start, end, free and pinned bytes and its blocks by kind, showed four causes.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 68 | Runs that waited for a predecessor counted against the leader's limit only beyond a constant 2 MiB. They took 660 KB of each 1.4 MB log, and the next slot of 500 KB fitted nowhere, round after round | They all count, and each limited slot without blocks drops them | The seed. Five scripts filled the logs with such runs, but the repeated predecessors always got through |
| 68 | The other records of that stall then filled the log. It is freed from its start, and the blocks there were copied only once it was short, when the copies no longer fitted. Members pin undurable blocks, so their copies free nothing | All blocks are copied in one pass once half of the log follows the oldest | `logWithAThirdOfUndurableBlocksOutlastsHungDisks`, at the proportions of a real log |
| 130 | Two stopped members pinned half of a log, which could then not hold the next decided slot. The other nodes still had that slot, so none offered a snapshot. The majority needed that node | A node that has all blocks of a decided slot, and no space at two successive queries, demands a snapshot | `nodeWhoseLogCannotHoldADecidedSlotSkipsItAndCompletesAMajority` |
| 117 | No stall. The window was capped at a sixth of the log, which made an overload of that run's load. One sender had queued 2.2 MB in a partition, and its fair share took 30 s for that | The cap is a third | The seed |

Both scripts fail without their fixes.

**Failed attempts** at the second cause, each found by its script:

- Copying only the oldest blocks. The garbage lies after all of them, and each partial step made the unordered blocks old again, whose copies were five times the garbage that had caused them.
- Copying until the log is full. The records of the slots before the next block then had no space for their copies.
- Copying one block per tick when space is scarce. The garbage grew faster.
- The first trigger also fired in normal operation from about 850,000 messages/s, where the unstable slots alone exceed half of the log. It now needs an oldest block that stays.

**The later seeds.** Seeds 36, 56, 132, 255, 282 and 292 of the first 300 still failed, none with a wrong delivery. Two of them were examined on that code, and others after each fix, because any change of a record's size shifts them.
In each, the group waited for one node that could not hold the next slot.

| Cause | Fix | Test |
| --- | --- | --- |
| The node's own unordered block of 322 KB was the log's oldest record, followed by 760 KB of dead ones. Its copy needed more than the 176 KB that were kept free | The allocator keeps consecutive chunks for a copy of the largest block, and for that of a new block of the node's own lane | `largeUnorderedBlockDoesNotRetainTheRecordsThatFollowIt` |
| A slot's last block could exceed the leader's limit | Only a slot of one block can | None of its own |
| Waiting runs and the pins of stopped members left less space than the node had reported, and each recovery proposed the same slot again | While the group waits for a slot that a node cannot hold, that node reports its lowest limit. The leader then drops the waiting runs | Seeds 36 and 132 |
| The leader computed its limit only at a checkpoint or a new state. A recovery by the same leader is neither, so it kept the 16 MiB that it assumes after a takeover, and proposed 7.6 MB in every round | Each slot without messages updates the limit | Seeds 43, 68 and 282, once other changes had shifted them |
| With hung disks and a dead host, no slot became stable, and the leader orders about 35 a second | A node gives up executed slots once their records would take a quarter of its log, and offers no snapshot until they are durable | The two scripts with hung disks that were expected failures |

Keeping only the bytes free for the copy failed the script: they were in two pieces. A limit of 0 instead of the lowest one made the leader's flow control divide by zero.

**What remains.** A block in these seeds takes a quarter of the log, and at most a twenty-seventh of a real one. **The rate of failures has not been shown to fall:** on 8b33e779, before the last two fixes, a model-run audit found 7 failures in the first 300 seeds, against 6 at the start. On c3ddf77f five of the six seeds pass. Seed 255 stalls during its faults, as did seed 65 shortly before, without a stopped member; neither was examined. Of 56 seeds with 5 to 10 members and up to 7 on a host, one still stalled until its
stopped members resumed: they pinned 40% of the log, and the rest could not hold the node's own 306 KB, their copy and the next slot. That seed passes since the limit's update, but nothing frees such a log, so H81 stays open. The log is still freed only from its start.
Freeing single chunks would end all copies, but readers find records through an unbroken chain of segments.

**Fragmentation.** Seed 36 failed again after unrelated changes. A map of the chunks showed that space was not the problem: 1,130,496 of 1,441,792 bytes were free, but four pins
left no 18 consecutive chunks for the next block. The other node that the majority needed had 31 in a row, of which 18 were kept for a copy, and needed 24.

| Option | Result |
| --- | --- |
| Prefer the highest chunks for small records, so that pins cluster | Not built. It makes the stall rarer, and a pin can still fall anywhere |
| Map scattered chunks to consecutive addresses in each reader | Not built. It needs a system call per block and member, and has no equivalent in the simulator |
| Split the record over any free chunks, and let each reader copy it | Chosen. It happens only where the record was refused before. The space for a copy is now a count of chunks, which deleted the search for a consecutive reserve |

Each part starts with the address of the next. Finding the parts by their tags would need no header, but a deposed writer can give another chunk the same tag.
The headers count in the record's size, or the last chunk could lie outside the pin of a reader. `NodeMemoryTest.recordIsSplitOverFreeChunksThatAreNotConsecutive` covers both.

With that, seed 20 ended three delegates. The copy of a block had taken the last free chunk, so the records of the slots before it could not be copied, and 1.2 MB of dead records stayed.
Those copies now use the reserve if they take at most a quarter of it. The seed then passed; it has no script.

| `--gaps` seeds | Stalls or failed delegates | Pinned part of the log that the majority waits for |
| --- | --- | --- |
| 1 to 57, before | 36, 51, 57 | Seed 36: 16% |
| 1 to 100, after | 19, 57 | 74% and 84% |

The two samples are too small to give a rate. Seed 5 misses a removal's deadline by 0.7 s in both, under pauses and a partition, with logs that are almost empty.

In the remaining seeds the free space is really gone. The seed 5869 of the [review](../../decisions/review-of-level-2.md) is a third one: two of six members have crashed, and a node that the majority needs has half of its log pinned
and the rest full of blocks that wait for an archive. No recovery may drop the next slot, because the crashed members may have voted for it. Only more memory would help, and the log has a fixed size.

Seed 117 reached the same state after later changes of the failover's timing, and is an expected failure. Stopped members pin 40% and 50% of two logs that the majority needs. One node also copied its own block of 280 KB
about ten times a second, probably because it wrote part of the next slot, was refused the rest, and had to free that garbage. Two changes were tried, and not kept:

| Change | Result |
| --- | --- |
| The check of a slot's size also leaves the space for a copy | The copying ends, and the node still refuses the slot |
| A slot that stays refused may use the space for a copy | 27 more slots are decided. The other node then has 441 KB of blocks in 721 KB, and cannot hold the next one of 314 KB |

Both passed `FullLogTest` and the other four seeds of `SeedTest`, but had no wider run.

Archive seed 5100163 of commit 8de5514c was not examined.

After the first four fixes, `--gaps` seeds 60 to 140 all passed. The other seeds keep their smallest log of 2 MiB: from 256 KiB, archive seed 104 still ended two members, one at a single record of 30 KB, which is a tenth of such a log.
