# The member's JVM

## Problem

32 members on 32 cores needed 15 s or more under load before they kept up, and refused sends meanwhile.
The optimizing compiler (C2) took half of the machine in that time: 8 to 9 CPU-seconds per member.

All figures are **single runs** on virtual machines with AMD EPYC cores, one member per core, TLS, Zipf
senders and 300,000 incompressible messages/s, unless stated. CPU times of the compiler repeat well.
Latencies do not: two runs that differed only in a profiler had start-up backlogs of 2 and 7 s.

## Compiler options, without a warm-up

32 members on an otherwise idle machine, each with an AOT cache. That day's data path could barely carry
this load, so every run was still overloaded after 22 s. The last column is from seconds 16 to 22.

| Options | C2 per member, to 20 s | CPU-s per million deliveries |
| --- | --- | --- |
| Defaults | 8.3 s | 3.36 |
| First tier (C1) only | 0 | 2.96 |
| C2 thresholds times 20, or times 100, in the training run | 9.0 s, 8.8 s | 2.93, 2.94 |
| Times 20, and `AOTCompileEagerly` | 9.3 s | 3.01 |
| Compiler threads at nice 10 | 5.9 s, unfinished | 2.58 |
| Times 20, and less inlining and fewer loop passes | 3.3 s | 2.76 |

The wrong guess was that a process would compile with C2 only what the training run had. The compile log
shows every method with a stored profile moving up early instead. A higher nice value only postpones the
work. Less inlining removes it.

## With the warm-up

`Baton.warmUp` moves compilation before the join. 12 members, 200 rounds of warm-up:

| AOT cache | Inlining | Start | C2 before, and in 12 s after the join | Last second with p99 above 200 ms | CPU-s per million deliveries |
| --- | --- | --- | --- | --- | --- |
| No | Default | 17 s | 4.5 s, 3.4 s | 10 | 2.79 |
| No | Less | 15 s | 3.2 s, 1.9 s | 8 | 2.79 |
| Yes | Default | 16 s | 7.8 s, 2.4 s | 7 | 2.83 |
| Yes | Less (chosen) | 12 s | 3.6 s, 1.0 s | 2 | 2.86 |
| Yes | Less, and C2 only after 2^16 calls | 11 s | 0.8 s, 0.8 s | 3 | 2.96 |

The last row is `-XX:Tier2InvokeNotifyFreqLog=16 -XX:Tier2BackedgeNotifyFreqLog=19`. With an AOT cache, it
limits C2 to the hottest code without a list of methods that someone would have to maintain. With 36
members on 12 cores, at 150,000 messages/s without TLS, it cut the delivery threads from 2.4 to 1.6 cores
and the protocol threads from 8.0 to 7.6, against C1 alone. But C2 still took a core after 12 s, and the
p99 was 254 ms against 71.

The rows without a cache were an accident. The training run had a temporary directory on its class path,
and the JVM rejected the cache once that was deleted, with only a warning in each member's log.

The daemon's `warm-up` is off by default, because it also delays the restart after an outage. Scenarios
restart members from spare processes that have warmed up before the run. At 300,000 messages/s in a group
of 8, such a member was in the view after 0.3 s.

The warm-up's private group can itself fail. On two busy cores, class loading silenced one of its members until it was
evicted, and the process did not start: in about a tenth of the training runs on 400 machines, and in 10 of 14 starts
that we starved on purpose. A warm-up now makes up to three attempts.

## The collector

A young generation of 32 MB was a mistake. The busiest sender's unaccepted messages overflowed the survivor
space, and its heap reached 770 MB in 13 s. With 80 MB and survivor spaces of 16 MB, no heap in a group of 8
kept more than 19 MB, and pauses had a median of 3.5 ms and a maximum of 7.7 ms. Pre-touching the heap came
with that change, and was not measured by itself. A member then has about 255 MB of anonymous memory under
light load, which is just at the target of 256.

At 85,000 messages/s without TLS, nothing else made a difference:

| | p99 | CPU-s per million deliveries |
| --- | --- | --- |
| Serial collector (chosen) | 12.4 ms | 9.6 |
| With compact object headers and transparent huge pages | 13.2 ms | 9.5 |
| ZGC | 13.6 ms | 9.6 |

The protocol thread spent 41% of its time in the kernel there, 36% in C2 code, and 8% in C1 or interpreted
code. The rest of the cost is the number of frames and wake-ups, which no JVM option changes.

## Thread priorities

With one member per core, a protocol thread that is ready waits behind other members' delivery and compiler threads, and each
hop of a block pays that wait. 32 members at 300,000 messages/s, on a machine with varying steal time:

| Change | p99 of each run, ms |
| --- | --- |
| None | 32, 39, 27, 31 |
| Priority for the protocol thread | 31, 29 |
| [Slots at least 3.2 ms apart](order-overlay.md) | 43, 31 |
| Both | 18, 22, 28 |

We concluded that neither change gains anything by itself, from one payload. The next comparison with the baseline used
FIX, and its p99 had risen from 25 ms to between 621 and 747 ms. The spikes ended after about 20 s, and the time to acceptance stayed
low, so callbacks were waiting for a core. These runs lasted 24 s and were alternated, except for the first row's FIX runs,
which were full runs of `baseline_32.json`:

| Nice value of callbacks, and of compilers | p99 with FIX, ms | p99 with incompressible payloads, ms |
| --- | --- | --- |
| 7, 7 | 394, 267 | 34, 36, 60 |
| 7, 19 | 359, 275 | |
| 3, 12 | 24, 30 | |
| 0, 0 | 15, 23 | |
| 0, 7 (chosen) | 14, 32 | 36, 39, 52 |

Our guess was that callbacks competed with the compilers, but the second row refutes it. Callbacks now have the lower
priority only above two members per core. The compilers' lower priority shows no gain in these runs.
