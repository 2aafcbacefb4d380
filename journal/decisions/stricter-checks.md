# Checks that could not fail

Independent tests lost delivered messages on version 0.1.0, although its archive seeds passed. The checker exempted that
loss, and the schedule avoided the damage that the restart could not survive: it flipped bits only in the first half of a
segment or snapshot, never restored an old copy, and forced a restart whenever a damaged disk blocked one.

## The checker

| Promise | Options | Choice |
| --- | --- | --- |
| An index names one message | Compare within a generation, as before; or across all | Across all. Only a forced restart starts a new origin. The black-box checker, which never forces one, lost its notion of a generation and 60 lines |
| Equal callbacks | Name each event and compare successors, as for views; or number them | The recorder counts callbacks and carries the count in its snapshot, as an application would. Names cannot tell whether a joiner's first callback is already in its snapshot |
| Real-time order | Record every delivery on every member; or each sender's own indexes | Own indexes. A message whose sender crashes before delivering it is not checked |
| A run without a majority | Demand that the minority delivers all accepted messages | Rejected: nothing promises that. A member must have its own, those of senders that it removed, and a result for each request that it saw delivered. Members are now closed instead of crashed, so their futures must complete |

## Disk faults

Seeds 1 to 500 with the new schedule and checker, on the archive and restart code of version 0.1.0. The comparison of
callbacks was off, because every joiner after a restart would have failed it.

| First violation | Seeds |
| --- | --- |
| A member fails on a damaged directory | 102 |
| Delivered messages are lost, or an index is used twice | 95 |
| No restart within 100 s | 33 |
| A reported swap is lost | 1 |
| Kinds that were later traced to the new schedule, below | 34 |

The schedule had two mistakes. It restarted a node in the nanosecond of its crash, so the fault log attributed the crash to the
new incarnation and the checker saw restarts by "0 of 23 members". And it counted a joiner as failed whose donors it had made to throw.

The first version of the new restart passed 500 of 500 seeds with the old schedule. With the new one, 14 of 1,400 failed, and none lost a
message: a reverted forced generation blocked all later restarts (10) or undid its `onRestart` (1), a file was deleted between the inventory
and the replay (2), and a small disk had no room for the copy (1). A regression seed added a flipped bit in a version field.

## Progress during faults

A bound on each send's latency would need an exemption for every overlap of faults. Instead, a run keeps its last faults for good, and
demands progress of the other members if they are a majority. That applied to 569 of 2,000 seeds, and one failed: 16 of 35 members
could send but not receive. They throttled the senders as laggards, and only a tenth could be evicted in 30 s. Members that consume nothing for 10 s no longer
count against that budget. The first fix looked only at the application, and missed the seed's own case: a member that receives nothing has consumed all that it has.

## Regression seeds

Each bug now names totals that show its situation. With the protocol changed, 29 of the 65 seeds did not reach theirs in
four timings. Searching all seeds is too slow for rare situations, so the test keeps a seed's settings and varies only its timing.

- No timing of 76 reached the automatic rollback of seed 66826, so it was removed.
- "The last member has left" was reached once in 245 timings. Its seeds assert only a departure during a join.

## Planted bugs

Random seeds of three members find delivery before durability at seed 9, and delivery after one archive's sync at seed 67. The other three
wrong rules need several exact steps, so they have scripts; no random search was tried for them. The first script for an archive change hung the
voters' disks once the new archives had files, which was too late: the record had been synced by then.

## Cost

| Seeds, on 8 threads of a busy machine, with JIT compilation | CPU seconds per seed |
| --- | --- |
| 400 with `--archive`, version 0.1.0 | 0.59 |
| 400 with `--archive`, new schedule and code, under a profiler | 0.79 |
| 300 with 41 to 100 members, 2 to 10 per host | 1.85 |

The profile is flat: no method has over 4.2%, the members' own code has 74% and the checker 3%. The simulator was not optimized.

## Seeds that still fail

At e67446e, 2 of 30,000 archive seeds and 1 of 5,000 seeds at 41 to 100 members fail, all on `no_deadlock`.

| Seed | What happens |
| --- | --- |
| `--archive` 14161 | The restart waits for a member whose directory was emptied. The mechanism is not confirmed |
| `--archive` 20598 | The schedule deletes the only archive of a view of one member |
| `--members 41..100 --members-per-host 2..10` 3501 | A joiner is never admitted. Not diagnosed |
