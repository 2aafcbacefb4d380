# What the fixes of 0.5.0 cost on the message path

**Question.** The fixes of L31, L32, L35, H89, H90, W29 and W33 each add a little work to a frame, a run, a slot or a turn. What does that cost together?

**Method.** `four_hosts.json` without its events and for 30 s: 40 members on four hosts, 300,000 FIX messages/s of 395 B that compress 2.96 times, with TLS and three archives.
483c7667 and 86ec5051 ran alternately on an otherwise idle machine of 32 cores. Every run delivered the full rate, and broke no invariant. Each exited with 3, which means a missed limit: by the code, because the file requires a check of `swap_atomicity`, and no swap ran.
*Wait* is the time for which the machine's CPUs waited for the host's.

| Pair | Build | p50 | p99 | CPU-s per million deliveries | Wait | Refused sends |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 6.9 ms | 16.2 ms | 1.18 | 21.6 s | 0 |
| | Fixed | 5.9 | 11.5 | 1.19 | 10.9 | 0 |
| 2 | 0.4.0 | 5.3 | 10.0 | 1.08 | 1.0 | 0 |
| | Fixed | 5.4 | 10.7 | 1.13 | 1.0 | 0 |
| 3 | 0.4.0 | 5.3 | 10.0 | 1.06 | 1.5 | 0 |
| | Fixed | 5.9 | 11.5 | 1.18 | 11.0 | 1 |

Only the second pair had a quiet host on both sides. There the fixes add 4% of CPU time and 0.8 ms to the p99. The medians differ by 9% and 1.5 ms, with more waiting on the fixed side.
No fix was timed by itself, and those of the names and the subscribers came later. We keep them all: each closes a loss, a stop or a wrong answer.

## A second comparison, and a profile

The same file with its seven swaps, 3 s apart from second 12, for 33 s. Runs alternated, and every invariant held. bada88ff also has the spool and [the warm-up of the first jar](first-jar.md).

| Pair | Build | p50 | p99 | CPU-s per million deliveries | Wait | Refused sends |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 7.4 ms | 18.7 ms | 1.20 | 81 s | 0 |
| | bada88ff | 6.6 | 14.5 | 1.21 | 38 | 0 |
| 2 | 0.4.0 | 5.8 | 12.7 | 1.14 | 3.5 | 0 |
| | bada88ff | 5.9 | 12.2 | 1.15 | 4.4 | 0 |
| 3 | 0.4.0 | 5.9 | 13.0 | 1.14 | 1.8 | 0 |
| | bada88ff | 6.0 | 12.9 | 1.15 | 3.0 | 0 |

The wait of bada88ff includes a second run with other options. **The fixes cost 1% of CPU time and 0.1 ms of the p50 here, and nothing in the p99.** The cheaper swaps may hide a little more.

Profiles of both builds, with 12 members on three hosts and 100,000 messages/s, differed by 2%. `RunLossCounter`, which we had suspected, did not show. The largest new item was the spool's `retainEntry`, with 0.8% of the protocol threads.
So we took nothing back.

## Why 0.6 CPU-s is out of reach

That goal is 7.2 cores at 12 million deliveries a second. The cores are from pair 3. The shares are from a profile of nine members at the same rate, on six busy cores.

| Threads | Cores | What they do |
| --- | --- | --- |
| Delivery | 3.6 | 63% is the scenario's recorder, and nearly half of that its checksum, which first reads the payload. 19% is the wake-up and the reading of the log |
| Protocol | 3.0 | The batch interval follows a slot's cost, so cheaper code makes more slots |
| Senders | 2.4 | About a fifth is `offer`. The rest generates and records the load |
| Codec and other workers | 1.5 | Four fifths of the codec threads' time is Zstandard |
| Compilers | 1.2 | [Code that runs once for each slot](first-jar.md#what-stands-in-the-way) |

The scenario itself thus takes about 4 of the 7.2 cores, and compression over 1.
