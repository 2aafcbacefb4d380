# When a message is accepted

## Problem

An accepted message must survive the power loss of all members, but neither delivery nor voting may
wait for a disk.

## Decisions

**Syncs are ordered commands.** Each archive member orders `ReportSync` after each group commit, and
every member derives the durable index from the log. The log also orders a report against a change of
the archive members, so there is no race to handle. Telling each sender directly would save the
second ordering round, but costs up to 3 x 400 frames per sync. That option was not built.

**The archive copies its runs.** Holding blocks until they are written would avoid one copy on the
protocol thread of three members. But a hung disk would then look like a lagging member and get it
evicted, and a closing member could not release its blocks. With a copy, the backlog has its own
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
