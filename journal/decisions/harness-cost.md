# The cost of measuring

## Problem

400 members at 300,000 messages/s make 120 million deliveries a second. On 32 cores that leaves 267 ns
for each, and the recorder took about 100. Sender threads slept until each message was due, so they
woke thousands of times a second.

All figures are from a shared virtual machine with AMD EPYC cores. Its floors, measured in loops:

| Operation | Cost |
| --- | --- |
| `System.nanoTime` | 30 ns |
| CRC32C of 220 to 570 B | 36 ns |
| CRC32C of 200 to 2,000 B | 53 ns |
| A timed sleep and its wake-up | 30 µs of CPU time |
| The first write to a page | 3 to 21 µs |

## The recorder

[Reading the clock once per batch](history-checking.md) had been rejected, because a stale reading hides
stalls. That holds only for a reading *before* the batch. The recorder now buffers up to 64 scheduled
times and reads the clock after them, which can only overstate. `Message.isEndOfBatch` tells it when
nothing more follows. The same change put a direct-mapped cache before the map of senders, and stores
the senders' maxima as one array per interval.

One thread, 400 senders in runs of 8, 400 B payloads, latencies around 20 ms, alternated:

| | Per delivery | File after 33 million deliveries |
| --- | --- | --- |
| Before | 109, 87, 106 ns | 15 to 20 MB |
| After | 49, 46, 52 ns | 5.7 MB |

The three parts were not timed separately. **The goal of 30 ns is missed**, since the checksum alone
takes 36. CRC32 took the same. A multiply-and-fold hash in Java took 60 ns, and 700 ns until the
optimizing compiler had compiled it. Hashing several messages at once would lose the hash at each index,
which the check of a crashed member needs.

A synthetic run of 400 members and 24 million messages, with every latency above the outlier threshold,
wrote 2.1 GB. Its 9.6 billion deliveries were checked in 13 s on 12 cores.

### A second pass

A loop of slots with 9,000 FIX-sized messages from 400 senders, with the caches flushed between them, and the options of a crowded machine. The variants ran at the same time on one CPU of a busy machine. Each figure is the median of the slots, in ns per delivery with the product's loop.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Counting latencies in an array whose index is the exponent and 7 bits of a float. It has the histogram's buckets, and a test compares their encodings | 103 | 98 | Yes |
| Calling the intrinsic of `CRC32C` through a method handle. `update(ByteBuffer)` makes virtual calls, because Baton gives it three kinds of buffer | 115 | 99 | Yes |
| Keeping the sender of the current run, and one branch for both sequence checks | 117 | 115 | No |
| `-XX:UseAVX=2` | 99 | 111 | No |

With warm caches, the product's loop took 14 ns, the checksum 30 and the rest of the recorder 45. The histories have the same contents as before.

### It amplified overload

The recorder kept 16 intervals of 100 ms open. In an overloaded run of 400 members, senders lagged by
different numbers of seconds, so nearly every run of messages evicted an interval and wrote its
histogram. The delivery thread's CPU time doubled, and 44 s of histories filled a 32 GB disk. The dense
arrays had made each such record larger, and the synthetic run had no lag that would show it.

Intervals now open on demand. One is written when it has been idle for longer than its last latency, so
its age doubles between two records.

## The senders

A sender's profile was 45% parking and 7% generating random payloads, so the generators stayed as they
were. Senders now wake at most once per 0.5 ms for each member per core. With 20 members on 20 cores
at 300,000 messages/s, that took them from 3,100 wake-ups a second each and 2.1 cores in total to 1,000
and 1.3 cores (single runs, both overloaded). The wait counts as latency.

Sending from the delivery callback would need no wake-up at all. We did not do it: the load would follow
the deliveries, and would no longer test a separate sender thread.

## The benchmark's search

Restarting the group for each rate costs a warm-up each time, so one group runs throughout. Bisection
assumes a fixed capacity, but in our first run a cold group failed at 62,500 messages/s and held 524,000
15 s later. So a failure only shrinks the step.

Trials of 1.5 s overestimate a group that is bound by its disk: one passed 512,000 messages/s and
sustained 308,000. Steps of 7% needed seven failed windows to get there. The next window now tries the
rate that the failed one delivered.
