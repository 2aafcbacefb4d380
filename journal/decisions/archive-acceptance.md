# When a message is accepted

## Problem

An accepted message must survive the power loss of all members, but neither delivery nor voting may
wait for a disk.

## Decisions

**Syncs are ordered commands.** Each archive member orders `ReportSync` after each group commit, and
every member derives the durable index from the log. The log also orders a report against a change of
the archive members, so there is no race to handle. Telling each sender directly would save the
second ordering round, but costs up to 3 x 400 frames per sync. That option was not built.

**The archive retains whole blocks.** The first version copied each run, because a block store that
waited for a hung disk would look like a lagging member. That cost 2 KB of allocation per message.
A reference count on the block's buffer gives the same independence, and the backlog keeps its own
limit. Archiving on the delivery thread was rejected, because a slow application would delay
everyone's acceptance.

**A swap counts as well as a message.** The first version reported only message indexes. A
model-labelled review showed that a swap reported as completed was undone by a power loss in 5 of 5
runs with 300 ms disks. A report now also names the last installation, and the swap's future waits
for it.

**Disk timeouts use running time.** With wall time, a member that resumed after a 6 s SIGSTOP declared
its healthy disk hung.

## Measurements

Frames in one virtual second, and the time from a crash that refuses connections to the next view, in
the simulator: 3 seeds each, single messages of up to 500 bytes, disks of 0.1 to 20 ms.

| Members | Messages/s | Frames, memory-only | Frames, archive | Removal, memory-only | Removal, archive |
| --- | --- | --- | --- | --- | --- |
| 8 | 100 | 3,855 to 4,112 | 9,625 to 9,912 | 2 to 3 ms | 22 ms |
| 8 | 5,000 | 91,415 to 92,355 | 94,215 to 96,484 | 2 to 3 ms | 22 to 23 ms |
| 50 | 100 | 25,934 to 27,841 | 53,188 to 57,665 | 4 to 24 ms | 24 ms |

At a low rate the reports need slots of their own, which doubles the frames. Under load they share
slots, and add about 3%. Recording a view adds one 20 ms tick of the leader.

Real processes: `baton scenario run --archive-members 0` and `3` in turn, 8 members, 20,000 messages/s
for 8 s with warm-up included, FIX payloads of 396 bytes that compress 2.43 times. All members shared
one ext4 disk (`fdatasync` of 32 KiB: median 0.7 ms, p99 3.7 ms).

| Seed | p99 delivered / accepted, memory-only | p99 delivered / accepted, archive | CPU s per million deliveries |
| --- | --- | --- | --- |
| 1 | 1,627 / 1,493 ms | 199 / 327 ms | 48.7 and 49.0 |
| 2 | 550 / 558 ms | 264 / 430 ms | 45.2 and 54.4 |
| 3 | 537 / 617 ms | 242 / 430 ms | 45.0 and 52.2 |

Other work kept the 32 cores at a load of about 40, so these latencies do not rank the two modes: that
memory-only looks slower is unexplained, and probably noise. They show only that acceptance trailed
delivery by 128 to 188 ms at p99 with the archive, and by at most 80 ms without. The archive took 1% to
20% more CPU. The comparison needs repeating on an idle machine, and at 400 members.

The archive is the default, because a memory-only group loses everything with its majority.

## At 300,000 messages/s

`baton benchmark --rate 300000 --payload fix` on an idle 32-core machine, with TLS and three archive
members on one ext4 disk. Messages have 395 B and compress 2.9 times. Each change was timed against the
commit before it, three times in turn. Latencies are p99 in ms.

| Change | Members | Delivered, before | Accepted, before | Delivered, after | Accepted, after |
| --- | --- | --- | --- | --- | --- |
| Write compressed blocks from their buffers | 8 | 10,939 (overloaded), 10.9, 11.2 | 11,274, 71.8, 60.6 | 7.5, 7.9, 7.8 | 40.9, 41.7, 32.9 |
| Put the compressed form in shared memory too | 24 on 3 hosts | 18.5, 11.8, 10.9 | 69.7, 62.7, 49.6 | 10.9, 9.8, 10.7 | 39.1, 41.2, 41.2 |
| Free deleted segments gradually | 24 on 3 hosts | 15.7, 11.8, 10.2 | 46.7, 45.6, 48.2 | 12.1, 11.9, 10.1 | 22.2, 20.3, 16.7 |

The second comparison also includes five small changes to swaps and JVM options.

**Whole blocks.** An archive member's young collections fell from about 180 to between 23 and 33. The
group's CPU time rose, from 5.0 to 5.6 s per million deliveries, probably because batches shrink with
the latency, whose median halved. A block is written again if one of its runs is held back until a later
slot, which added 11% in one run. Archiving took about a quarter of a core, mostly in `fdatasync` and
`writev`.

**Shared memory.** An archive member that read uncompressed blocks from its host compressed them again,
which took 0.29 cores at 100,000 messages/s. The compressed form adds a third to a shared entry.

**Deletion.** The remaining tail was not the sync itself. A script with three writers of 42 MB/s and
segments of 64 MiB measured the time from a byte's arrival to its sync. The file system had no journal,
and was mounted with `discard`.

| Old segments are | p99 in ms, two runs |
| --- | --- |
| Kept | 3.6, 3.8 |
| Unlinked | 35.1, 32.5 |
| Truncated by 1 MiB every 10 ms (chosen, with 20 ms) | 5.8, 6.7 |
| Overwritten | 2.8, 2.4 |

Overwriting is faster still, but gives up [append-only files](archive-format.md). `fallocate` gained
nothing.

Acceptance now takes 1.7 to 1.8 times as long as delivery; the target is 1.5. The difference is up to
two syncs and a second ordering round. Counting a report when its slot is proposed would save part of
that round. We did not build it, because the log would no longer order reports against view changes.
