# Memory over 520 swaps

## Problem

`scenarios/swap_soak.json` loads 520 different jars into 12 members at 100,000 messages/s. From swap
50 to swap 520, no member's live heap, native memory or metaspace may grow by more than 10%. The first
four runs missed that, although retired class loaders were collected.

## Runs

Growth of the worst member. Other work shared the machine in every run.

| Change | Heap | Native | Metaspace | Threads | Exit code |
| --- | --- | --- | --- | --- | --- |
| First run | 18.9% | 41.9% | 5.4% | +1 | 3 |
| Unload classes from 38 MiB of metaspace, not 256; shrink an idle send buffer above 256 KiB, not 4 MiB | 20.9% | 21.9% | 5.6% | +1 | 3 |
| Stop [spacing wake-ups](dense-machines.md), which had raised the backlog | 8.2% | 13.8% | 5.5% | +1 | 3 |
| Buffer chunks of 2 MiB, not 4 | 11.8% | 14.5% | 5.5% | +1 | 3 |
| None; with heap dumps and Native Memory Tracking | 14.8% | 5.8% | 5.5% | +1 | 3 |
| Compressed blocks, [archived without a copy](archive-acceptance.md); no signature inside jars | -3.2% | -1.3% | 4.7% | +2 | 3 |
| `Baton.warmUp`, the options below, and shorter idle timeouts of threads | -0.5% | 6.1% | 3.7% | +1 | 0 |
| Gradual deletion of segments, and other changes | 5.2% | 4.7% | 3.7% | +1 | 0 |
| Later work on speed, including reused chunks for senders | 16.4% | 4.5% | 3.6% | +1 | 3 |
| [Trimming those chunks](#a-senders-chunks) | 5.1% | 3.2% | 3.6% | +2 | 0 |

The sixth run proves little. At a load average of 120 it refused some sends, and its first sample
included a backlog. Three more runs gave each member other options; they are summarized below.

## Owners of the growth

| Owner | Size | Evidence | Outcome |
| --- | --- | --- | --- |
| Copies of messages that waited for the archive's disk | 0.2 to 0.6 MB of heap in dumps, probably the 5 MB in one histogram | Byte arrays by referring field | Removed |
| Unordered runs of a sender | Varies with latency | The same | Noise. It is why some first samples are up to 8 MB above the last |
| Weak table entries of method types | 0.04 MB per 200 swaps | Class histograms | Harmless; a wrong suspect, like the history recorder and the swap history |
| Compiled code | 3 to 4 MB | Code that runs once per swap reaches a compiler only after hundreds of swaps | 1 MB remains |
| The compiler's profile data | 1.0 to 1.4 MB of metaspace | 0.2 MB with `TieredStopAtLevel=1`, which has no profiles | Remains; bounded by the number of methods |
| Committed metaspace, including those profiles | 2 to 4 MB | Native Memory Tracking | Remains |
| Netty's chunks | 20 to 30 MB, varying by 10 | One small buffer or cached page keeps a 2 MiB chunk | Noise |
| Idle worker threads | Up to 2 | They stayed for 10 s | They end after 1 s |

## Options

Members of one run had different options, so each comparison had the same load.

| Option | Result | Adopted |
| --- | --- | --- |
| `-XX:NmethodSweepActivity=2000` | Compiled code +1.0 MB, against +3.5 | Yes |
| `-XX:ReservedCodeCacheSize=24m` | +1.5 MB, but 28 full collections against 21 | No |
| Compile thresholds 100 times higher for 13 packages that only swaps use | +2.1 MB | No: a list to maintain |
| All thresholds 10 times higher | +2.5 MB against +6.5, both with an AOT cache | No: new modules would stay interpreted for longer |
| Fixed `mmap` and trim thresholds in glibc, one arena, no thread cache | Within the noise | No |
| 64 malloc arenas, not 2 | About 5 MB more in both samples | `bin/baton` now sets 2, as the scenario did |
| `-XX:TrimNativeHeapInterval` | Not measurable here, because the sampler trims | Yes, so that a daemon returns what the sampler returns |

**An AOT cache makes the metaspace limit harder.** It moves 24 MB of class metadata out of the
baseline, so the same 1.4 MB of profiles were 17%. This scenario runs without one, as `baton member`
does. Conversely, `Baton.warmUp` raised the baselines, by about 5 MB of heap and 3 MB of metaspace.

## A sender's chunks

In the ninth run, live heaps rose in steps of 1 to 3 MB, at a different time on each member, and ended between 19 and 24 MB.
A sender's pool kept up to 8 MB of chunks, so it recorded the largest backlog that the member had ever had. Every 250 ms, the
pool now drops the chunks that stayed free throughout. All twelve heaps then ended at 19 MB.

It reuses its oldest chunks and drops the newest. We expect the opposite order to fill the old generation with dropped
chunks, but did not measure that.

## A thread-local variable

A module that sets a static `ThreadLocal` in a handler pins its class loader for the life of the
protocol thread. The scenario does not do that; `JarSwapTest` does. Refusing such jars would also refuse
common libraries. Instead, the watchdog replaces the protocol thread once a jar's factory has been
collected.

## Remaining cost

The serial collector unloads classes only in a full collection. One runs for every 25 jars or so, and
took 70 to 200 ms on the shared machine. We did not try a concurrent collector, or a longer run.
