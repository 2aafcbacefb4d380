# The first jar

## Problem

The first jar of a run added 60 and 120 ms to its window's p99 on 40 machines, and 6 to 9 ms on four hosts. Later swaps added much less.
[The warm-up](swap-cost.md#ten-members-on-a-host) already swapped in a jar.

## Where the time went

Twelve members on six cores of a busy machine, with the options of a shared host, an AOT cache and 100,000 or 120,000 FIX messages/s. Each figure is from one run.
With ten of them on one host, the first jar's window had a p99 of 24 ms, later swaps' 10 to 13, and other seconds 7.

| A follower's CPU time in the second after the request, ms (async-profiler) | First jar | Next two | Built-in |
| --- | --- | --- | --- |
| C2 | 49 | 22, 23 | 3 to 17 |
| C1 | 26 | 13, 14 | 4 to 8 |
| Defining the jar's 85 classes, a third of it to rewrite their loops | 24 | 18, 18 | |
| Inflating the jar, and two signature checks | 11 | 9, 9 | 3 to 4 |
| The protocol thread, of which new TLS connections took half for the first jar | 18 | 8, 8 | 5 to 8 |
| TLS handshakes on other threads | 5 | | |
| The scenario's reporter | 5 | 0, 1 | 1 to 2 |

So ten members needed 1.4 CPU-seconds within half a second, which is three cores, and **half of it was compilation.** A trace of the scheduler showed delivery and sending threads waiting 3 to 13 ms behind them.
On 40 machines, the compilers of a healthy host waited for 0.5 to 0.75 cores in the two seconds with a jar, against about 0.1 in others.

The compile log named three causes:

- The warm-up's one swap loaded the jar while the compilers' queues were long. The JVM drops a queued method that has not run for 50 ms, and other methods stayed just below a threshold.
  The first real jar compiled them in every process at once: the class file library, the inflater, the certificate path and the curve.
- The search for the removed types of SPI 1 ran a regular expression over every byte of every class, which made C2 compile the matcher.
- The scenario runner built its first jar, and decoded its first outcome, on the members' cores. Each reporter inspected a class of list that the warm-up's three-module swaps had not used.

## Changes

| Change | Effect |
| --- | --- |
| The warm-up waits for the compilers, and then verifies and loads its jar 24 times | A follower's C1 time for the first jar fell from 30 to 10 or 11 ms. The class file library's large methods left the C2 log |
| `String.contains` replaces the regular expression | The matcher left the C2 log |
| The runner builds, signs and decodes a sample before the load, and its JSON uses the declared types | The reporter's time fell from 4.2 to 1.3 ms. A real group does not gain from this |
| An archive collects the pending swap's hashes once for each state, not in each turn | That had taken 6 ms of a swap on its protocol thread |

**Their latencies were measured only together.** A quiet 32-core machine ran `four_hosts.json` for 50 s, without reshuffled senders, and with a swap every 3 s from second 14, eleven of twelve with a jar.
Runs alternated. There were no control runs; a second without a swap had a p99 of 10 to 16 ms with both builds, apart from a few outliers.

| The worst member's p99 in the window, ms | Before (87186f73) | After |
| --- | --- | --- |
| First jar | 26.6, 26.1, 27.0 | 15.2, 17.3, 14.4 |
| Second jar | 24.5, 14.9, 16.4 | 13.6, 14.6, 15.1 |
| Third jar | 14.8, 15.0, 16.3 | 13.7, 16.0, 15.5 |
| A built-in module | 18.9, 13.4, 15.7 | 15.9, 13.1, 17.0 |
| The compilers' cores from second 10 | 1.09, 1.04, 1.07 | 0.82, 0.82, 0.85 |
| CPU-s per million deliveries | 1.22, 1.19, 1.20 | 1.13, 1.11, 1.12 |
| The time for which the machine's CPUs waited for the host's, s | 48, 16, 8 | 4, 2, 2 |
| The start of 40 processes, s | 40.5, 37.5, 37.7 | 35.4, 36.5, 39.6 |

The earlier build met more waiting, which may explain a part of the CPU figure, but not a first jar that is the same in all three runs.

A second comparison had the file's seven swaps, 3 s apart from second 12, and lasted 33 s. Its first pair waited 81 and 38 s for the host, and the others under 5.

| The worst member's p99 in the window, ms | 0.4.0 | bada88ff |
| --- | --- | --- |
| First jar | 24.5, 19.3, 16.0 | 17.7, 13.2, 14.9 |
| Second jar | 18.1, 12.5, 15.9 | 14.6, 13.6, 16.1 |
| Third jar | 26.9, 13.6, 16.5 | 14.9, 12.7, 14.5 |
| Order, built in | 26.7, 15.4, 12.8 | 13.4, 12.3, 13.0 |
| Multicast, built in | 18.7, 11.5, 17.3 | 11.9, 12.3, 13.2 |
| Detector, built in | 17.7, 11.9, 11.7 | 13.0, 12.3, 12.4 |
| All three, built in | 26.9, 16.3, 16.5 | 21.0, 13.8, 20.7 |

In the two quiet pairs, the seconds between the windows had about 12 ms. So a jar adds about 1 to 4 ms, and one built-in module 0 to 1.
**The swap of all three modules is now the worst,** with 2 to 9 ms. We did not profile it, and no control run shows how much of that is the seed's bursts.

On 40 machines, one run of bada88ff had a p99 of 127 ms in the first jar's second, 85 to 107 in those of later swaps, and 70 to 85 around them. **The goal of 10 ms is missed there.**

## What did not help

In the same six runs, the last eight jars took turns with four scheduling policies. Each row has twelve windows.

| The compilers and the loading threads | Median p99, ms | Range |
| --- | --- | --- |
| As they are, with the compilers at nice 7 | 14.9 | 12.9 to 20.5 |
| `SCHED_BATCH` with a slice of 20 ms, so that any waking thread preempts them | 15.0 | 12.5 to 23.7 |
| The same, and a slice of 0.5 ms for the delivery and codec threads | 14.3 | 12.6 to 19.5 |
| `SCHED_IDLE` | 13.4 | 11.8 to 20.3 |

`SCHED_IDLE` gains about 1.5 ms. We again rejected it: on a saturated host such a thread runs once in seconds, and a safepoint waits for it.

| Other attempt or guess | Result |
| --- | --- |
| Compile every method after 8 calls (`Tier3InvocationThreshold`), and drop no queued one | The start took 124 s instead of 36, and C1 was still behind 25 s into the load. A change of the state was no faster |
| Deoptimization | A jar caused 4 to 26 traps in a delegate, and at most 4 in a follower |
| Safepoints | Only young collections |
| The disk: `fstat` before each write dirties the inode | A C loop took 263 to 364 µs for a write and its sync without it, and 300 to 352 with it |
| Starting a thread blocks the protocol thread | A delegate starts about one a second. 2 of 21 waits were over 0.25 ms, and the longest was 1.2 |

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A swap changes the group's state three times, and that code is cold | Each change takes a delegate 2 to 3 ms of CPU time with 12 members. Then every follower takes 1 ms at the same moment, before it delivers again. A lower compile threshold did not shorten them |
| With 400 members, a change costs a delegate more | About 5 ms in the simulator with C1 code. The largest parts are the modules' `onState`, and encoding the state for a successor, with all members several times. A follower takes 0.3 ms |
| A jar still costs a follower 75 to 115 ms | 20 to 25 define classes, about 12 open TLS connections, and 25 to 50 are the compilers, of which 15 to 25 also occur with a built-in module. A host could share the jar through its node's memory, which saves the connections |
| Code that runs once for each slot reaches C2 only after the join | In the first 25 s of load, C2 compiles 150 to 230 methods in a follower and over 800 in a delegate. Under a tenth are recompilations. The compilers take 1.2 of about 12 cores on four hosts |

An earlier C2 moves a part of that into the warm-up. These runs followed those of bada88ff above, on the same machine.

| `Tier2InvokeNotifyFreqLog`, with 4 more for back edges | 13 (kept) | 11 |
| --- | --- | --- |
| The compilers' cores from second 10 | 1.36, 1.24, 1.15 | 0.94, 0.94, 0.94 |
| CPU-s per million deliveries | 1.21, 1.15, 1.15 | 1.12, 1.11, 1.10 |
| The run's p99, ms | 14.5, 12.2, 12.9 | 14.0, 13.6, 13.1 |
| The first jar's window, ms | 17.7, 13.2, 14.9 | 18.6, 14.7, 14.6 |
| The start of 40 processes, s | 42, 39, 38 | 46, 45, 43 |

It saves 4% of the CPU time in the first half minute, shortens no latency, and lengthens each start by 5 s. It may help a slow machine, whose compilers take a fifth of its cores; we did not test one.
