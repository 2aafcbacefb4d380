# Comparisons with the baseline, the peers and the relay

Each table is from a virtual machine with 32 AMD EPYC cores that ran nothing else, over loopback. Its
host had other tenants. Every invariant held in every run of Baton.

## Against the baseline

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

## Against the peers and the relay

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

## Compression by itself

d3cc6dc against its parent: 16 members, TLS, 300,000 FIX messages/s for 25 s, alternated.

| | Without | Zstandard |
| --- | --- | --- |
| Bytes on loopback | 51.1, 50.1, 49.9 GB | 19.2, 19.8, 19.7 GB |
| p99 | 12.3, 12.5, 11.5 ms | 16.1, 15.0, 14.5 ms |
| CPU-s per million deliveries, with the JIT's warm-up | 4.69, 4.63, 4.64 | 5.15, 5.25, 5.31 |

It cut the traffic 2.5 times, and cost 13% more CPU time and 3 ms. On loopback that is a loss. That
commit still created a context for each block; see [compression](compression.md).
