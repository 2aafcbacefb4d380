# Comparisons with the baseline, the peers and the relay

Each series is from a new virtual machine with 32 AMD EPYC cores that ran nothing else, over loopback. Its
host had other tenants, so compare only within a series. *Steal time* is the CPU time that the hypervisor
withheld during a run. A cell lists the runs in order. Latencies are the worst member's. Every invariant
held in every run of Baton.

## Against the baseline

`scenarios/baseline_32.json`: 32 members, TLS, no archive, 300,000 FIX messages/s of 395 B on average.
The baseline sends them uncompressed, and the later commits compress them 2.9 to 3.0 times. Each of the
two series was alternated, each commit with its own runner.

| | `baseline` | 366e7e1 | `baseline`, second series | bc485a9 |
| --- | --- | --- | --- | --- |
| Steal time, CPU-s | 28, 0, 0 | 16, 0, 0 | 395, 145, 72 | 314, 231, 77 |
| Exit code | 3, 3, 3 | 0, 0, 0 | 3, 3, 3 | 0, 0, 0 |
| Refused sends | 1,552, 294, 347 | none | 3,301, 1,294, 583 | none |
| Start and formation, s | 5.3, 4.1, 4.2 | 11.1, 9.8, 9.3 | 6.6, 5.4, 4.7 | 14.5, 14.0, 12.5 |
| p50 from 10 s on, ms | 373, 15, 15 | 17, 14, 18 | 3,221, 663, 32 | 25, 23, 15 |
| p99 from 10 s on, ms | 18,119, 1,736, 3,188 | 621, 747, 638 | 45,634, 19,998, 7,214 | 961, 79, 36 |
| p99 to `accepted`, ms | 18,791, 2,819, 4,144 | 99, 24, 78 | 45,903, 21,206, 8,993 | 459, 73, 35 |
| p99 while three modules are swapped, ms | 168, 181, 221 | 118, 218, 705 | 21,072, 2,953, 438 | 107, 65, 65 |
| p99 in a swap whose leader is killed, ms | 340, 201, 522 | 157, 242, 167 | 13,086, 700, 377 | 338, 296, 109 |
| CPU-s per million deliveries | 2.96, 2.91, 2.97 | 2.80, 2.88, 2.89 | 2.84, 2.83, 2.83 | 2.45, 2.50, 2.67 |

