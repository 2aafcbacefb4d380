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

## A delegate's young collections

A busy delegate stopped for 8 to 15 ms about once a second, which set the p99. We had suspected the roots of a JVM with 11,000 classes. The profile showed
that 76% of a pause copied survivors: 4 to 6 MB of small objects, about 14 for each block of the [repair tail](skipping-ahead.md). The tail was always full, by design.

| Option | Result |
| --- | --- |
| Promote survivors at once (not built) | The old generation would fill in under a minute, and a full collection takes 70 ms or more |
| Pack the tail into large buffers with a primitive index (not built) | One more copy of every block on the protocol thread |
| Drop what every member has consumed (chosen) | 2.2 to 3.0 ms instead of 8.5 to 15.7, with 20 members on 4 hosts at 100,000 FIX messages/s. A checkpoint already named that slot |

A first version also dropped what a departed node still needed: a leaver that was cut off for 4 s had to skip, and `DepartureTest` failed. After a node's departure,
and while any member lags, the tail therefore fills as before, and the long pauses return. Packing it would end that too.

## Code that stayed in the first tier

A fifth of a delegate's protocol thread ran C1 code, 20 s into the load. With an AOT cache, a method starts in C1 without a profile. If the training run has
compiled it with C2, it moves there at its first notification. Otherwise it needs 50,000 calls. So `Tier2InvokeNotifyFreqLog=16` kept everything that runs once for each slot
in C1 for over a minute, and the training run had a delegate for only 1.5 s.

| `Tier2InvokeNotifyFreqLog` | Samples of the protocol thread in C1 code | C2 in a follower, for each jar |
| --- | --- | --- |
| 16 | 22% (one delegate, at a lower slot rate) | None above the noise |
| 11, the default | 11 to 12% | 33 to 60 ms |
| 13, and a trained leader (chosen) | 13 to 16% | 6 to 54 ms |

Crowded machines keep 16. Transparent huge pages changed no pause.

## The warm-up starved its compilers

Once slots were self-clocked, 20 processes on 16 cores took 73 to 83 s to start instead of 24. The warm-up's three delegates ran at nice -5, and the compilers at 7, so 65% of
their time was in the interpreter. The JVM also drops a queued compilation whose method has not run for 50 ms, so the warm-up ended with the node's code not compiled: a successor
compiled 660 methods in its first 400 ms. The warm-up's members now have the compilers' priority, and run 250 small rounds besides the large ones. In a run with nice 10 instead of 7, the start took 50 s on a busy machine,
the interpreter 20% of the time, and a successor compiled 46 methods in its first 200 ms. 40 processes start in 30 s on 32 idle cores.
