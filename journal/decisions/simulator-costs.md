# Costs in the simulator

## Problem

On 40 machines, a burst beside a few slow hosts stopped delivery for 15 s. No seed showed anything like it: work was free, loads were
tiny, and nothing measured progress under load. All figures below are single deterministic runs, made between commits 9328d4f and 2ae036f.

## The model

| Cost | Value | Source |
| --- | --- | --- |
| A wake-up | 20 µs, plus the loop's 1 to 21 µs | 30 µs in [harness-cost](harness-cost.md) |
| A frame, on each side | 15 µs | 10 to 30 µs in [order-overlay](order-overlay.md) |
| A byte, on each side | 1 ns | Estimated from 1.75 CPU-s per million deliveries of 782 B |
| A handshake, on each side | 3 ms, on a thread of its own | 800 in 1.3 to 3.6 s, in [transport-connections](transport-connections.md) |
| A delivery | 200 ns | 140 to 200 ns in [release 0.1.0](figures-of-earlier-releases.md#what-limits-it) |
| A host | 8 cores of speed 0.5 to 1, link 122 MB/s, disk 300 MB/s | The relay on 40 machines; synced writes on the 32-core machine |

A connection has one 32 KiB segment on its two links at a time, which shares them evenly, and stops at 2 MiB unread.
Four other seeds had the same trace hashes before and after the hooks were added.

## Wrong first design: scaled bytes

To save time and memory, one simulated byte first stood for 32. Sixteen of the first 20 seeds failed both progress checks, which looked like success.
Varying the scale showed that much of it was an artifact. Runs, blocks, window floors and the choice of writers have limits in bytes, which the scale inflates.

| Longest gap and goodput, in a burst of 3 s | Scale 32 | 8 | 2 | Real bytes (kept) |
| --- | --- | --- | --- | --- |
| 8 members, 1,000,000/s | 890 ms, 44% | 1,060 ms, 20% | 260 ms, 77% | 150 ms, 84% |
| 18 members on 6 hosts, 600,000/s | 4,590 ms, 0% | 750 ms, 52% | 0 ms, 100% | 0 ms, 100% |

Now bytes are real, and one message of 4,480 B stands for 32 compressed FIX messages. Members share equal blocks on the heap (`ByteInterner`).
A profile of the result is flat, and mostly protocol code. Quiet senders send fewer frames than real ones.

A scale resembles a slower link, so the table also suggests that the control is tuned to about 100 MB/s. Eight real processes on
emulated links of 4 MB/s, with two slow-host faults and a burst, had a delivery gap of 8 s.

## What it catches

**One of three hosts limited to 28 MB/s, 30 members, 300,000/s.** Real machines gave 220,000/s and then about 25,000/s.

| Second of the fault | Delivered | Throttled checkpoints | Longest send queue | Demoted |
| --- | --- | --- | --- | --- |
| 1 | 233,056 | 0 | 26 MB | 0 |
| 2 | 33,664 | 8 | 42 MB | 0 |
| 3 to 8 | 0 | 10 each | 53 to 112 MB | 0 |
| 9 to 12 | 96 to 1,632 | 9 to 11 | 124 to 153 MB | 1 to 3; then 3 are evicted |
| 13 to 19 | At most 256, but once 42,880 | 8 to 11 | 150 to 177 MB | Up to 7 |
| The 5 s after its end | 0 to 49,888 | 0 to 10 | 253 to 306 MB | 7 |

The collapse is deeper than the real one. The model has no 2 s stall timeout, which would discard queued frames.

**Seeds 1 to 9** of `bin/baton simulate --overload`. No invariant failed.

| Seed | Members, hosts | Incidents | Longest gap | Goodput |
| --- | --- | --- | --- | --- |
| 5 | 49, 25 | None | 10 ms | 100% |
| 3 | 34, 9 | 501,000/s | 0 ms | 100% |
| 8 | 48, 12 | 2,342,000/s | **600 ms** | **51%** |
| 4 | 7, 4 | 997,000/s; the leader's host has 86% CPU | **650 ms** | **61%** |
| 9 | 41, 11 | 503,000/s; a host has 12% CPU | 340 ms | **42%** |
| 6 | 15, 8 | 405,000/s; a link has 7% | **780 ms** | 100% |
| 7 | 20, 20 | 1,371,000/s; a link has 3% | **810 ms** | **56%** |
| 2 | 56, 56 | 2,185,000/s; a link has 80%; a swap | **1,080 ms** | 74% |
| 1 | 54, 54 | Five slow hosts, no burst | **1,130 ms** | **31%** |

## Mechanisms

These are read from traces and the code. None was confirmed by removing it.

1. **The tolerance for laggards counts members.** `LagPolicy` tolerates a tenth. One host of three exceeds that after 1.3 s, and every
   checkpoint then stops all senders until it catches up. The group's traffic falls to exactly the slow link's 28 MB/s.
2. **Repair keeps the laggard from catching up.** It lacked only 14 MB, half a second of its link, yet lagged for 11 s.
   No block was written in seconds 3 to 8, and the longest queue still grew by 12 MB/s. Each member of the host pulls its own copy,
   and asks another source while the last copy is queued.
3. **Queues outlive the fault.** Nothing withdraws a queued copy, so the group had not recovered 5 s after the link did.
4. **Demotion and eviction are too slow to help.** The first demotion came after 9 s, then one a second. The budget evicts 3 of the 10.
5. **In overload the log waits for the longest queue.** In seed 4, slots fall from 900 to about 10 a second behind 40 MB at one member,
   and there is about one repair for each block written.

## Memory and starvation

The costs above showed no collapse beside a starved host. `StarvedHostRun` adds these, per byte of a compressed block, which stands for 3.9 bytes in a node's log:

| Cost | Value | Source |
| --- | --- | --- |
| Writing to the node's memory | 4.5 ns | 1.2 ms per reused MiB on real processes |
| Allocating it | 13 ns | 3.6 ms per fresh MiB |
| A collection, which pauses the process | 20 ms of CPU time | Pauses of 100 to 340 ms at 12%. Its interval of 256 MiB is a guess |

The node thread now also wakes only while its host runs. Nine hosts at 400,000 messages/s, with one at 12%, then fell to 195,000/s and evicted that host, as ten real
hosts had. That run took two minutes, so the test has six hosts, a quarter of the rate and four times the costs per byte.

A simulated turn is still one event: it commits at its start, and only its frames leave later. So a collection cannot depose a delegate before its commit,
and the stall detector never fires. The other overload runs do not have these costs.
