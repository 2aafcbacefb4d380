# Figures of earlier releases

These figures were in [Performance](../../docs/performance.md) until 0.4.0. That page keeps the old ones that nothing has replaced.

## A development build of 0.4.0: faults

Two runs of `scenarios/host_faults.json` on 32 cores: 40 members on five hosts at 300,000 FIX messages/s, with 16 MiB of application state. The p99 without faults was 11 and 19 ms, and the second run had more steal time.
A [stall](../../docs/scenarios.md#limits) is what the fault adds to the highest latency of the unaffected members. The release's figures are from other runs.

| Event | Stall, ms | 0.3.0 | Goal |
| --- | --- | --- | --- |
| A delegate is paused for 1 s | 208, 302 | 450 to 510 | 150 |
| The leader is paused for 1 s | 182, 182 | 330 to 390 | 150 |
| An archive member is paused for 1 s | 25, 40 | | 150 |
| A delegate is killed | 70, 52 | 110 to 310 | 50 |
| The leader is killed | 62, 72 | 210 to 450 | 75 |
| The leader leaves | 37, 55 | 130 to 220 | 25 |
| The leader's host is killed in a swap | 66, 88 | 150 to 170 | 100 |
| Ten members rejoin | 67, 122 | 200 to 450 | 50 |

## Development builds of 0.4.0, before the short path

Single runs on 32 cores, with TLS, the archive and FIX payloads.

| Scenario | Result |
| --- | --- |
| `four_hosts` | The full 300,000/s, with every invariant. Its p50 is 32 ms, and the worst swap adds 406 ms to the p99, against 2 |
| `starved_hosts` | The full rate, with a p99 of 72 ms during the faults and 60 ms outside. The starved leader is replaced in 0.6 s |
| `overload` | Goodput falls to 67% of its peak, against the file's 70% |
| The even split of `faults_at_peak`, three runs | Sends resume after 7.6 to 10.5 s, against 2. Release 0.3.0 took 7.7 to 8.9 s |

## Release 0.3.0

Both measurements use 32 cores, TLS, the archive, and FIX payloads of 395 B that compress 3 times. No other figure has been measured again.

One run of `one_machine_400` kept every invariant, and evicted no healthy member. It delivered 182,000 of 300,000 messages/s, with a p99 of 59 s,
and refused 1.1% of the sends. Swaps took 1.4 to 2.2 s.

`bin/baton benchmark --members 16 --members-per-host 4 --payload fix --rate 300000`, three alternating runs:

| | p50, ms | p99, ms | CPU-s per million deliveries |
| --- | --- | --- | --- |
| 0.2.0 | 9.4, 10.3, 14.8 | 16.6, 18.5, 30.7 | 1.85 to 2.15 |
| 0.3.0 | 13.6, 14.2, 15.5 | 22.4, 22.7, 25.8 | 1.91 to 1.95 |

## Development builds of 0.2.0

Each row is one run of `bin/baton scenario run` on the named commit, with TLS, the archive and FIX payloads.

| Scenario | Commit | Result |
| --- | --- | --- |
| `market_open_400`, 40 eight-core machines with up to 31% steal time | 2f89b18 | Every invariant, swap and eviction limit holds, and the longest gap is 253 ms. The burst of 650,000/s gets 303,000 to 551,000/s. p99 outside it is 868 ms, against 80 |
| `slow_hosts`, 32 cores | 5596bb2 | Fails: one slow host does not catch up before the end, and another is evicted |
| Half of `one_machine_400` on 16 cores, without events | [dense-machines](dense-machines.md) | Reaches 300,000/s after 26 s, and then has a p99 of 290 to 350 ms, against 100 |

`bin/baton benchmark --members 16 --payload fix --rate 300000`, three alternating runs on 32 cores:

| | p50, ms | p99, ms | p99 to acceptance, ms | CPU-s per million deliveries |
| --- | --- | --- | --- | --- |
| 0.1.0, which delivers before the sync | 4.3 to 4.7 | 10.0 to 10.3 | 15.5 to 17.0 | 4.5 to 4.6 |
| 552793c | 11.5 to 12.6 | 22.2 to 23.9 | 20.7 to 23.5 | 4.5 to 4.6 |

## Release 0.1.0

All following figures are of release 0.1.0, and have not been measured again.

- All machines are virtual, and share their hosts. Latencies near saturation vary severalfold between runs.
- Runs use TLS, three archive members and Zipf senders, unless stated. Every invariant held, unless stated.
- *FIX* payloads have a mean of 395 B, and compress 2.8 to 3.1 times. *Random* ones have 782 B, and do not compress.
- Latency runs from the scheduled send time to delivery, so it includes any wait for backpressure.

### Separate machines

One member per two-core machine, started as in [scenarios](../../docs/scenarios.md#several-machines). Their network is a tunnel that
itself takes about 0.6 cores, and their speeds differ up to twofold. Each column is one run of
`scenarios/machines_400.json`, while one member's metrics and page were polled every second.
Latencies are the median over seconds and members, with the worst member of each second in parentheses.

| FIX | Target | 40 machines, at commit 5d4aa3d | 400 machines, at commit 366e7e1 |
| --- | --- | --- | --- |
| 300,000/s, default modules: p50 | | 33 ms | 69 ms |
| p99 | 80 ms | 63 (91) ms | 123 (183) ms |
| 300,000/s under `grid`, with four swaps: p99 | 80 ms | 85 (117) ms | 459 (799) ms |
| Duration of five swaps at that rate | 2 s | 0.3 to 0.5 s | 0.9 to 1.3 s |
| What the worst swap adds to the p99 of a control run | 5 ms | Nothing measurable; 497 ms on another set of machines | No control run |
| Delivered during 10 s of 600,000/s, under `grid` | All | 385,000/s | 330,000/s |
| The backlog of that burst | None | Cleared after about 30 s | Remained after 40 s |
| Worst member's p99 outside the burst, with that backlog | 80 ms | 7.8 s | 28 s |
| Duration of two swaps during that overload | 2 s | 1.3, 1.4 s | 1.3, 3.4 s |
| Removal of a leader that falls silent in the last swap | 5 s | 3.2 s | 2.7 s |
| Exit code | 0 | 3 | 3 |

The *relay* is a C program that forwards bytes down eight TCP trees, and does nothing else.

| Random, saturated, uniform senders | Relay | Baton | Share; the target is 70% |
| --- | --- | --- | --- |
| 40 machines, at commit 5d4aa3d | 162 MB/s | 110,000/s, 86 MB/s | 53% |
| 400 machines, at commit cecd979 | 115 MB/s | 108,000/s, 84 MB/s | 73% |
| 1,000 machines, at commit b78719f | 51 MB/s | 48,000/s, 37 MB/s | 73% |

A run with faults has a 5 ms round trip, 0.05% loss, 1 s pauses of a quarter of the members in a detector swap, a partition of a tenth, and
one machine's power loss. Every invariant held at 300,000 FIX messages/s offered. The worst member's p99 was 524 ms on 400 machines (cecd979), and 6.4 s on 40 (5d4aa3d).
Only on 400 was the power loss aimed at a swap, and only there did the partitioned members rejoin.

#### Growth with the group

| Median member | 40 machines | 400 machines | 1,000 machines |
| --- | --- | --- | --- |
| Cores, and FIX messages/s | 2, 300,000 | 2, 300,000 | 1, 50,000 |
| p50 and p99, ms | 33, 63 | 69, 123 | 122, 220 |
| Idle time of the machine | 26% | 42% | 58% |
| Resident memory, with retained blocks | 286 MB | 300 MB | 272 MB |
| Sockets | 83 | 109, in an earlier run | 94; up to 2,256 |

A member's data traffic does not depend on the size of the group. On paper, the coordinators rule out 10,000 members. Each
would receive 25,000 reports a second, and a new one would need 10,000 handshakes. The timeout for a stalled log grows by
1 ms per member, which alone would exceed the 5 s for a removal. Reports and elections would need a tree.

### One machine

32 AMD EPYC cores and 128 GiB, with one process per member. A cell has the worst member of three runs: with the file's
seed, `--seed 2` and `--seed 3`. The hypervisor stole 5 to 13% of the first, and none of the others. `one_machine_400` ran once.

```sh
bin/baton scenario run scenarios/tcp_32.json --output-directory /tmp/tcp_32
```

| Scenario | Offered | Delivered, thousand/s | p50, ms | p99, ms | Exit codes |
| --- | --- | --- | --- | --- | --- |
| `tcp_32`: 32 members, no archive | 300,000/s, random | 288, 300, 300 | 367, 18, 15 | 5,600, 60, 39 | 3, 3, 3 |
| `one_machine_400`: 400 members as 8 hosts | 300,000/s, FIX | 131 | 7,600 | 68,000 | 3 |
| `detector_storm`: 100 members | 30,000/s, FIX | 30, 30, 30 | 174, 54, 54 | 468, 93, 91 | 3, 0, 3 |
| `faults_at_peak`: 32 members, 9 s without a majority | 300,000/s, FIX | 265, 274, 276 | 558, 510, 535 | 3,900, 3,300, 4,400 | 3, 3, 3 |

| Scenario | Missed limits |
| --- | --- |
| `tcp_32` | A p99 of 25 ms. The worst swap adds 6,300, 61 and 63 ms to the p99, against 5, and 312, 21 and 11 ms to the longest gap, against 10 |
| `one_machine_400` | The rate, and so the limits on latency and refusals. Swaps take up to 3.8 s, against 2 |
| `detector_storm` | A p99 of 100 ms on every member within 5 s of each fault |
| `faults_at_peak` | That recovery time, and no refusals. Sends resume 5.4 to 5.7 s after an even partition, against 2. Joins take 12 s, against 10; in the first run, one joiner never met the p99. Stalls are 121 and 231 ms against 100, and 380 against 250; a backlog made the other six unmeasurable |

Those runs are from commit 6dacce9. Commit 112b2c2, which changes the limits on handler time, has one run of each without steal time.
They were not alternated with the others, so they show no gain. Every invariant held.

| Scenario | Delivered, thousand/s | p99, ms | Exit code |
| --- | --- | --- | --- |
| `tcp_32` | 300 | 23 | 3 |
| `one_machine_400` | 162 | 61,000 | 3 |
| `detector_storm` | 30 | 94 | 0 |
| `faults_at_peak` | 276 | 2,300 | 3 |

With heavy steal time, `tcp_32` falls behind: its p99 reached 16 s ([comparisons](comparisons.md)).

### What limits it

| Setting | Roofline | Baton | The difference |
| --- | --- | --- | --- |
| TCP on one machine | The relay: 0.7 CPU-s per million deliveries | 1.75 at 32 members; the target is 1.0 | Wake-ups for slots and votes, checksums, and the callback, which checks each payload. The protocol thread spends 63% of its time in the kernel |
| 400 members on 32 cores | 300,000/s leave 0.27 CPU-s per million | 0.41 to 0.56 | Every member runs the protocol, which takes 11 to 13 cores. A delivery takes another 140 to 200 ns |
| Two-core machines | The relay's bytes would carry about 900,000 FIX messages/s | 330,000 to 390,000 | CPU time for the tunnel, decompression and TLS. The slowest machines pace the group |

At 50,000 random messages/s, 32 members had a p99 of 13 to 17 ms on an earlier commit, against a target of 2.5 ms.

The profiles and the attempts are in `wake-up-cost.md`, `dense-machines.md`,
`separate-machines.md` and `swap-cost.md`.

### Time to acceptance

```sh
bin/baton benchmark --members 24 --members-per-host 8 --rate 300000 --payload fix --warm-up 6 --output-directory /tmp/archive
```

With three archive members on one disk of an idle 32-core machine, p99 was 10 to 12 ms to delivery and
17 to 22 ms to acceptance, in three runs. The target is 1.5 times the former.

### Operations

| Operation | Cost | Method |
| --- | --- | --- |
| `baton status`, in total | 0.54 to 0.68 s; 1.1 to 1.7 s until its [cache](../../docs/installation.md#the-start-up-cache) exists | 12 calls from an eight-core machine, during the run on 400 machines |
| Largest latency at another member during a graceful leave | 10 to 20 ms; 30 to 74 ms if the leader leaves | A small local group ([member-daemon](member-daemon.md)) under light load |

## The local socket and the monitor

These were on the manual's pages of the local socket and of monitoring.

### The Python client, in release 0.1.0

The Python figures are of protocol version 1: ranges of three runs on 20 cores of a 32-core virtual machine whose other cores were busy. Payloads are
random, so the compression ratio is 1.

`python3 clients/python/benchmark.py round-trip` runs three daemons on one host, with TLS and archives.
One Python client sends, and all three check every byte. The rate has up to 8 MiB or 10,000 messages in
flight. The latency, from the send to its delivery at the sender, has one.

| Payload | Messages/s | MB/s | p50 latency, ms | p99 latency, ms |
| --- | --- | --- | --- | --- |
| 200 B | 170,000 to 176,000 | 34 to 35 | 0.95 to 0.99 | 2.1 to 2.2 |
| 2,000 B | 75,000 to 87,000 | 151 to 175 | 0.61 to 0.86 | 1.5 to 1.8 |
| 64 KiB | 3,400 to 4,500 | 226 to 294 | 0.99 to 1.10 | 3.2 to 3.6 |
| 1 MiB | 193 to 253 | 203 to 265 | 3.8 to 5.3 | 6.4 to 9.4 |

A Python client that only receives 200 B messages and checks their order reads 392,000 to 614,000 per
second (`benchmark.py receive`).

### The socket server, in release 0.3.0

`DeliveryBenchmark`: one memory-only member, and a reader in the same JVM. One run on 3 shared cores:

| Payload | Deliveries/s | MB/s |
| --- | --- | --- |
| 200 B | 2,110,000 | 421 |
| 2,000 B | 412,000 | 823 |
| 64 KiB | 9,930 | 651 |

### The monitor, in release 0.1.0

In three 3 s windows each, on the leader of 6 members that
ordered 300,000 random 200-byte messages per second (`--rate 50000 --memory-only`, TLS, 20 cores):

| Observer | CPU cores | Mean send latency |
| --- | --- | --- |
| None | 1.05 to 1.21 | 1.0 to 1.4 ms |
| The page's data and `/metrics`, each 4 times a second | 1.14 to 1.22 | 1.0 to 1.1 ms |
| `baton tail --json` | 1.07 | 0.8 to 1.0 ms |

## 1,000 simulated members, before release 0.1.0

`LargeGroupTest`, once memory-only and once with an archive, in virtual time.

| Step | Range of the two runs, at commit bc485a9 |
| --- | --- |
| 999 members join concurrently through one seed | 5.18 to 5.27 s |
| Swap of the order, the multicast, the detector | 0.11 to 0.13, 0.12 to 0.13, 0.32 to 0.34 s |
| Removal of a leader that crashes silently in a swap | 2.31 to 2.34 s |
| Removal of 50 silent crashes, which include all coordinators | 3.78 to 3.79 s |

## Figures that the last builds of 0.4.0 replaced

Latencies are the worst member's, in ms, on one 32-core machine unless stated. CPU is CPU-seconds per million deliveries.

### Four hosts

Forty members on four hosts, at 300,000 FIX messages/s with microbursts. Each cell has seeds 51, 52 and 53. The second command evaluates the control run, which has no swaps.

```sh
bin/baton scenario run scenarios/four_hosts.json --seed 51 --output-directory /tmp/four_hosts
bin/baton scenario check /tmp/four_hosts/control    # after removing the events and limits from its scenario.json
```

| Control run | p50 | p99 | CPU | Refused sends, of 21 million | Steal time, % |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 26.5, 22.7, 26.4 | 294, 52.4, 89.7 | 1.23, 1.17, 1.18 | 25, 66, 12 | 1.5, 0.1, 0.1 |
| d9e68acc | 4.5, 7.9, 5.4 | 11.9, 25.4, 12.7 | 1.25, 1.29, 1.27 | 1, 3, 0 | 0.1, 11.3, 3.0 |
| Goal | 4 | 8 | 0.6 | 0 | |
| Roofline | 2.3, 2.4, 2.5 | 3.4, 3.6, 3.7 | | | |

Every run delivered the full rate without an eviction, and exited with 3. A delivery takes 7% more CPU time than in 0.3.0.
The *roofline* is a C program that orders, votes and syncs the same 42 MB/s on four nodes of the same machine, without TLS, compression or followers.

| [Stage](../../docs/monitoring.md#latency) on the median host, seed 51 | Queueing | Multicast | Ordering | Vote | Sync | Delivery |
| --- | --- | --- | --- | --- | --- | --- |
| p50 | 0.5 | 0.3 | 0.8 | 0.3 | 1.5 | 0.3 |
| p99 | 1.7 | 2.3 | 2.5 | 1.5 | 5.0 | 1.4 |

Named senders, subscribers and the other features of level 2 add no measurable cost while unused. These runs are the same file without events, for 40 s, with seed 51 and under 0.4% steal time.
Each build ran with its own scenario runner, and the figures include every other change between the two commits.

| | p50 | p99 | CPU | Refused sends, of 12 million |
| --- | --- | --- | --- | --- |
| 22902924, at feature level 1 | 5.3, 4.7, 4.7 | 15.8, 10.7, 10.3 | 1.37, 1.37, 1.34 | 1, 0, 0 |
| c4317b00, at level 2 | 4.6, 4.9, 4.5 | 10.9, 11.0, 10.4 | 1.30, 1.31, 1.29 | 0, 0, 0 |

### Swaps

What each swap of those runs adds to the p99 of its window, against the control run. The goal is 2 ms.

| Swap | 0.3.0 | d9e68acc | Its median | Its duration, s |
| --- | --- | --- | --- | --- |
| Detector, from the first jar | 499, 588, 966 | 13.1, −2.6, 37.3 | 13.1 | 0.84 to 0.88 |
| Order, from a jar | 341, 212, 252 | 2.3, −16.9, 11.5 | 2.3 | 0.64 to 0.65 |
| Multicast, from a jar | 225, 163, 235 | 2.7, −17.8, 7.4 | 2.7 | 0.56 to 0.60 |
| Order, built in | 58, 31, 46 | 1.5, −13.8, 7.1 | 1.5 | 0.58 |
| Multicast, built in | 161, 26, 24 | −6.9, 6.3, 9.6 | 6.3 | 0.53 to 0.54 |
| Detector, built in | 36, 34, 26 | −2.8, 8.7, 8.6 | 8.6 | 0.73 to 0.74 |
| All three, built in | 113, 73, 135 | 7.0, 16.4, 10.7 | 10.7 | 0.74 to 0.75 |
| The whole run's p99 | 261, 3,490, 409 | 14.5, 15.7, 24.5 | | |
| Its refused sends | 181, 327, 21 | 1, 0, 0 | | |
| Its steal time, % | 9.8, 6.9, 1.6 | 2.0, 5.2, 15.0 | | |

Steal time differed between each run and its control run, so the noise is as large as most of the medians.

### Faults

Three runs each of `scenarios/host_faults.json`: 40 members on five hosts at 300,000 FIX messages/s, with 16 MiB of application state.
A [stall](../../docs/scenarios.md#limits) is what the fault adds to the highest latency of the unaffected members. In the release's first run, a backlog prevented the measurement of most stalls.

| Stall, ms | 0.3.0 | 4a533748 | Goal |
| --- | --- | --- | --- |
| A delegate is paused for 1 s | –, 390, 335 | 213, 219, 225 | 150 |
| The leader is paused for 1 s | –, 382, 322 | 194, 184, 181 | 150 |
| An archive member is paused for 1 s | –, 20, 10 | 7, 20, 32 | 150 |
| A delegate is killed | –, 164, 196 | 75, 32, 52 | 50 |
| The leader is killed | –, 264, 438 | 124, 62, 66 | 75 |
| The leader leaves | 2,649, 138, 210 | 89, 63, 40 | 25 |
| The leader's host is killed in a swap | 2,105, 192, 141 | 84, 86, 76 | 100 |
| The removed members rejoin | –, 713, 825 | 175, 108, 76 | 50 |
| The p99 without faults | 17,985, 93, 35 | 31, 17, 11 | 10 |
| The longest join, s | Unfinished in each run | 11.6, 1.8, 2.2 | 10 |
| CPU | 1.25, 1.31, 1.22 | 1.40, 1.37, 1.35 | |
| Steal time, % | 21.4, 4.6, 0.0 | 9.3, 0.0, 0.0 | |

No running member was evicted. Every run missed the 5 s for the p99 to return to 10 ms after the rejoin; only the last run of 4a533748 returned, after 5.8 s.
In the third pair, a delivery takes 11% more CPU time than in 0.3.0, although the later build has a cheaper recorder in its scenario runner.

### A rolling upgrade

Three runs of `scenarios/rolling_upgrade.json` took 20 members on five hosts from commit 22902924 (feature level 1) to c4317b00, at 300,000 FIX messages/s.
The longest stalls were 145, 268 and 139 ms, against a limit of 250 and a goal of 50. No unaffected member refused a send after the first 10 s.

### 400 members on 40 machines

Single runs of commit 8ee64845, on eight-core virtual machines with round trips of 1.5 ms and seven archives, started as in [scenarios](../../docs/scenarios.md#several-machines).
The median machine had 4 to 6% steal time, and the worst 23 to 33%. The roofline ran on the same machines, before and after.

| | 300,000/s with seven swaps | `market_open_400` | Roofline, two runs |
| --- | --- | --- | --- |
| Delivered, messages/s | 299,900 | 647,000 in the burst, on every host | 300,000 |
| The median host's p50 and p99 | 33, 81 | 36, 100 | 19, 38; 25, 104 |
| The worst unaffected member's p99 | 90 | 197 in the burst, and 321 outside | 90; 137 |
| The longest swap, s | 1.0 | 1.5 | |

No running member was evicted. The swaps changed their windows' p99 by −92 to +60 ms against a control run whose windows had 73 to 194 ms. The loss of the leader's host in a swap stalled the market open for 161 ms.
That file misses two limits: 80 ms for the p99, and 5 s for the recovery, which took 9.5.

The machines decide much of this. On a set with a median steal time of 13% and up to 60%, commit f8da5dc2 delivered 518,000 of the burst's 650,000/s, and cleared the backlog 9 s after it. That build had a slower route for the log.

### Zones

`scenarios/three_zones.json` runs 18 members on nine hosts at 50,000 FIX messages/s, with an emulated delay of 2 ms between hosts, and cuts off each zone in turn. One run of commit c4317b00, on 16 cores of a busy machine, lost nothing.
Each zone had the leader when it was cut off, and the others stalled for 241, 335 and 275 ms, against a goal of 250. The rejoins of six new processes stalled them for 417 to 478 ms.

### 400 members on one machine

`bin/baton scenario run scenarios/one_machine_400.json` misses its rate. In one run of a development build, with 9% steal time, the processes started in 188 s and delivered 70,000 to 195,000 of 300,000 messages/s.
Deliveries stopped in second 52, after two changes of the leader. The invariants of that run are not known.

### Slow hosts

`bin/baton scenario run scenarios/starved_open.json` runs 40 members as ten hosts, with FIX payloads.
Two hosts get 12 and 17% of their CPU time from seconds 20 and 24 to 55. The load is 400,000 messages/s from second 20, and 300,000 from second 28.
Steal time was under 1%. Commit 5cd34994 precedes the work on latency in the tables above.

| | 0.3.0 | 5cd34994 |
| --- | --- | --- |
| The median member's messages/s, seconds 33 to 55 | 130,000, 242,000, 251,000 | 301,000, 303,000, 303,000 |
| The worst unaffected member's p99 during the faults, ms | Not measurable, 1,820, 2,248 | 113, 104, 108 |
| Its p99 outside the faults, ms | 24,830, 4,429, 15,032 | 56, 56, 56 |
| Running members that were evicted | 8, 8, 8 | 0, 0, 0 |
| The starved hosts are within 1 s of the others | Not by the end | 10 to 11 s after the faults |
| The worst member's p99 in a typical second at 150,000 messages/s, before the faults, ms | 36, 34, 31 | 66, 63, 71 |

The release also broke `rejoin_as_new_member` in each run. The file's limits of 30 and 60 ms are missed. The last row has not been measured again since the delegates' collections, its only known cause, were shortened.

Later builds have only single runs, which also miss their limits. All but the last are reduced, and ran on 16 cores:

| Scenario | Result |
| --- | --- |
| `starved_shapes`, 18 members at 100,000/s | The p99 in a fault is 110 ms, against a limit of 75, and 33 ms outside |
| The even split of `faults_at_peak`, 12 members at 150,000/s | Sends resume after 3.6 s, against 2 |
| `overload`, on 32 cores | 557,000 to 815,000/s, and 418,000 in the second of the leading delegate's crash. Goodput is 68%, against the file's 70%; its other limits hold |

### 1,000 machines (0.1.0)

One run of `scenarios/machines_1000.json`, at commit 5d4aa3d, with 50,000 FIX messages/s. 975 machines had one core, and one had eight. 24 with
two cores started 10 s earlier, so that they became the coordinators; a coordinator's 2,000 TLS handshakes overload one core.
Four earlier runs (`journal/decisions/separate-machines.md`), each on older code, missed the 5 s for a removal.

| | Target | Result; latency is the median member's |
| --- | --- | --- |
| Formation, with those 10 s | | 37 s |
| Swaps of the order, the multicast, the detector and the order | 2 s | 2.2, 2.2, 2.3, 2.7 s |
| Removal of a leader that falls silent in the last swap, on the last member | 5 s | 4.1 s |
| Removal of 50 members that fall silent at once | 5 s | 3.8 s |
| p50 and p99 with the default modules | | 122, 220 ms |
| Under `grid`, until the first crash | | 240, 1,600 ms |
| Under `grid`, after it | Recovery in 5 s, and no refusals | 1,200, 6,000 ms, without recovery. Some members refuse sends |

### Against other systems (0.1.0)

```sh
bin/baton benchmark --members 32 --no-tls --archive-members 0 --warm-up 3 --duration 8 --output-directory /tmp/plain
```

Thousands of incompressible messages/s of 782 B from uniform senders, in three rounds on one 32-core machine. Baton's rate keeps its p99
below 100 ms. JGroups 5.5.7 has no latency limit, TLS or disk, and runs its faster sequencer for each size. The *relay* is a C program that only forwards bytes down TCP trees.
Release 0.1.0 delivered before the sync.

| | 8 members | 32 members | 100 members |
| --- | --- | --- | --- |
| Relay, with 2 or 4 trees | 2,114, 2,325, 2,216 | 824, 937, 977 | 309, 305, 297 |
| JGroups | 611, 748, 735 | 116, 143, 143 | 34, 40, 41 |
| Aeron Cluster 1.49.3, one round | 331 | 112 | Not run |
| **Baton without TLS and archive** | 796, 1,047, 1,167 | 74, 485, 487 | 93, 104, 105 |
| Median, times JGroups (target) | 1.4 (2) | 3.4 (5) | 2.6 (10) |
| Median, of the relay | 45% | 50% | 34% |
| **Baton with TLS, and three archives on one disk** | 432, 444, 432 | 214, 304, 292 | 35, 35, 48 |
| Median, times JGroups | 0.6 | 2.0 | 1.0 |

The round with 74 had the most steal time. At 100 members, the rate of JGroups was still rising when its run ended.

## Release 0.4.0 on 40 machines

Single runs of commit 82570bc4, on eight-core virtual machines, started as in [scenarios](../../docs/scenarios.md#several-machines).
The median machine had 9 to 12% steal time, and the worst 32 to 47%. The roofline ran on the same machines, before and after.

| | `forty_hosts`, with seven swaps | `market_open_400` | Roofline, two runs |
| --- | --- | --- | --- |
| Delivered, messages/s | 299,900 | 640,000 in the burst, on the median host | |
| The median host's p50 | 40 | 42 | 26; 21 |
| Its p99 | 83 | 166 | 1,554; 200, or 63; 48 for the median origin |
| The longest swap, s | 1.5 | 13.4 | |

No running member was evicted. In `forty_hosts`, the worst unaffected member had a p50 of 47 ms and a p99 of 127, and the CPU figure was 0.69.
The swaps changed their windows' p99 by −131 to +120 ms, against a control run whose windows had 104 to 298 ms. The first jar added the most.

The loss of the leader's host in a swap stalled the market open for 94 ms. Three hosts were still 8 to 16 s behind 15 s after the burst, and the file misses seven limits.
