# The cost of a frame, and what limits a group on one machine

## Problem

20 members on 20 cores with the first-tier compiler used 60% of a core each for 3,000 messages/s. In
the protocol thread's profile the kernel took 25%. Method handles and reflection led the rest, and
Netty's write path took 20%, half of it outside the system call.

All figures are from 32-core AMD EPYC virtual machines, with random payloads of mean 782 B, no archive,
and TLS unless stated. Latency is in ms.

## Direct code

Each row adds one change. 32 members, 3,000 messages/s, first-tier compiler, three alternating rounds.
The hypervisor stole 3 to 23% in the first round, and at most 1% in the others.

| Change | p50 | CPU-s per million deliveries |
| --- | --- | --- |
| Proxies and a reflective codec | 11.5, 8.7, 7.9 | 212, 193, 190 |
| Generated service stubs | 9.8, 7.5, 6.5 | 194, 185, 174 |
| Generated record layouts | 15.5, 6.7, 6.2 | 177, 184, 172 |
| [Free lists and direct writes](transport-buffers.md) | 13.7, 5.0, 4.8 | 168, 177, 160 |

The p99, 36 to 53 in the quiet rounds, did not improve clearly. We expected CPU time to fall, and at
first saw no gain at all. Batches are spaced by a quarter of the latency, so cheaper frames become more
frames: the gain appears as latency.

| Question | Options | Choice |
| --- | --- | --- |
| Arguments of a queued call | An array and a `switch`; a class per method | A class per method: no boxing and no casts |
| Access to a module's private record | A nestmate; constant method handles | Handles. A nestmate needs a full-privilege lookup in the module's loader, and a public `WireWriter` |

The layouts cost start-up time: 15% of the main thread's 1 s, because the AOT cache cannot hold their
method handle adapters. A turn of the loop already made one `epoll_pwait2` and no `timerfd` call. The
watchdog was below 0.3% of the samples. We changed neither.

## A cold group under load

32 new members without warm-up, offered 200,000 messages/s. Thousands of messages/s delivered in seconds
3 to 8, in three alternating rounds. Above 200, the group is catching up. Each row adds one change.

| Change | Delivered | p50, s |
| --- | --- | --- |
| Generated stubs and layouts | 19, 48, 59 | 10.9, 5.8, 5.3 |
| Free lists | 49, 70, 68 | 7.4, 5.9, 5.2 |
| Direct writes and TLS | 49, 48, 186 | 4.7, 5.1, 2.3 |
| [CUBIC and a 20 ms retransmission timeout](transport-connections.md) | 101, 116, 281 | 4.0, 3.9, 0.9 |
| Standby links | 174, 94, 230 | 2.7, 3.7, 1.9 |
| Karn's rule for the resend backoff | 232, 218, 264 | 1.5, 2.2, 0.4 |

The rounds differ more than neighboring rows do. Standby links show no gain by themselves here.

## The roofline

On 20 cores that day the C relay moved 490 MB/s per member at 0.9 CPU-s/GB, in one run beside other work.
That is 0.7 CPU-s per million deliveries before any ordering or callback. Baton's saturated protocol
thread took about 1.3 s/GB without TLS: 63% in the kernel, and 8% in the block checksum.

| 32 members | Target | Measured |
| --- | --- | --- |
| 300,000/s, Zipf senders, warmed up | p99 25 | 33, 41, 42, 52. Two more runs, each its build's first on a new machine, had 1.9 and 4.9 s |
| 50,000/s, no TLS, first-tier compiler | p99 2.5 | 11.3, 11.9, 12.9 |
| Overloaded, no TLS, warmed up | 800,000/s at 1.0 CPU-s per million | 332,000 to 469,000/s at 1.9 to 2.5 |

At 50,000/s the leader's protocol thread is about 90% busy with three frames per member and slot. In
overload, system time rises to 40 to 65%. We infer that retained blocks need new memory: the first touch
of a page cost 0.6 s/GB, and about 3 s/GB for new huge pages.

## What did not help

None of these was kept. 32 members, 300,000/s and Zipf senders unless stated.

| Attempt | Result |
| --- | --- |
| One core per process | With 20 members and even senders, one run: p50 6.9 against 19.8. Here, three runs: 25, 31, 26 against 31, 24, 19 |
| `SCHED_BATCH`, two members on two cores | p99 85, 168, 76 against 99, 58, 43 |
| The first-tier compiler alone | p99 99, 58, 43 against 4,865, 42, 33 |
| 4 lanes and 256 KiB blocks | p99 of 2 to 4 s in all three runs. At 50,000/s without TLS, p50 6.2 to 6.9 against 6.7 to 7.3 |
| A leader that relays nothing, and a send window of 164 ms | p99 5,604, 70, 43 against 1,871, 52, 41. No more goodput in overload |
| Vote relays in groups of 8 | One run: p99 120 against 54 |
| `SCHED_IDLE` for the compiler; 0.5 ms time slices | One noisy run each at 20 members: no gain |

One idea remains. At 50,000/s, one lane with a spared leader and `SCHED_BATCH` gave p99 7.5 in one run. Its
relays upload eight times the group's rate, so the lane count would have to follow the spare bandwidth.
