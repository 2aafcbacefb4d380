# The window on hosts that keep pausing

**The product is unchanged.** Every option below gains in the simulator, none has shown a gain on real processes, and one collapsed there.

## The problem

On [40 noisy machines](time-on-40-machines.md), the market open's burst got 80% of its rate, with idle cores and links. The simulator had never shown that, because its slow hosts were a minority with a regular duty cycle.

We paused *every* host at random instead: exponential pauses, and a log-normal share of lost time per host. Twenty hosts with a median loss of 13% then delivered 435,000 to 617,000 of 650,000/s, like the machines.
That script is not in the repository. It calls `OverloadRun.runSeed`, and pauses and resumes each host's processes. A simulated message has its compressed size, so the script divides the window's maximum by 4.4.

All other figures are from a cheaper version: twelve hosts of one member, a median loss of 20% in pauses of 25 ms on average, links of 14 MB/s, and a tenth of the rates and of the window's bounds.
The burst is 65,000/s for 8 s, after 3 s at 15,000/s. A cell has the mean thousands/s of the burst for each seed, from single deterministic runs.

**The controller was the limit, and not the hosts.** With a floor twice as high as in the tables, it delivered 43 and 33 with a quiet sender's p99 of 290 and 330 ms. A fixed target delay of 500 ms without probes delivered 64 and 62, with 420 and 390 ms.

| Cause | Evidence |
| --- | --- |
| The light load's cycle was seldom measured | A pause of the leader expires all demands. The next credit then has a light load, which restarted the measurement |
| Three mean cycles are too few | The window must cover the pauses, and not their mean |
| Probes cannot find that | A probe measures for about 0.3 s, in which the rate varies by more than the halving changes it. A drop of a quarter starts one, so the next rate is usually higher, which looks like a queue. Three in succession left the target delay at 140 ms |
| Probes were continuous above 280 ms | Each halves the window |
| The maximum compared costs with bytes | FIX messages could fill a fifth of the log, not a third. At 650,000/s, that is a cycle of 203 ms; 518,000/s, as on the machines, would be 255 ms |

## Options

| Option | Seeds 1 to 4 | Decision |
| --- | --- | --- |
| Before | 42, 37, 49, 44 | |
| The maximum in bytes alone | 42, 44, 56, 46 | Rejected [on real processes](#on-real-processes) |
| A filled window keeps its peak for 2 s, and probes are rarer | 51, 47, 58 | Rejected: a quiet overload's quiet p99 was 270 ms |
| Eight times the mean gap between advances of the pace, and rarer probes | 56, 56, 59 | Rejected: saturated links have the same gaps of 25 to 30 ms. A quiet overload went to 560 ms, and a p99 of 480 |
| Five cycles, which skip light credits, and no probe for 4 s, with the old maximum | 51, 50, 53, 52 | |
| The same with the maximum in bytes | 60, 62, 62, 56 | Rejected, although it is the fastest: see the wrong guesses |
| The maximum in bytes, three cycles, and their excess over 140 ms counts twice | 44, 58, 52 | |
| The excess counts four times | 46, 47, 57, 51 | |
| **The same with the old maximum** | 46, 47, 46 | The candidate |

Those hosts have a mean cycle of 50 to 65 ms, which is near the threshold of 47. The real machines had a median latency of 46 to 70 ms, and so a longer cycle. With 8 ms more on each hop of a block:

| | Seeds 1 to 3 | The quiet sender's p99, ms |
| --- | --- | --- |
| Before | 44, 38, 44 | 380, 310, 340 |
| The excess counts twice | 48, 51 | 400, 450 |
| Four times | 61, 59, 59 | 350, 370, 410 |
| **The candidate** | 51, 48, 47 | 350, 330, 370 |

The candidate changes only `TargetDelay`, and only for a group whose cycle exceeds 47 ms while its window has space. Such a group's burst gets its first probe after 4 s, or when its rate has halved.
It passed the simulator's tests of flow control and overload.

## On real processes

`overload.json`, cut to 45 s, once each on 32 cores. The steal time differs so much that only the first two rows compare.

| Build | Steal time | Largest logged window | Goodput | Quiet p99, ms |
| --- | --- | --- | --- | --- |
| Before | 23% | 64 MB for 169 ms | 0.53 | 487 |
| Five cycles, rarer probes and the maximum in bytes | 30% | 142 MB for 505 ms | 0.015 | 8,590 |
| Four times the excess, and the maximum in bytes | 4.6% | 93 MB, and up to 197 ms | 0.64 | 215 |
| Before, the whole file | Under 0.3% | | 0.78 | 165 |

The second run collapsed after the leading delegate's crash, and **one member had that crash's view only after 10 s.** We did not find the mechanism. A window of 169 MB had already [overrun members](flow-control.md#a-target-delay-that-cannot-confirm-itself) on 40 machines.
That machine lacked CPU time, while the simulated hosts only paused, and the leader cannot tell the two apart from the cycle.

The candidate keeps the old maximum, and gains 8 to 16% in the simulator. It has not run on real processes, so we did not take it. One pair of market opens on noisy machines would decide.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Five cycles are harmless on quiet hosts | Skipping every light credit selects the busiest moments of a light group. In `MarketOpenTest`, two such periods set 560 ms for a burst that the links limited, and the quiet p99 was 620 ms. In the candidate, a measurement survives light credits for only half of its own time |
| A stall of a second marks an outage, after which no probe should start | With a cycle of 2 s, every cycle has one, and the window stayed at its floor. The candidate uses the end of a partition, as the eviction does |
| A cycle of twice the target delay should start a probe | A probe freezes the window, so it did not shrink after a real loss of capacity |

## After a partition

The 2 s for the resumption in `faults_at_peak.json` are still missed. One run on 32 cores took 4.8 s.

| Part | Evidence |
| --- | --- |
| The backlog, about 3.6 s by calculation | A sender queues for 1.5 s, so that a tolerated pause refuses nothing: 450,000 messages. That machine carried 350,000/s of which the other senders' new messages took about 225,000, because shares are max-min fair. The busiest sender's next message waits for the rest |
| Connections and lost blocks, about 1 s | Twelve members on saturated cores needed 3 s. Each pulled about 1,000 blocks, and the leader changed meanwhile |
| A probe, 0.5 s in the simulator | The outage's rate started one, which halved and froze the window when the backlog was largest. The candidate holds the window and starts no probe while `PeerLiveness.isReconnecting`. That is not measured on real processes |
| The other side is demoted | The first node to answer completes a majority, and the rest of its side is then silent and slow. With the response times discarded during the reconnection, a simulated side of four was still demoted, we think for its silence. We reverted that |

With 17% of spare capacity, only refusing after about 0.4 s, or serving the oldest backlog before the quiet senders, could meet the limit. Both break another rule.
