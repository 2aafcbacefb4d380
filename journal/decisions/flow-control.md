# One window

## Problem

Thirteen flow controls each answered one measured failure ([backlog-control](backlog-control.md)), and together they caused
the collapses in [simulator-costs](simulator-costs.md). They acted on reports that were up to 400 ms old, allowed 600 to 1,300 ms
of backlog, and stopped all senders for one slow host. All figures below are single runs of the simulator, unless stated.

| | Before | After |
| --- | --- | --- |
| Controls | 13, in five packages | The send buffer, the credit and the window |
| Named constants in their classes | 36, of which 24 are times | 28, of which 13 are times |
| Lines in those classes | 783, plus rules inside `Leadership`, `ProposalGate` and the archive | About 1,340, with the reports and the late senders |

## The design

A separate model had compared seven controllers. Equal windows gave 13 to 61% of the capacity, and probed rates and per-sender
windows collapsed when the delay rose. We built the remaining one: a window beyond the pace, divided max-min by reported demand.
Building it changed these details.

| The model | The product | Why |
| --- | --- | --- |
| The peak rate of 2 s | Released cost, decayed with the target delay. The peak lasts 2 s only while the window is not full | Reasoned: the burst after a failover doubles a peak, and with it the queue |
| Bytes | Bytes plus 256 per message, and a floor that drops while the applications lag | 1 MB of 8-byte messages is 87,000 of them |
| The pace stops for a returning laggard | It follows seven eighths of that member's rate | Three of nine members that resume after 3 s would stop all senders for seconds. Now the others' latency stays below 50 ms |
| The node applies the credit | The member does | A follower must size its runs anyway, and a takeover then moves no flow state |
| The sync time is known | Only a sample with under 1 MB in flight may raise it | Reasoned: a window that includes its own queue's delay grows without bound |
| Reports every 5 ms | Every 8 ms near the limit, every 40 ms otherwise, and none when idle | They share a wake-up with the vote. They are not part of it, because a slow node does not vote |

Suspending cuts before an eviction is gone. Its test added a fixed 1.3 s to every block, which no window can shorten, and it fails
without that rule. The replacement fills every link at five times its capacity, and the crash is removed within 5 s.

## Results

Longest delivery gap and goodput of `--overload` seeds. The last column changes nothing but flow control.

| Seed | Old controls | The window alone |
| --- | --- | --- |
| 8: 2,342,000/s | 600 ms, 51% | 280 ms, 70% |
| 4: 997,000/s, the leader's host has 86% CPU | 650 ms, 61% | 120 ms, 71% |
| 9: a host has 12% CPU | 340 ms, 42% | 110 ms, 100% |
| 6: a link has 7% | 780 ms, 100% | 400 ms, 100% |
| 7: 1,371,000/s, a link has 3% | 810 ms, 56% | 770 ms, 59%; with [leaves](leaves.md) 30 ms, 73% |
| 2: 2,185,000/s, a swap | 1,080 ms, 74% | 50 ms, 78% |

An overloaded group with a donor in a 6 s snapshot kept delivering on 5 of 12 seeds, and now does on all.

## Wrong guesses

**A late node's senders can wait for their own execution.** We first left out release at the pace for such a node. With one of three hosts
capped at 28 MB/s, the total fell from 300,000/s to 245,000/s. Worse, a late sender's demand held a share that was in no queue, so the
others' part of the window fell below their latency. The leader now sends a late node its credit and its released sequences directly, and a
sender whose oldest run is two windows old reports no demand. The total then stayed at 300,000/s. We did not measure the two changes apart.
The send buffer still limits such a sender, because only its own node can accept its messages.

**The minimum round trip may adapt slowly.** It took 256 samples, or 25 s. After the one-way delay rose to 50 ms, goodput was 4 to 48% for 13 s.
It is now the minimum of the last 2 s.

**Saturation does not concern the routes.** With full links, healthy nodes drift 30 to 60 ms apart, and seed 8 named four of twelve as leaves.

| Seed 8, twelve nodes | Messages/s | Longest gap |
| --- | --- | --- |
| Up to a third are leaves | About 590,000 | 270 ms |
| Up to a tenth while senders are throttled | About 680,000 | 50 ms |
| A relay timeout that is 75 ms longer while they are | About 785,000 | 30 ms |
| A target delay of 100 ms instead of 150 | About 785,000 | 20 ms |

The longer timeout hid a host with half of its link in seed 15, which fell to 63% against 85% with the shorter delay.

**A queue limit of 2 s.** Senders that ignore refusals then ran dry in a test that the old limit had passed. It is 3 s. The limit applies only after two target
delays of overload, because a failover must refuse nothing. At ten times the capacity, the messages of that time wait for up to 6 s; they waited for 32 s.

**Round trips predict the latency.** On 40 real machines with a 2 ms round trip, a message took 60 to 120 ms. That filled a window of 150 ms, and a burst of
600,000/s got 300,000 to 550,000/s. The target delay is now at least 2.5 times the measured release latency, up to 560 ms. The first estimator had a selection
bias; its correction took a quiet sender's p99 from 550 to 220 ms. The same burst, beside four slow hosts, then got about 525,000/s, and 570,000/s with a fixed 300 ms.

**Any lag may lower the floor.** With an fsync of 500 ms, the floor fell to about 600 bytes, and a group with idle applications delivered 61 of 10,000 messages.
It now drops only if most of the lag arises after the messages are durable, and that group delivers over 9,000.

