# A catch-up as a pipeline

## The problem

On 40 machines, hosts with idle cores gained 0.3 to 0.9 s a second, or nothing. [The ring](cheap-catch-up.md) had made a fetched message cheap, but every stage waited for the one before it.
Readers also stayed at a shared source ([O48](../bugs/flow/O48-no-catch-up-on-narrow-links.md), [O47](../bugs/subscribers/O47-lagging-subscribers-repeat-reads.md)), and a long round trip capped them ([O56](../bugs/subscribers/O56-one-batch-per-round-trip.md)).

All figures are for FIX messages of 395 B that compress 2.9 times, with TLS, unless they say otherwise.

## The profile

Commit 7448b3c9, 16 members on four hosts and eight shared CPUs, 200,000 messages/s. One host read a lag of 14 s from the archives, at about 700,000 messages/s. One run under `perf`, and two with `schedstat`.

| Stage | µs per message | Its limit, in messages/s |
| --- | --- | --- |
| The proxy's background threads. Zstandard is 74% of that | 0.77 | 1.3 million on one thread. That was busy for half of the time |
| The proxy's protocol thread: TLS and chunks | 0.19 | 5 million |
| Each delivery thread. The copy and its checksum are a quarter of that | 0.22, against 0.32 for a live message | 4.5 million |
| Each member's polls | 85 µs each, 100 times a second | |
| The compilers | About 0.5 s once in each process, beyond their usual work | |

So the cost was near its floor, which is one decompression for the host and one callback for each member. The rate was half of one thread's limit.

## The design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Decompression | Three writes of 4 MiB at once. The ring's directory already allowed any order | Removing the proxy's extra copy, which is a tenth of its time |
| How long do fast members wait for a slow one? | While that has 1.5 times the stream's rate | A quarter of the time, as before. With a fast proxy the slowest member always limits, and is overwritten: the host then fetched 2.5 copies in `UnequalLaggardsTest` |
| Who publishes a member's position? | Its delivery thread, so the member polls every 40 ms | |
| How does a request precede the previous reply? | It names a range of slots, from the size of the last ones. The wire is unchanged | A stream with credit, which needs state and backpressure at the source. Striping over all archives, which costs a handshake and a search at each, and waits for the slowest |
| How many ranges? | Two, plus those that arrive in a round trip | |
| And from a member of release 0.4.0? | One request at a time | That release refuses a fourth request, so two pipelines would exclude all other readers |
| Which source? | Trials of half a second, at random times, with a backoff | Moving when the lag does not fall: readers of one source would move together |
| How many chunks in flight? | One to eight, by the fastest chunk of each 100 ms | Always eight, which is slower for the group (below). A socket's send buffer or BBR: the connection may carry live blocks after a takeover |
| A gap in the warm-up | Not built | No code of the message path was deoptimized. The new code runs once for each slot, so the optimizing compiler would need about 10,000 fetched slots in every process. That would move about 0.5 s of low-priority work for each process |

## Measured

**A host with half of its CPU time.** A quiet 32-core machine, 20 members on four hosts, 300,000 messages/s. The host is 9 s behind, and reads its spool. Three alternating runs.

| | Gain, in s per second | Messages/s |
| --- | --- | --- |
| ccc50999 | 0.71, 0.85, 0.87 | 510,000 to 560,000 |
| Three writes, three spooled batches ahead, and the slower polls | 2.95, 3.15, 3.25 | 1.2 to 1.3 million |
| Also pipelined requests, which this path does not use | 3.1, 3.1, 3.3 | The same |

The first three changes were not timed apart there. On the eight shared CPUs, which were saturated, single runs recovered from 14 s in 4.4 s, in 3.8 s with three writes alone, and in 4.2 s with the pipeline too.
By the profile, three threads at half of their time allow 1.9 million messages/s, on another CPU model.

A second phase of those runs gave the host 2% of its CPU time for 9 s, so that it skipped. Five of the nine runs ended there with exit code 2, on both builds; we did not keep their logs.
In the others, the host was within 2 s after 7 and 9 s before, and after 5 s with the changes, with or without the pipeline.

**A narrow link.** Eight members on four hosts, one archive, no spool, emulated links of 60 MB/s with a queue of 20 ms and a round trip of 2 ms, 150,000 messages/s. The group's p50 is 10 ms without a reader.

Three alternating runs on eight CPUs of a busy machine. The latencies are the median host's, and the catch-up takes most of each run.

| | Gain, in s per second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 87186f73 | 0.44 to 0.46 | 44 | 69 to 71 |
| The pipeline, with eight chunks | 0.47 to 0.50 | 48 to 50 | 72 to 79 |
| The pipeline, with the adaptive window | 0.42 to 0.46 | 31 to 32 | 61 to 64 |

The archive's link is the limit in all of them. With 40% of its CPU time and no cap on the links, the host gained 3.0 s a second with the adaptive window, and 3.2 with eight chunks, in one run each. The group's p99 was 45 and 29 ms in those.

**In the simulator,** `LaggingHostsTest` has links of 2.9 times the stream. These are the changes of the lag in 8 s, in messages, of which 50 are a second.

| | Trials alone | Pipeline alone | Both |
| --- | --- | --- | --- |
| Two hosts that start at one archive | −77 to −87 | +74 | −122 to −127 |
| One host with a round trip of 200 ms | +164 | −116 to −120 | −150 |

## What went wrong

| Guess | What happened |
| --- | --- |
| The time until a source's last report on its queue is a wait | It includes the round trip. A distant reader that had waited for a moment ended its pipeline, and took 121 ms for a round trip of 200. Only a test without trials showed it |
| A trial cannot hurt | One trial away from an archive on the reader's own host raised the group's p99 from 22 ms to between 57 and 68. Such a reader now stays |
| A chunk may wait for as long as its round trip | On the narrow link that is 10 ms, and the group's p50 stayed at 45 ms |
| The last host of a scenario has no archive | It had one in eight of nine runs of a benchmark, which therefore measured the loopback |
| The handshakes of a lagging host on 40 machines come from its readers | Its delegate was deposed six times in 21 s, and each successor connects to every node |

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A reader that fills its source's link still delays the group | The p50 above. The window's minimum is two chunks in all, which take 9 ms on that link. Smaller chunks change the wire. A queue for each flow, as in fq_codel, should hide it; that was not measured |
| A subscriber's requests have no such window | Not measured. On a short path it has one batch of 2 MiB in flight, as before |
| A trial on a long path opens a connection, and waits for TCP's slow start | A member at 150 ms read 20 to 48 MB/s in its first 10 s, and a subscriber 49 to 67. We did not separate the causes |
| Compilers on a very slow host | On 40 machines, one with a CPU 2.5 times slower spent 0.7 to 1.0 of its five cores in them while it lagged. We do not know the gap's part of that |
| Members of one host that start at different positions need a stream each, until they converge | Not measured |
