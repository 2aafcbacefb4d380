# 40 and 400 separate machines

Two-core virtual machines with a tunnelled network, which itself takes 0.6 cores at our wire rate.
Their speed differs up to twofold, and a tenth of the 400 lost 10 to 33% of their time to the
hypervisor. One member each; TLS, three archive members, Zipf senders, FIX of 395 B that compressed
3.1 times. Every figure is from a single run. "p99" is of one second, on the median member, unless it
says otherwise.

| Bare relay, 8 trees of fan-out 8 | Saturated | All acknowledged at 40 MB/s, p99 by tree |
| --- | --- | --- |
| 40 machines | 127 MB/s | 21 to 28 ms |
| 400 machines | 92 MB/s | 73 to 139 ms |

At 300,000 messages/s the median machine is 62 to 75% busy: the tunnel, 0.3 cores of decompression,
and 0.2 of TLS and protocol. The slowest tenth has nothing left. Everything below follows from that.

## What broke, in order

| Finding | Evidence | Change |
| --- | --- | --- |
| The founder led, archived and relayed | 0% idle, and seconds behind | The archive moves off the first ranks. Coordinators and archive members relay in no tree |
| The optimizing compiler took up to a third of a core for 20 to 45 s | p99 of 0.7 to 3.7 s for 22 s; without it, 86 to 234 ms from the second second | It is off on two CPUs |
| A hot sender starved above 200 ms of latency | A p99 of seconds beside a median of 100 ms | The send window's horizon is 400 ms |
| Slow machines relayed as much as fast ones | The same three machines were worst in every run | A member whose application keeps falling behind is demoted, up to one in eight |
| A new leader restored the members that the old one had demoted | Leadership alternated between two slow machines | The member itself reports overload for 2 minutes |
| Writers were the busiest at 400, with 3,500 frames/s from senders and nine children | 13 to 32% idle at 150,000/s, against a median of 52% | A writer has one child, which fans out |
| **Congestion collapse** | See below | |

## The collapse

At 400 machines and 300,000/s, the group delivered about 120,000/s, although it had carried 250,000/s
on a slow ramp. It evicted four members and did not drain. Each member had received 3.4 GB for 1.3 GB
of messages: senders repeated every unordered run after at most 1 s, and the queues were longer than
that. We had made it worse by raising the window's floor from 16 to 96 MB for the hot sender.

Over TCP a run is lost only with its connection or its writer. A sender now repeats only the runs of a
writer whose lane has stopped, and waits ten times as long while the lane advances. With a floor of
24 MB, on the same machines, minutes later:

| | Before | After |
| --- | --- | --- |
| Runs repeated, per member | 1,161 | 6 |
| Messages/s in seconds 8 to 11 | 57,000 to 184,000 | 293,000 to 311,000 |
| Median and p99 in those seconds | 2 to 4 s, 7 to 10 s | 101 to 107 ms, 166 to 186 ms |
| Swaps completed | 0 of 4 | 4 of 4, in 1.3 to 2.0 s |

## What did not help, at 40 machines

| Attempt | Result |
| --- | --- |
| LZ4 | Worse; see [compression](compression.md) |
| Blocks of 512 KB | Half the frames, the same idle time, and a median of 80 ms instead of 60 |
| Four lanes | No better at 250,000/s, and worse at 300,000/s |
| Vote relays, or a slot every 15 ms | Within the noise. One slot at a time gained about 6 ms, and is now the default from 36 members on |
| Compiler threads at low priority, without uncommon traps | Worse: compilation took longer |
| Demoting whoever reported overload first | The budget went to members that were only warming up. The worst now go first |

## What is still wrong

That last run killed the leader in mid-swap, under `grid`, with no capacity to spare. The new leader
was demoted in turn, latency rose to 10 s, and at least three members saw the view without the leader
only after 5.2 to 5.8 s. That breaks the 5 s bound. Senders are now throttled while a member is
silent and another lags, but that change has not run on these machines. At 150,000/s the bound held,
and the same kill still disturbed the group for 5 s.

The first second of every run has a median of 0.3 to 0.5 s, and the backlog takes 6 s to clear at
full load. We suspect the load generator's cold code and the send window's slow start.
