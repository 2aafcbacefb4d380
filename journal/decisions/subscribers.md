# Subscribers read the archives

**Problem.** Risk, drop copy and audit could attach only as members, which vote, hold senders back, and are evicted after 10 s.
[The guide](../../docs/subscribers.md) describes the result.

## Where the stream comes from

| Option | Verdict |
| --- | --- |
| A member without a vote, in the view | Each start and stop is a view change, and flow control and eviction need exceptions |
| A tap on any member's delivery, like `tail` | No history, and the member decodes and copies each message for each reader |
| **The history of the archive members** | Durable by construction. Lagging members read it already, so there is one reader of archives. Blocks stay compressed |

The subscriber pulls. Each request has its cursor, which the source evaluates against its own lineage, so a source stores nothing for a subscriber,
a stopped subscriber costs one idle connection, and a move to another archive is the same request on another connection. A push protocol would need credit and a resumption protocol.

After the handshake, a connection moves from the protocol thread to an event loop with its own allocator. Current subscribers share one copy of the last
32 MiB, which exists only while one is connected. A request waits 5 ms for more entries: that bounds the source's wake-ups at 200 a second for each subscriber.

## Positions

A position names a message: group, generation number, founder and index. The number alone is not enough, because two forced restarts can both create generation 2.
Events have no position. Applications store positions with the effect of a message, and a repeated view is harmless.

A subscriber must cross a restart exactly where the restart ended the old generation. The recovered index does not say which later views belong to the history,
and an archive that took no part may hold more. So the lineage stores each generation's last slot, and the first entry of the next generation must be its restart event.
Restarts at level 1 stored no such slot. Their history counts as trimmed, because a guess could skip or invent a view.

## When it gives up

Any one source may lag, or may have joined after the position. A failure is therefore final only if all current and former archives of the view give the same answer.
A subscriber that waits for an unreachable archive says so in its status. Ending early would turn an outage into a false `HISTORY_TRIMMED`.

`tail` without `--from` keeps its tap, because it must work at level 1 and in memory-only groups.

## Printing

`archive read` printed 98,000 messages/s, because it built a `String` for each payload, escaped it by code point, and serialized each line through Jackson.
`MessageFormatter` escapes bytes through a table without a branch, and decodes only actual UTF-8 sequences. A first version fell back to the slow path for any
payload with a byte above 127. The scenarios' payloads start with a binary timestamp, so that gained nothing there: 123,000 messages/s.
Formatting batches on the common pool gave about 500,000 messages/s into a pipe, so their writes run there too. The reading thread only decompresses and copies.

## Evidence

The simulator runs subscribers and checkpoints under its random faults (`baton simulate --archive --readers`), and the checker compares their callbacks with the members'.
That found [a false `HISTORY_TRIMMED`](../bugs/restart/subscriber-at-an-empty-slot.md).

A model-written test of a mixed group found that a subscriber never ended there: the earlier release refused the handshake, the newer one answered `UNSUPPORTED`,
and the two reasons did not agree. That refusal is now `UNSUPPORTED` too. It was verified on real processes of both builds, and has no automated test.

## The run with 40 members

The first run of the full scenario missed both latency targets: the members' p99 was 177 ms against 15, and the worst subscriber's 16 s. It was the first process tree on a fresh virtual machine, and had 10% steal time on average.
Every sixth second, as the median of the samples:

| Period | With subscribers: p50, p99 | The control run: p50, p99 |
| --- | --- | --- |
| The first 60 s | 48 ms, 103 ms | 4.8 ms, 15 ms |
| From 66 s, with the catch-up and the kill | 5.8 ms, 17.4 ms | 4.5 ms, 17.3 ms |

The steal time by second was not kept, but it is probably not the whole cause. A run with 12 members and ten subscribers, on 16 CPUs of a busy machine, also started in an overload,
for 28 s, and its control run did not: p99 9.7 s against 66 ms. In its last 10 s, the p99 was 60 to 70 ms against 30 to 40 ms.

The subscribers share the members' CPUs, and ten cold JVMs compile while the load starts at its full rate. That is the first suspect. The second is that several lagging subscribers
read from disk, which prolongs an overload.

### The cause

The same code met every target on a virtual machine that had already run other scenarios ([figures](../../docs/subscribers.md#measurements)). A fresh one has 5 to 10% steal time
until its memory has been touched once, and the control run always comes second. So steal time was the trigger, and the members' p99 was no fair comparison.

It does not explain why subscribers stayed behind. We reproduced that in one run of 30 s with 20 members and five subscribers, on 16 CPUs with 7% steal time.
The group started with a backlog of 2 s, which was gone after 6 s. By chance, four subscribers had selected the same archive.

| Archive | Sent from disk, from memory | Each subscriber's p50 at 0, 9, 18 and 27 s, in seconds |
| --- | --- | --- |
| With one subscriber | 0.2 GB, 1.1 GB | 1.3, 0.08, 0.02, 0.02 |
| With four | 5.1 GB, 0.3 GB | 1.2 to 2.5, 4.5 to 5.7, 3.6 to 4.8, 1.8 to 2.9 |

The 32 MiB in memory are 0.8 s of this traffic. A cold subscriber falls out of them while the group works off its backlog. From then on it shares one reader, which runs for half of the time,
with the archive's other lagging subscribers. That reader has about four times the live rate, so four subscribers gain almost nothing, and each reads the same entries again.
With ten subscribers and three archives, one archive always has at least four.

| Suspect | Finding, from the threads' CPU time |
| --- | --- |
| Cold subscriber JVMs | Their compilers take 0.2 cores each for 6 s, and under 0.1 from 12 s on. It may start the lag, but does not sustain it |
| A subscriber's own work | 0.4 cores for the delivery, and 0.1 for the fetches. No thread is saturated |
| Serving on a critical thread | No. The two archives' subscriber threads take 0.5 to 0.7 cores together |
| The start position | No. Index 1 is the live position when the load starts |

That was O47, which [a later change fixed](../bugs/subscribers/O47-lagging-subscribers-repeat-reads.md). The options at the time:

| Option | Expected effect |
| --- | --- |
| Keep the last batches from disk for the other subscribers, and serve the one furthest behind first | They converge, and then cost one read together. It removes the cause |
| Move a subscriber that is not gaining to another archive | Triples the budget with three archives, and no more |
| More memory | Tolerates a longer pause, with the same limit behind it |

**Test.** `LaggingSubscribersTest` starts subscribers at one position, 5 s behind, on an archive whose reads have 3.5 times the live rate. One subscriber is current after 10 s, and so are four on a disk
with four times the rate. Four on the first disk are then 7 s behind, which is the expected failure. It is no limit of the disk: all four need the same entries, and one read of them would suffice.
