# Workers compress and decompress

## Problem

At 300,000 FIX messages/s a delegate's protocol thread was 90% busy, and zstd took a third of that: decompression 21%, compression 12%.
A node decompressed a slot's blocks when it was about to vote, and the leader did so before its proposal left. A writer decompressed its own block to put it into the log.

## Decision

| Work | Thread | When |
| --- | --- | --- |
| Merging runs, the checksum, compression | A worker | When the block is due. The results are written in the lane's order |
| An own block into the node's log | The protocol thread copies both forms | After the compression. The block must be committed before it is sent |
| Another node's block into the log, with its checksum | A worker, straight into the record | On arrival |

The protocol thread appends a record without a body, and a worker fills it. Commits publish the record meanwhile, but nobody reads it: members read only the blocks
that an executed slot names, and a successor only those that a later record has **confirmed**. The turn that votes for a block appends that confirmation,
so a successor finds exactly the blocks that it found before. The writer's pin starts at its oldest unfinished record, so the late write of a deposed delegate's worker hits a chunk that nobody reuses.
Closing the writer waits for a running task, and cancels the others.

A finished decompression wakes the protocol thread only if a vote is waiting for it.

| Option | Why not |
| --- | --- |
| Decompress into a private buffer, and copy at the vote | The copy stays on the protocol thread and before the vote: 160 MB/s at 0.2 ms for each MiB, and four times that at the goal. Not built |
| The worker marks its record as complete | A deposed worker would change what a successor restores, outside any commit |
| A worker reserves its own space | A second writer of the log, with its own pins and truncation |
| Send an own block from the worker that compressed it | The block must be in the log first, or a successor could reuse its sequence. The log could take the uncompressed form alone, but the host's archive would then compress it again |

Unordered blocks once filled the log (H41), which is why decompression had moved to the vote. They now enter it only while the unresolved blocks span less than an eighth of it.

## Measured

40 members on 4 hosts of one otherwise idle 32-core machine, 3 archives, TLS, Zipf senders, 300,000 FIX messages/s of 395 bytes, compressed 2.9 times.
The slot interval was still 2 ms. Each run switched its configuration every 1.75 s, in random order. A figure is the median of four or five samples of the worst member.
The host took 1.1 cores from run A, and 0.1 from run B. All invariants held.