## Later options

| Option | Result | Decision |
| --- | --- | --- |
| A minimum target delay of 100 or 140 ms | Seed 113: 49% or 77% goodput. Quiet p99: 120 to 140, or 160 to 170 ms | 140 ms |
| Spread a large release over time | Seed 170: 13% to 83%, together with a change of the routes | Kept |
| Resend a lost repetition early | Seed 5091: a gap of 520 ms instead of 3,190 | Kept |
| Average the rate over four target delays | 60 and 75% against 58 and 77%; on real processes 0.67 against 0.56 | Rejected: no clear gain |

## Open

- `overload.json` misses its limits. At half size, goodput was 0.67 and the quiet p99 234 ms. The dip follows the kill of the leading delegate, whose successor orders little for 300 to 750 ms.
- Overload seeds 36, 38, 129, 175 and 216 reach 57 to 68%, mostly while a hot sender drains alone. Seed 120 missed a removal, which we did not investigate.
- A burst with 400 real members reached about 350,000/s and timed out. We do not know why.

## The floor and network lag

Lowering the floor only when the applications caused most of the lag was reverted. With it, `SaturatedNetworkTest` under `grid`
did not remove a crashed leader within 5 s. Reverting either of two unrelated commits also made that test pass, so the
removal on saturated links is marginal, and its mechanism is not yet understood.

A leader whose link is capped below the load is replaced only after about 470 ms, which gives a quiet sender a p99 of 270 ms
against 200. That case of `SlowHostTest` is disabled until it is fixed. `LeaderProbe` counts only whole timeouts as lateness;
counting the remainder too gave 230 ms, and was not kept.

## A target delay that cannot confirm itself

**Problem.** On 40 noisy machines, 300,000 messages/s collapsed to 107,000 with half of the cores idle ([the run](time-on-40-machines.md)). The window is the rate times the target delay, so it shrinks for ever
if the cycle of a credit is longer. The leader measured latency only while the window had space, so a target delay of 187 ms beside a cycle of 190 was never corrected. In the simulator the reverse held too: once raised, it never fell during an overload.

All figures are single runs of `FlowControlTest`'s scripts, unless stated.

| Option | Result |
| --- | --- |
| The senders' shortest time to acceptance, measured while the window is drained to a fifth | 1,450 of 4,000 messages in 2 s. The shortest time was one hop, 71 ms, and the real cycle 215. Every proxy omits some step of the loop |
| Little's law at the leader, in a drain to a third, times two | 3,664. The window grew by only 1.3 per cycle, and the floor grew during each drain, which sent a burst after it: a quiet sender waited 341 ms |
| The same with a fifth, times three | With a long cycle, a drain took eight cycles at a fifth of the rate: the probe was worst exactly when the window was the limit. 5,678 of 12,000 from a cold start |
| Halve the window, and extrapolate the cycle without a queue; three times that | It settled at the knee, where noise costs most: 3,411 of 12,000 |
| **The same with six times, and at most three times the halved window's cycle** | Every script passes. A cold start with blocks that take 120 ms a hop carries its load after about 5 s |

The members no longer time their runs, and the estimates of the sync time and of the order module's latency are gone.

On 40 machines, the steady load was then carried in full. That set was quieter (3% steal time against 18%), so the run does not show that the collapse is cured there.

| Wrong guess | What happened |
| --- | --- |
| One probe that loses most of its rate is proof | On 16 saturated cores a swap fell into one, and the target delay went from 140 to 480 ms. A rise now takes two probes, unless the whole window's cycle was already too long |
| Measurement makes the bound of ten round trips needless | At 600 ms, the reports' own delay looked like slow applications, and the floor fell to 256 bytes. A probe says nothing about a window below one message, so it stayed there. The bound is back |
| The window may take two thirds of the log, because the undurable part has its own limit | In the market open on 40 machines it grew to 169 MB, and gained nothing: the best seconds had 77 MB. Members on 11 hosts were overrun. The cap is a third; it had been a sixth, which carried only 270,000/s at a cycle of 240 ms |

**Cost.** With saturated links in the cost model, two seeds of a burst delivered 65,000 to 68,000 messages/s instead of 72,000 to 76,000, with a quiet p99 of 140 and 170 ms instead of 160 and 250.
We think that the old target delay was longer there, and did not check it.

### Controls that were deleted on trial, and stay

| Control | Without it |
| --- | --- |
| `ReleasePacer` | A takeover in an overload, three seeds: goodput 63, 68 and 76% instead of 82, 84 and 78, and a quiet p99 of 210 to 390 ms instead of 160 to 180 |
| `OrderingSuspension` | Two of four seeds of `removesASilentCrashWithin5SecondsWhileBlocksAreSlow` fail, although a view now needs fewer slots |
| `BudgetExemption` | Two of six seeds of `SoleHolderRepairTest` fail |

`LateSenders`, `LeavingNodes`, `LagPolicy`, `CallbackWaits` and `PipelinedSender` were not tried. Nothing in the new window takes over their jobs.

### What stands in the way

**The history competes with the live traffic.** In that market open, five or six archives sent 100 to 210 MB/s each from the burst's fourth second on, and the group's rate fell from 86 to between 50 and 67 MB/s.
A source's budget is half of its time, which on a warm cache exceeds its link. A lower budget while senders are throttled was rejected on paper: if over a third of the members read gaps, the pace follows them, and the throttling would sustain itself.
The source would need the leader's knowledge of whom the pace follows.