The first series found a regression: [19e52bd](#earlier-series) had a p99 of 25 ms. The scenario has no
latency limit, so its exit code hid that. We repeated it on 366e7e1 with other
[thread priorities](member-jvm.md#thread-priorities). The last two rows are one alternated series.

| Nice value of callbacks and senders, and of compilers | p99, ms | Steal time, CPU-s |
| --- | --- | --- |
| No priority options | 27, 27, 22 | 9, 1, 0 |
| 0, 7 | 37, 25, 22 | 75, 5, 1 |
| 7, 0 | 612, 508, 390 | 13, 1, 2 |

cfe345a removed the nice value of 7 for callbacks and senders at this size. We have no run of a later
commit in this scenario without steal time.

## Swaps under incompressible load

`tcp_32.json`: 32 members, TLS, no archive, 300,000 incompressible messages/s of 781 B on average, and
five swaps. The seeds are 16, 2 and 3. The two columns of 366e7e1 were alternated; bc485a9 ran in the
second series above.

| | Limit | 366e7e1 | 366e7e1 without priority options | bc485a9 |
| --- | --- | --- | --- | --- |
| Steal time with the control run, CPU-s | | 14, 1, 0 | 68, 6, 0 | 540, 223, 1 |
| Exit code | 0 | 3, 3, 3 | 3, 3, 3 | 3, 3, 3 |
| Delivered, thousand messages/s | | 300, 300, 300 | 303, 300, 300 | 289, 303, 300 |
| p50, ms | | 18, 19, 15 | 29, 22, 15 | 1,200, 132, 29 |
| p99, ms | 25 | 51, 74, 40 | 575, 91, 38 | 16,173, 881, 123 |
| p99 to `accepted`, ms | | 60, 79, 50 | 981, 96, 39 | 16,308, 1,049, 147 |
| A swap adds to the p99, ms | 5 | 71, 96, 29 | 128, 85, 31 | 1,667, 288, 192 |
| To the maximum, ms | 25 | 81, 129, 52 | 157, 126, 40 | 1,629, 315, 214 |
| To the longest delivery gap, ms | 10 | 16, 27, 10.7 | 48, 24, 10.7 | 365, 124, 38 |
| Longest swap, s | 2 | 0.40, 0.41, 0.36 | 0.41, 0.40, 0.41 | 2.03, 0.61, 0.40 |
| Sends refused from 10 s on | no | no, no, no | yes, no, no | yes, yes, no |
| CPU-s per million deliveries | | 2.80, 2.78, 2.85 | 2.68, 2.90, 2.82 | 2.67, 2.49, 2.70 |

**Every run misses the p99 and the three limits on what a swap adds.** No member was evicted. The members
use about 27 of the 32 cores, which leaves little for steal time.

The last run of bc485a9 had almost no steal time, so we suspected a regression. An alternated series
without swaps showed none: `baton benchmark --members 32 --archive-members 0 --senders zipf --rate 300000
--duration 12` had a p99 of 4,077, 142 and 87 ms on 366e7e1, and of 102, 87 and 57 ms on bc485a9. Steal
time was 50, 6 and 0 against 15, 4 and 0 CPU-s.

## Against the peers and the relay

Commit cfe345a, incompressible payloads of 782 B on average, uniform senders, three rounds in one series.
Baton's rate is the result of `baton benchmark --warm-up 3 --duration 8`, so its p99 is below 100 ms.
"Plain" adds `--no-tls --archive-members 0`, which matches the peers. "Default" has TLS and three archives
on one disk, which the peers and the relay lack.

The peer is JGroups 5.5.7: SEQUENCER2 at 8 and 32 members, and SEQUENCER at 100 and in the first round at
32. It ran a closed loop without a latency limit, and is credited with its best phase. The relay forwards
frames of 1 MiB down striped TCP trees, and does nothing else.

| | 8 members | 32 members | 100 members |
| --- | --- | --- | --- |
| Relay, thousand messages/s | 2,114, 2,325, 2,216 | 824, 937, 977 | 309, 305, 297 |
| Best peer, thousand messages/s | 611, 748, 735 | 116, 143, 143 | 34.2, 40.3, 40.8 |
| Its p99, ms | 26, 21, 23 | 998, 377, 396 | 742, 617, 663 |
| Its CPU-s per million deliveries | 4.20, 3.75, 3.83 | 4.65, 6.82, 6.79 | 8.03, 6.89, 6.81 |
| **Baton, plain**, thousand messages/s | 796, 1,047, 1,167 | 74, 485, 487 | 93, 104, 105 |
| Times the peer; targets 2, 5 and 10 | 1.30, 1.40, 1.59 | 0.64, 3.38, 3.41 | 2.71, 2.59, 2.57 |
| Of the relay | 38, 45, 53% | 9, 52, 50% | 30, 34, 35% |
| p50, ms | 3.3, 2.7, 7.8 | 7.7, 28, 18 | 44, 50, 49 |
| p99, ms | 61, 21, 70 | 23, 95, 64 | 72, 85, 93 |
| p99 to `accepted`, ms | 54, 19, 46 | 28, 99, 67 | 66, 78, 83 |
| CPU-s per million deliveries | 1.58, 1.27, 1.22 | 8.97, 1.75, 1.75 | 3.28, 2.95, 2.94 |
| Steal time, CPU-s | 0, 0, 0 | 105, 11, 2 | 11, 10, 5 |
| **Baton, default**, thousand messages/s | 432, 444, 432 | 214, 304, 292 | 35.3, 35.3, 48.0 |
| Times the peer | 0.71, 0.59, 0.59 | 1.84, 2.13, 2.04 | 1.03, 0.88, 1.18 |
| Of the relay | 20, 19, 19% | 26, 32, 30% | 11, 12, 16% |
| p50, ms | 2.8, 2.4, 2.9 | 18, 27, 22 | 46, 46, 53 |
| p99, ms | 16, 9.0, 14 | 59, 76, 67 | 85, 88, 92 |
| p99 to `accepted`, ms | 116, 55, 62 | 88, 154, 117 | 115, 129, 134 |
| CPU-s per million deliveries | 3.12, 2.93, 3.05 | 3.29, 2.64, 2.80 | 7.51, 7.55, 5.77 |
| Steal time, CPU-s | 0, 0, 2 | 23, 6, 2 | 40, 44, 5 |

**All three targets are missed**, and so is that of 1.0 CPU-s at 32 members.

- The search that ended at 74,000 had the most steal time. We did not record its trials.
- At 100 members the peer's rate was still rising in its last phase, so those ratios favor Baton.
- At 100 members, c3f2dd6 had reached 125,000 plain and 64,300 by default, in single runs on another
  machine with a similar relay rate. We did not alternate the two commits.

The first round included the other peers:

| Thousand messages/s (p99) | JGroups SEQUENCER2 | JGroups SEQUENCER | Aeron Cluster 1.49.3 |
| --- | --- | --- | --- |
| 8 members | 611 (26 ms) | 398 (46 ms) | 331 (29 ms) |
| 32 members | 115 (445 ms) | 116 (998 ms) | 112 (99 ms) |

One more round, on bc485a9, in thousands of messages/s. The peer's rate was still rising in its last phase at
every size, and it had 83 CPU-s of steal time at 8 members, so the ratios favor Baton.

| Members | Relay | Peer | Baton, plain | Times the peer | Baton, default |
| --- | --- | --- | --- | --- | --- |
| 8 | 1,990 | 549 | 872 | 1.59 | 407 |
| 32 | 932 | 150 | 457 | 3.05 | 291 |
| 100 | 302 | 43 | 110 | 2.54 | 52 |

## Shared memory by itself

d70509e against its parent, alternated: `baton benchmark --members 32 --members-per-host 8
--archive-members 0 --payload fix --rate 300000 --warm-up 35`. Payloads have 395 B on average, and these
commits report a compression ratio of 2.43.

| | TCP only | [Shared memory](shared-memory.md) |
| --- | --- | --- |
| Exit code | 3, 3, 3 | 0, 0, 0 |
| Bytes on loopback, GB | 66.4, 67.8, 66.4 | 15.3, 17.0, 15.2 |
| p50, ms | 1,502, 1,502, 20 | 13, 18, 8.7 |
| p99, ms | 5,671, 5,302, 128 | 26, 56, 16 |
| CPU-s per million deliveries | 2.19, 2.15, 2.80 | 2.31, 2.30, 2.44 |
| Steal time, CPU-s | 29, 21, 0 | 77, 121, 1 |

It cut the traffic about four times. In its first two runs the parent was still working off the backlog of
its start, at 410,000 and 387,000 messages/s. Only the third pair compares CPU time at equal rates: 13% less.

## The warm-up by itself

e8c100b against its parent, alternated: `baton benchmark --members 32 --archive-members 0 --payload fix
--rate 300000 --warm-up 0 --duration 20`. Payloads have 395 B on average and compress 3.0 to 3.1 times.

| First 20 s under load | Cold | [Warmed up before the join](member-jvm.md) |
| --- | --- | --- |
| Exit code | 3, 3, 3 | 3, 3, 3 |
| Start and formation, s | 5.6, 4.7, 4.3 | 26.0, 24.7, 23.7 |
| p50, ms | 4,396, 2,382, 1,359 | 39, 17, 17 |
| p99, ms | 8,657, 8,254, 6,778 | 4,362, 2,751, 2,038 |
| CPU-s per million deliveries | 3.36, 3.22, 3.22 | 3.06, 3.07, 3.12 |
| Steal time, CPU-s | 4, 4, 0 | 14, 1, 0 |

By itself it removes the backlog from the median but not from the p99, and delays the start by 20 s.

## Direct writes and TLS by themselves

1c6755e against its parent, in two alternated series: `baton benchmark --members 8 --archive-members 0`,
with `--warm-up 20 --duration 8` or with `--rate 400000 --warm-up 25`. Payloads are incompressible, with
781 B on average. Steal time was at most 6 CPU-s.

| | Netty's queue and TLS handler | [Direct](transport-buffers.md) |
| --- | --- | --- |
| Highest sustained rate, thousand messages/s | 517, 560, 561 | 677, 630, 594 |
| CPU-s per million deliveries at that rate | 2.31, 2.21, 2.27 | 1.89, 2.02, 2.10 |
| p50 at 400,000 messages/s, ms | 537, 2.3, 2.4 | 2.0, 2.0, 2.1 |
| p99 at 400,000 messages/s, ms | 2,735, 7.7, 68 | 7.9, 7.4, 7.2 |
| CPU-s per million deliveries at 400,000 messages/s | 2.72, 3.00, 3.06 | 3.08, 2.98, 3.08 |

The median of the highest rate rose by 12%. At the fixed rate it saves no CPU time.

## Compression by itself

d3cc6dc against its parent: 16 members, TLS, 300,000 FIX messages/s for 25 s, alternated.

| | Without | Zstandard |
| --- | --- | --- |
| Bytes on loopback | 51.1, 50.1, 49.9 GB | 19.2, 19.8, 19.7 GB |
| p99 | 12.3, 12.5, 11.5 ms | 16.1, 15.0, 14.5 ms |
| CPU-s per million deliveries, with the JIT's warm-up | 4.69, 4.63, 4.64 | 5.15, 5.25, 5.31 |

It cut the traffic 2.5 times, and cost 13% more CPU time and 3 ms. On loopback that is a loss. That
commit still created a context for each block; see [compression](compression.md).

## Earlier series

### 19e52bd against the baseline

`scenarios/baseline_32.json`: 32 members, TLS, no archive, 300,000 FIX messages/s of 395 B on average.
Three runs each, alternated, each commit with its own runner. Latencies are the worst member's.

| | `baseline` | 19e52bd |
| --- | --- | --- |
| Exit code | 3, 3, 3 | 0, 0, 0 |
| Compression ratio | none | 2.93 to 2.94 |
| Start and formation | 5.8, 4.3, 4.1 s | 10.0, 9.3, 9.2 s |
| Time under load with p99 above 1 s | 30, 16, 18 s | none |
| p50 from 10 s on | 121, 16, 17 ms | 11, 12, 11 ms |
| p99 from 10 s on | 14,630, 2,785, 4,362 ms | 26, 26, 24 ms |
| p99 while three modules are swapped | 250, 369, 342 ms | 45, 42, 39 ms |
| p99 in a swap whose leader is killed | 646, 422, 524 ms | 110, 127, 111 ms |
| CPU-s per million deliveries, under load | 2.95, 2.94, 2.96 | 2.82, 2.88, 2.87 |

The gain is in the start, the swaps and the crash. The baseline's p99 is its warm-up: in their last
seconds, both versions have a p99 of about 20 ms. The CPU time at this rate barely changed, although
the new figure excludes the warm-up before the join.

### c3f2dd6 against the peers and the relay

Commit c3f2dd6, incompressible payloads of 782 B on average, uniform senders. Baton's rate is the result
of `baton benchmark --warm-up 3 --duration 8`, so its p99 is below 100 ms. "Plain" adds `--no-tls
--archive-members 0`, which matches the peers.

The peer is the stack of JGroups 5.5.7 that had been fastest at that size: SEQUENCER2 at 8 and 32
members, and SEQUENCER at 100. It ran a closed loop without a latency limit, and is credited with its
best phase. Aeron Cluster had been slower, and was not run again. The relay forwards frames of 1 MiB
down striped TCP trees, and does nothing else.

| Members | Relay | Peer (p99) | Baton, plain (p99) | Times the peer | Target | Of the relay | CPU-s per million, peer and Baton |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8, with steal time | 1,826,000 | 370,000 (43 ms) | 567,000 (56 ms) | 1.5 | 2 | 31% | 5.05, 2.31 |
| 8 | 2,223,000 | 621,000 (26 ms) | 919,000 (19 ms) | 1.5 | 2 | 41% | 4.38, 1.52 |
| 8 | 2,394,000 | 714,000 (23 ms) | 981,000 (19 ms) | 1.4 | 2 | 41% | 4.04, 1.43 |
| 32, with steal time | 770,000 | 131,000 (419 ms) | 414,000 (92 ms) | 3.2 | 5 | 54% | 7.19, 1.96 |
| 100 | 284,000 | 37,700 (717 ms) | 125,000 (77 ms) | 3.3 | 10 | 44% | 7.17, 2.46 |

**All three targets are missed**, and so is that of 1.0 CPU-s at 32 members. A first pair at 8 members
gave 874,000 against 203,000. We do not count it, because the hypervisor stole 584 CPU-seconds during
that series. On 20 cores of another machine, code from half an hour earlier had held 1,222,000 against
the peer's 515,000. We did not find out whether the code or the machine made that difference.

Further single runs:

| Run | Messages/s | p99 | CPU-s per million |
| --- | --- | --- | --- |
| 8 members, TLS and three archives on one disk | 431,000 | 18 ms | 3.00 |
| 32 members, the same | 274,000 | 76 ms | 3.10 |
| 100 members, the same | 64,300 | 88 ms | 4.35 |
| 32 members, plain, with the optimizing compiler, which that commit disabled at this size | 440,000 | 51 ms | 1.89 |
| The same at a fixed rate; the target is 2.5 ms | 50,000 | 8.8 ms | 14.5 |

## After the fixes for 1,000 machines

One run of `tcp_32.json` at 6dacce9 had a p99 of 5.6 s, with 11% steal time. To rule out a regression, we alternated two commits on an otherwise
idle machine, without the control run. We did not alternate `one_machine_400.json`, which fell from 140,000 to 131,000 messages/s on the same seed.

| Commit | p50, ms | p99, ms | CPU-s per million deliveries |
| --- | --- | --- | --- |
| c5901ee | 35, 31, 22 | 763, 142, 71 | 2.77, 2.76, 2.80 |
| 6dacce9 | 26, 30, 27 | 115, 338, 88 | 2.79, 2.78, 2.81 |
