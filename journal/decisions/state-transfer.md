# Transfer of snapshots and jars

## Problem

A joiner needs the application's state at an exact index: from nothing, for 400 members at
start-up, to 1 GB. All members need a new jar within a fraction of a second. Sources crash, frames
are lost, and neither transfer may stall delivery.

## Decisions

**One mechanism.** Both are byte strings in 256 KiB chunks with a CRC32C each. The receiver requests
a window of 8 chunks and repeats what gets no answer. A source that pushes would need a timer and
a window per receiver; this one holds only the requests that it cannot answer yet.

**The donor selects the slot.** A snapshot at an ordered marker would cost a command per joiner, and
either a snapshot on every member or a new marker after each donor failure. Instead, a learner
queues every slot after the one at which it entered, accepts a snapshot at any later boundary, and
skips the slots in it. One snapshot then serves every joiner that entered before it. The cost is
that the joiner must hold those slots, or [fetch them again](catch-up.md).

**Spool on both sides.** Piping the download into `restore` would save the joiner's file, but a donor's
crash would leave half a state in the application. Piping `writeTo` into the network would tie the
donor's copy of its state to the slowest joiner. The first MiB stays in memory, so an empty snapshot
needs no file and one round trip.

**Serve while writing.** If the donor answered only when its spool was complete, the joiner could not
tell a large snapshot from a blocked one. With chunks served as they appear, 2 s without a chunk is
a stall. That timeout doubles with each donor, for applications that are slow to start writing.

**A snapshot error does not terminate the donor.** Every other callback error does. But a joiner tries
one donor after another, so one defect in `takeSnapshot` would end the whole group. The joiner fails
instead, after 8 errors, and reports the last.

**Jars use a tree with a fan-out of 8**, rooted at the initiator, with chunks relayed as they arrive. A
star would send a 300 KB jar 399 times over one link: 120 MB, or about 2 s at 57 MB/s. A member
whose parent is silent for 500 ms continues at the same chunk from a random voter or the initiator.

A hazard found on paper: a duplicated first request can reach a donor after its snapshot has failed
or expired, and start a second one. Each chunk therefore names its snapshot, and the receiver keeps
to the first name that it sees.

## A slow `takeSnapshot`

With a callback of 12 s, the joiner gave up after 2 s and blocked a second donor, and then a third. Two laggards
throttle every sender. A longer timeout would only move the limit, and slow the recovery from a dead donor. The donor's protocol
thread now answers each repeated request with `Preparing` while the callback runs.

That alone would get the one donor evicted at 10 s of lag. Options for excusing it:

| Option | Result |
| --- | --- |
| A flag while the callback runs | On paper: evicted when it returns, with all its lag |
| Excused until it has caught up | On paper: an overloaded member never catches up, so one snapshot would end its flow control |
| **A delay that grows during the callback, and then shrinks by a quarter of the elapsed time** | Subtracted from the lag, and added to the senders' credit |

In the simulator, with applications that are half busy and callbacks of 5 to 25 s, one member takes a snapshot and no other sees a latency
of 100 ms. Both additions are needed. Without the credit, an overloaded group of 1,000 messages/s delivered 350 in the 2 s after the
donor resumed. Without a check of retained bytes, an excused donor stayed past the retention limit.

An overloaded group has no spare capacity, so it slows by a quarter while the donor catches up. That exposed an overshoot: a
sender with any credit sent a full run. Runs now end at the credit. Over 12 seeds without a slow snapshot, throttled checkpoints
fell from 13 to 20 of 20 to 0 to 11. With one, the group is still uneven: the worst 2 s delivered 233 messages instead of 0, and 7 seeds
still have 2 s below half the rate. The cause of that remainder is open.

## Slow links

A chunk takes 210 ms at 10 Mbit/s, and was requested again after 200 ms. The duplicates delayed the next chunks, which were then
requested again too: 17 MiB had not arrived after 600 s of virtual time.

| Option | Result |
| --- | --- |
| A timeout from the measured interval between chunks | On paper: the first chunk has no measurement, and a link that slows down is flooded again |
| **A probe, whose reply queues behind the chunks** | A reply without the chunk proves a loss. At 2, 8 and 10 Mbit/s no byte is sent twice. A loss costs one more round trip |

A jar's source was also given up after 500 ms, so no jar passed a link on which a chunk takes longer. Doubling that timeout fixed it,
but left four attempts in 5 s instead of ten, and joiners failed in 2 of about 15,000 seeds. A source now answers a probe on the control
connection too, and only one that does gets more time. Silent sources no longer count against a joiner.

A donor kept each snapshot for 10 s after its last request, so a joiner in a crash loop made it hold one per attempt. It now
deletes a snapshot in the epoch that removes its last joiner.

## Measurements

Donor and joiner in one JVM with a 96 MiB heap, loopback without TLS, on a 32-core machine with a
load average of 18. The donor sent a 200-byte message about every 2 ms. The restored bytes had the
donor's checksum in every run.

| Snapshot | From `join` to `restore`, ms | To `whenJoined`, ms | Slowest send, ms |
| --- | --- | --- | --- |
| empty, first run in the JVM | 273 | 328 | 52 |
| empty | 53, 56, 56 | 174, 189, 178 | 16, 17, 10 |
| 1 GiB | 2,213, 1,690, 1,649 | 2,664, 2,160, 2,150 | 13, 7, 7 |

No chunk was sent twice. The times of the empty snapshot are mostly admission and promotion: in
virtual time its transfer takes one round trip. Also in virtual time, with 1 ms per hop and no
bandwidth limit, a jar of two chunks is loaded on 400 members in under 10 ms, and no member uploads
more than 8 copies. The alternatives above were rejected by reasoning, and not built.
