# H39: throughput collapses under steal time

**Found by** a model-run measurement of what the fixes of 0.3.0 cost:
`bin/baton benchmark --members 16 --payload fix --rate 300000`, with 395 B payloads compressed 3 times, alternating the commits.
No run broke an invariant. A rate above 300,000 means that a backlog was draining.

| Machine | Commit | Thousand messages/s | p50, s | CPU-s per million deliveries |
| --- | --- | --- | --- | --- |
| 32 cores, which waited 165 to 489 s per run for their host | ad1cc13 | 349, 300, 297 | 0.02 to 0.13 | 2.7 to 3.7 |
| | b0d68a1 | 34, 190, 61 | 4.8 and more | 2.6 to 7.8 |
| 16 cores, steal of 0.3 to 2.1% | ad1cc13 | 343, 318, 343, 327, 320 | 0.6 to 2.6 | 2.4 to 2.7 |
| | b0d68a1 | 299, 293, 314, 350 | 0.08 to 3.1 | 2.5 to 3.0 |
| 16 cores, steal of 17.5% | b0d68a1 | 136 | 13.2 | 4.6 |
| 32 busy loops for 0.4 s of each second | ad1cc13 | 306, 281, 311 | 0.2 to 3.4 | 2.3 to 2.5 |
| | b0d68a1 | 277, 384, 346 | 1.6 to 3.2 | 1.9 to 2.5 |

In the first series, each run of b0d68a1 waited about 30% longer for its host than the preceding run of ad1cc13.

**Wrong guesses.** A storm of resends, repairs or demotions, and heap pressure. The run with 17.5% steal had none of them.
Busy loops do not stand in for steal time.

**No regression was found.** On 32 cores that waited 3 to 28 s per run, both ad1cc13 and d65abc1 delivered 300,000 in four runs of four, with a p99
of 25 to 34 and of 27 to 31 ms. The simulator then paused 15 of 16 members at random, for 10 s, with exponential durations. Each cell is one run,
with the range of thousand messages in each second.

| Share paused | Mean pause | ad1cc13 | d65abc1 |
| --- | --- | --- | --- |
| 30% | 10 ms | 282 to 315 | 281 to 317 |
| 30% | 40 ms | 202 to 397 | 240 to 327 |
| 30% | 150 ms | 90 to 379 | 224 to 401 |
| 50% | 40 ms | 27 to 216 | 32 to 409 |

Both commits collapse in the last row, to the rates that were first seen, and drain their backlog in about 2 s after the last pause. No invariant
broke. The probable cause is the window, which holds one target delay of traffic, while the pauses add a latency that no smaller window shortens.
That is a missed speed target, so it is listed under O10, with `FrequentPauseTest` as its expected failure.

Two earlier models were wrong. A CPU fraction that changed every few milliseconds stole almost all the time, and the load generator
never resumed a sender after a pause.

**Not examined.** A bisection under real steal time.
