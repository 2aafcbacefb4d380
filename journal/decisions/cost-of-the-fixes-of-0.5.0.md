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
