# Two apparent regressions

## Problem

Between 2aba8c03 and f98744d8, the p99 outside the faults of `three_zones.json` rose from 31 ms to 86 and 110, and the worst subscriber's p99 in `subscribers.json` from 24 ms to 822.
The first figure of each pair was a single run.

**Wrong guess: one of the 62 commits.** The suspects were the followers' cost in the batch interval, the end of polling and the shorter takeover timeout.
There was nothing to bisect: in alternating runs on a quiet 32-core machine, the old commit is no better than a later one.

| p99, ms | 2aba8c03 | 7448b3c9 |
| --- | --- | --- |
| `three_zones.json`, outside the faults | 51, 39, 49 | 41, 67, 32 |
| The worst subscriber, in a copy of `subscribers.json` that lasts 70 s | 41, 35, 28 | 27, 30, 27 |

## Full collections for the code cache

The JVM starts a full collection whenever new code has filled 15% of the code cache. `-XX:TieredStopAtLevel=1`, which the members of `three_zones.json` have, shrinks that cache from 240 to 48 MB.
So the threshold is 7.2 MB, where a follower compiles 6 to 8 MB and a delegate 10 to 12.
