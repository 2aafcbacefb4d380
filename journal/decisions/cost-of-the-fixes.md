# What the fixes of 0.3.0 cost on the data path

`bin/baton benchmark --members 16 --payload fix --rate 300000` on 32 otherwise idle cores, with TLS and three archives, alternating the commits.
The FIX payloads have a mean of 395 B, and compress 2.9 to 3.0 times. Every run delivered the offered rate, and kept every invariant.

| Members per host | Commit | p50, ms | p99, ms | CPU-s per million deliveries |
| --- | --- | --- | --- | --- |
| 1 | ad1cc13 | 15.1, 12.4, 13.9, 12.1 | 33.8, 24.6, 26.0, 26.9 | 4.48, 4.45, 4.43, 4.47 |
| 1 | d65abc1 | 17.6, 13.4, 13.5, 13.4 | 30.9, 27.0, 27.4, 29.9 | 4.37, 4.52, 4.50, 4.55 |
| 4 | ad1cc13 | 14.2, 13.2, 11.5 | 26.0, 21.2, 21.0 | 2.09, 1.97, 1.90 |
| 4 | c26f5ee | 20.5, 18.7, 18.4 | 34.3, 31.2, 29.0 | 1.97, 1.90, 2.03 |
| 4 | ad1cc13, in a later series | 19.5, 21.4, 18.1 | 41.2, 60.3, 32.0 | 2.09, 1.96, 2.04 |
| 4 | 343bdf0 | 23.9, 24.8, 18.1 | 56.4, 67.6, 30.4 | 1.91, 2.01, 2.04 |
| 4 | ad1cc13, in the last series | 14.8, 9.4, 10.3 | 30.7, 16.6, 18.5 | 2.15, 1.85, 1.91 |
| 4 | 8050b85, with all fixes | 15.5, 14.2, 13.6 | 25.8, 22.4, 22.7 | 1.95, 1.93, 1.91 |

With shared hosts, the median latency has risen by about 6 ms, and the p99 by about 9 ms. Which fix causes that has not been examined.
The later series had more steal time, and its ranges overlap. In the last, the medians differ by 4 ms at p50 and at p99, and the first run of ad1cc13 had the most steal time.

## A saturated machine

One run of `scenarios/faults_at_peak.json` delivered a quarter of its 300,000 messages/s before any fault, which looked like a regression.
Its first 20 s without events, alternating the commits, show that release 0.2.0 misses the rate on such a machine as well.

| Commit | Delivered in seconds 10 to 19, thousand/s | Steal time, CPU-s | CPU-s of the whole run |
| --- | --- | --- | --- |
| ad1cc13 | 121, 125, 199 | 248, 193, 19 | 1,306, 1,135, 1,226 |
| ae979b0 | 118, 165, 208 | 293, 25, 11 | 1,417, 1,335, 1,313 |

The rate follows the steal time. The run takes 9% more CPU time, and its processes start 2 to 6 s later.

One run of `one_machine_400` at 56ad570 delivered 182,000 messages/s with a p99 of 59 s, and one at ad1cc13 74,000 with 65 s. They were not alternated, so they show no gain.
