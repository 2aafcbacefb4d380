# Batches in an overload

## Problem

`ScaledOverloadTest.burstWithASwapAndASilentCrash` fell from 72 to 66% of its best rate, with a limit of 70%. That was no regression. Over 12 seeds, 0.4.0 has 63 to 87% and the later code 62 to 80%.
Both have a mean of 72%, with four and five seeds below the limit.

**Wrong guess: the swap or the crash.** Their seconds have the full rate. The low ones come 3 to 5 s after the crash, when only a few senders still have a backlog, as in [O46](overload-recovery.md#o46-is-not-the-old-queues).
The uplinks were then 14 to 95% busy, and the window was near its floor.

| Cause | Effect |
| --- | --- |
| Few senders have large shares, and sent them as batches of up to 128 KiB | A writer's five copies of one batch take 55 ms of a target delay of 140 ms, while other links idle |
| A writer whose own lane had a backlog still preferred it, up to 3.3 MB/s | Five copies of that exceed its uplink |
| A probe of the target delay, often twice | About a fifth of the rate for a second. Not changed |

## Options

All figures are from the simulator, with that test's script and seeds 1 to 10. The rates are of seed 1, in thousands/s.

| Option | Goodput | Lowest and highest second | Quiet p99, ms |
| --- | --- | --- | --- |
| Before | 62 to 80% | 53, 77 | 170 to 270 |
| The window is held for one cycle after a probe | 61 to 81% | 54, 77 | 160 to 280 |
| Batches of at most 24 KB | 65 to 81% | 59, 75 | 150 to 200 |
| No preference for an own lane with a backlog | 68 to 84% | 55, **67** | 180 to 240 |
| An allowance of 1 MB/s for the own lane | 66 to 81% | 54, **67** | 180 to 430 |
| Batches of 24 KB, and an allowance of 0.5 MB/s | 74 to 85% | 60, 76 | 180 to 220 |
| **Batches of 1/64 of a filled window, and no preference** | 76 to 87% | 65, 78 | 160 to 190 |

Spreading alone meets the limit only by lowering the best rate. With small batches, the added hop is short, and the low seconds rise.
From a window of 8 MiB on, and while the window has space, the size of a batch is as before.

## Long hops

Small batches spread over more writers, so where a hop has a long fixed delay they only lengthen the cycle. This is `FlowControlTest`'s saturated start with 120 ms a hop, over ten seeds. Its limit is 11,000.

| The outbox limits its batches | Deliveries | Mean |
| --- | --- | --- |
| Never | 9,175 to 16,802 | 13,600 |
| Whenever the window is filled | 5,496 to 16,313 | 12,400 |
| For 1 s after any batch was ordered within 70 ms | 7,015 to 16,568 | 13,600 |
| The same, in a lasting overload only | 1,559 to 16,756, for an unknown cause | 13,000 |
| **For 1 s after a batch was ordered within 70 ms under a filled window** | 8,026 to 16,894 | 13,900 |

## What remains

Two cases of `FlowControlTest` depend on their seed, as they did before. That start misses its limit with three of ten seeds, and with two before.
`windowOfAnOverloadedGroupFollowsTheLatencyInBothDirections` at 100 ms has a mean of 5,475 against 5,545 before, and misses its 5,500 with five seeds against three.
Nothing here was measured on real processes.

At seed 1, that second case now fails: 8 s after the delay has ended, a quiet sender's message still takes over 200 ms.
Holding the window for one cycle after a probe passes it, but fails `quietSenderDoesNotWaitBehindAQueueOfLargeMessages` and `MarketOpenTest.burstWithSlowHostsMeetsItsSpeedTargets`.

## Decision

The change is not in the product, because it trades one marginal case for another and has no measurement on real processes. [The patch](batches-in-an-overload.patch) keeps it.
The chosen row of the first table predates the rule for long hops.
The case is part of O46. The test keeps its seed and its limit of 70%, as an expected failure for a goodput of 60 to 69% and nothing else.
A first version let the test pass from 60%. A review rejected that, because it would have stayed green after a fix too.

## A second attempt

The patch was measured again on 12dd86a6, with more seeds. **Wrong guess: the failing case of `FlowControlTest` was only its seed.** Over 34 seeds, the first patch lowers that script's deliveries with hops of 45 ms by 5%.
A batch in the own lane was still ordered within 70 ms there, so the limit stayed on.

| Option | Goodput after the crash | Rate in the overload, thousands/s | Deliveries with hops of 45 ms | Of 100 ms |
| --- | --- | --- | --- | --- |
| No change | 66 to 80% (9 seeds) | 65 | 5,700 (34) | 5,620 (34) |
| Only the batch limit | 59 to 81% (9) | 66 | 5,420 (10) | 5,350 (10) |
| Only no preference for the own lane | | | 5,640 (24) | |
| The first patch | 73 to 88% (6) | 70 | 5,450 (34) | 5,320 (34) |
| With each append charged to the own lane too, for the uplink that it takes | 72 to 86% (6), and a quiet p99 of up to 460 ms | 67 | | |
| The first patch without any probe, as a bound | 81 to 87% (6) | 73 | | |
| **A limit for 280 ms after a batch was ordered within 35 ms** | 76 to 87% (12) | 69 | 5,720 (28) | 5,460 (28) |

The three rows of six seeds are of 683ba810. The patch file now has the last row. With it, seed 1 meets the limits of the three cases of `FlowControlTest` with long hops, and four of the slow host's nine seeds miss 70%, against eight.
It is still not in the product: it costs 3% with hops of 100 ms, and its rule for the own lane also applies to a fast group of up to eight hosts after any block has waited 10 ms. `four_hosts.json` must measure that first.

**What stands in the way of 90%.** Even without probes, the mean is 85%. By calculation, five writers with links of 12 MB/s carry 85,000 messages/s if each writes its own, and 71,000 if nearly all take the hop to another writer, as those of a few busy senders must.

Three of nine seeds miss the limit of 70%, and a change of timing moved seed 1 above it. So the expected failure now runs up to 20 seeds, and fails at the first that misses the limit. Seed 1 must still meet all other limits.
The test that demanded a third of the slow host's seeds is gone: it flipped in the same way, and the one that demands all of them is stricter.
