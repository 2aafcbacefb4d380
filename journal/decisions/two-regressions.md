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
Both commits had about 30 such collections in a run, of 41 to 114 ms each. A member has its next one when it runs new code, so mostly around a rejoin, but also 8 s after it.

The figure is sensitive to that. The faults' windows leave about 23 s of the run, so 0.23 s of late messages set the p99. One collection of 89 ms raised the p99 of its second to 105 ms, and that run had 51.
A disk has the same effect: in a reduced run on a busy machine, syncs of 46 to 62 ms for 0.3 s gave a p99 of 115 ms, and another process's syncs were as slow then.
The logs of the runs with 86 and 110 ms were not kept, so we cannot tell which of the two they had. None of nine runs without the fix exceeded 67 ms.

| Option | Result |
| --- | --- |
| `-XX:ReservedCodeCacheSize=240m` | No full collection in a reduced run, against six. The threshold is 36 MB, and a delegate with the optimizing compiler had 28 MB after 45 s |
| **That and `-XX:SweeperThreshold=25`** | The threshold is 60 MB with either compiler |

| Alternating runs of `three_zones.json` | 192c3912 | With the options |
| --- | --- | --- |
| p99 outside the faults, ms | 37.5, 31.3, 31.7 | 32.5, 32.0, 31.2 |
| Full collections under load | 32, 31, 31 | 0, 0, 0 |
| Changes of the leader outside the partitions | 1, 1, 1 | 0, 0, 0 |
| The longest stall, ms | 317, 269, 306 | 297, 219, 444 |

No collection fell outside the faults' windows in those three runs before the fix, so their p99 shows no gain. The fix removes a cause of its outliers.
`MemberOptionsTest.compiledCodeOfADelegatesSizeCausesNoFullCollection` fails without it.

**Cost.** Only address space is reserved. Code that is no longer used stays until the next full collection, so at most 60 MB instead of 7 or 36. Retired jars still cause one through the metaspace. The swap soak was not repeated.

**What remains.** Nearly all intervals above 42 ms follow a young collection of 17 to 31 ms. A member's first six or seven copy what its start allocated, and a follower of this load has one of them at about second 10.
The stalls exceed their limit of 250 ms in most runs, before and after.

## Subscribers that start behind

The subscribers are cold JVMs, and the load starts at its full rate. In every run they were 0.6 to 2.4 s behind in its first seconds, which is mostly more than the 0.8 s that an archive keeps in memory.
So they read the disk, and [shared one reader](subscribers.md#the-cause) for each archive, which each selects at random. The limit counts from second 10, and 1.7 s of late messages set the p99 of the whole file.

To take the chance out of it, a patched build assigned the subscribers to archives, in runs of 30 s.

| The second in which the last subscriber's p99 fell below 60 ms | 2aba8c03 | 12dd86a6, whose subscribers share reads and move |
| --- | --- | --- |
| Six on one archive | 8, 7, 6 | 5, 5, 4 |
| Those on the other archives in these runs | 4, 3, 3 | 4, 5, 4 |

With a random choice, one run of 2aba8c03 on a noisy machine needed 9 s with only four on one archive. So the old commit was within a second of such a result too.
We did not reproduce the 822 ms, and the history of that run was not kept, so this cause is an inference.

One run of the whole file at 12dd86a6, without its control run, had a worst p99 of 25 ms, and a catch-up at 4.7 times the group's rate. The members' p99 was 15.5 ms.

## A difference that is real

In all six pairs of the subscribers' runs, the members' p50 was higher in the later commit: 5.3 to 7.0 ms before, and 6.6 to 7.5 after. In the runs of 70 s, the CPU time fell by 7 to 11%.
We did not bisect that. It has the direction of [the longer batch interval and the end of polling](slot-rate.md).