| Configuration | A: p50, p99 in ms | B: p50, p99 in ms |
| --- | --- | --- |
| All on the protocol thread, on arrival | 15.4, 45.9 | 13.0, 38.9 |
| Workers | 12.2, 36.7 | 11.3, 32.4 |
| Also the [own lane](#the-own-lane) | 15.5, 35.7 (two of four samples were disturbed; the others had 10.6 and 10.7) | 10.6, 32.9 |
| Also [polling](polling.md) | 10.5, 36.7 | 10.1, 41.7 |

The workers took 1.6 cores, and the protocol threads gave up only 0.4: they spent the rest on more and smaller batches.
With the later batch interval, 12 members on 16 CPUs of a loaded machine had a p50 of 8.3 ms without workers and 6.1 with them (three samples each).

## Which tasks are handed off

| Smallest task on a worker | p50 on the idle machine | Workers' cores | p50 of the 12 members | Workers' cores |
| --- | --- | --- | --- | --- |
| Any | 9.96 | 1.87 | | |
| 8 KiB | 9.83 | 1.43 | 6.46 | 1.98 |
| 32 KiB (chosen) | 9.90 | 1.10 | 6.13 | 1.44 |

With 32 hosts of one member on the 32 cores, at 100,000 messages/s, the p50 was 34.3 ms without workers, 30.9 from 8 KiB, and 34.1 for any size, on 25.5 to 25.7 cores.
The samples of each ranged over 7 to 10 ms, so this shows only that nothing got worse.

On a single CPU, the protocol thread runs every task.

On 40 virtual machines, a thread's wake-up often waited milliseconds for the hypervisor. An idle protocol thread therefore takes back a task that no worker has started after 0.25 ms.
On the idle machine that changed nothing (9.83 against 9.96 ms). It was not measured by itself on the 40 machines.

There were at first as many workers as the JVM reports CPUs. That is two on every shared host, and at 800,000 messages/s the hot host's two were running or runnable about 70% of the time. There are now four.

## The own lane

A node spread its runs over all writers above 5 MB/s, which costs a hop. With four nodes that saves no uplink at all: three compressed copies are as large as one uncompressed run.
Up to eight nodes, a writer now uses its own lane until that has a backlog, and then spreads for 250 ms. The module cannot see a socket's queue, and the kernel hides megabytes of it,
so the backlog is the age and size of the lane's unordered blocks. A stall of the whole group also counts, and then gives the former behaviour.
Larger groups still balance: most of their nodes are no writers and need the hop anyway, and an uneven lane would load the relays of its tree.

At 700,000 messages/s with 8 members on 16 CPUs, spreading cost the workers 3.38 cores instead of 3.07, because the writer decompresses what the sender compressed. The p50 was 14.2 against 11.9 ms (two samples each).

## Sockets and TLS stay on the protocol thread

The plan was a further thread for the bulk connections. It was not built, so its effect is an estimate from these profiles of the protocol threads, with the workers in place:

| Load | Thread, cores | `send` | Encryption | `recv` | Decryption | Sum, control frames included |
| --- | --- | --- | --- | --- | --- | --- |
| 300,000 messages/s, 4 hosts | 0.75 | 9% | 3% | 4% | 4% | 0.16 cores |
| 750,000, 4 hosts | 0.67 | 10% | 5% | 4% | 6% | 0.17 cores |
| 990,000, 3 hosts | 0.78 | 9% | 5% | 4% | 7% | 0.19 cores |

A block would cross two more threads at each hop, because the protocol thread must log it before it is sent, and the multicast module routes it. A woken worker waited 50 to 90 µs for its CPU on the idle machine,
and wake-ups took milliseconds on 40 virtual machines. At 300,000 messages/s, the thread would take less than 0.16 ms of each millisecond out of a vote's way, in pieces of tens of microseconds.
Control frames already have their own connection, and are written and dispatched first. The thread would pay for incompressible traffic of several hundred MB/s, where [one thread's TLS](transport-buffers.md#tls) is the limit.

## The highest rate

With 40 members, 800,000 messages/s were not sustained at first, although a quarter of the CPUs was idle. A profile of an overload of six members showed a fifth of the protocol threads' time in zstd again.
We guessed that the log was short, which turns the workers off. Counters showed that it never was. The cause was the **renewal** of old blocks, which decompresses them again:
blocks stay in the log until they are stable, and in that overload, at 870,000 messages/s, their span exceeded half of the log. Each delegate then renewed 100 to 200 MB in a second, and its other work fell by a quarter.
A renewal is for a block that waits, so it now starts only when the oldest block has stayed the same for two ticks, or the log is short.
The simulator did not reproduce this: a lane that lags there becomes a leaf, and stops writing. No test covers the new condition.

With all changes of the same day, six members on three hosts then held 1,050,000 messages/s from uniform senders, with a p50 of 9.4 ms and a p99 of 33, on 11 of 16 CPUs (one run).
That run switched between the old and the new condition, and showed no difference: without an overload, almost nothing is renewed. The condition's gain in an overload is therefore **not measured**,
and neither is the highest rate of 40 members since. The six members' workers took 3.5 cores, and each protocol thread 0.9, polling included.

## What did not help

- **Other zstd parameters.** zstd is over three quarters of the workers' time. A minimum match of 6 or 7 bytes and hash tables from 2^6 to 2^11 entries changed its speed by less than the machine's noise,
  and lowered the ratio from 2.95 to between 2.91 and 2.06. The binding cannot combine a negative level with Huffman coding.
- **Running the tasks from 4 to 32 KiB after the turn's frames,** so that no proposal or vote waits for them. The 12 members had a p50 of 5.49 ms, against 5.26 without it and 5.16 with workers from 8 KiB
  (six samples each, from 4.5 to 7.2). The result needs a further turn. It was removed again.
- **Counting passes.** We expected the nine copies and checksums to matter. In the workers, all of them together took under a tenth of the time. Two are gone, because that was simple:
  the writer's decompression, and the merge of a single own batch.
