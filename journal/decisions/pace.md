# The pace of the fastest two thirds, and the median sender's latency

## The pace

The pace skipped a tenth of the members, or one host. Two starved hosts of ten therefore set everyone's rate. It now skips a third of the members, or the members of
the slowest third of the hosts if those are more and still a minority.

In a lasting overload, that third always falls behind. Evicting it would shrink the group, and then a third of the rest, and so on. So the older rule stays:
once a member that has at least half of the others' rate is 30 s behind in an overload, the pace follows it. One with less than half is not awaited, because it would halve everyone's rate.

The coordinators log a warning for each member that gets that far behind, awaited or not.

## Controls that could not be deleted

| Control | Without it | Runs |
| --- | --- | --- |
| `ReleasePacer` | A burst beside a slow link: a quiet p99 of 240 to 370 ms instead of 190 to 220. Overload seed 170: 66% goodput instead of 77%. The two market opens moved both ways | Four seeds, and one each |
| `LateSenders` | Not tried. A node that lags within the repair tail does not skip, so its senders would still get one share per lag | |
| `CallbackWaits`, `PipelinedSender` | Not tried. They concern callbacks that wait for sends, and pipelined clients, which the new pace does not change | |

## Large messages (O42)

A sender of 1 MiB messages on links of 200 Mbit/s raised the quiet senders' median from 11 ms to 250 or 300. Its share was fair by bytes. The cause was the target delay:
the leader measured the latency by Little's law, which weighs by bytes, so it measured the 170 ms in which one large message crosses two links. It took that for a slow
machine, multiplied it by 2.5, and so allowed a queue of several large messages in front of everyone.

Single runs of four real members on four shared cores. The baseline varied with the machine's load.

| Estimator | Target delay | Quiet p50 without, and with the large sender | Its rate |
| --- | --- | --- | --- |
| Little's law, times 2.5 | About 500 ms | 28 and 125 ms | 13.5 MiB/s |
| The median of the senders' own means, times 2.5 | 283 to 370 ms | 57 and 93 ms | 9.4 MiB/s |
| The median of the senders' own minimums, times 3 | 140 to 190 ms | 25 and 40 ms | 8.5 MiB/s |

The means failed because a quiet sender's mean includes its wait behind large messages, so the queue justified a longer queue. That wait is intermittent, while a slow machine's latency is a floor.
The median also keeps a starved third from raising the target delay.

The large sender pays with a third of its rate, while others send. Alone, it is the median sender, and gets the longer target delay.
Priority for small runs in the transport was rejected on paper: a slot orders the large block first, and every later message waits for it anyway.

## On 32 cores

Single runs of the scenario files, cut short, with the leader's credit logged each second.

| Run | Result |
| --- | --- |
| `starved_hosts`, first fault | The full rate. The p99 was 61 ms in the fault, and 56 outside. Both hosts were demoted in 0.2 s, and the window never filled |
| `starved_open` | 362,000 to 401,000/s in the burst, with a p50 of 38 to 57 ms. The p99 in the fault was 167 ms, and 66 outside |
| `overload`, with 6% steal time | 339,000 to 436,000/s, and 244,000 in the second after the leading delegate's crash. Goodput was 0.66 |

## Open

- **The goodput of `overload` is 0.66, against an aim of 0.8.** Its lowest 2 s are those of the takeover. The members used about 26 of 32 cores, and the window stayed at 28 to 41 MB,
  of which rarely more than two thirds was ordered. So I expect the gain in a shorter takeover, not in the window; no run has tested that.
- **Laggards still claim a share.** In `starved_open`, the queues of their senders filled the window in about a third of the samples, and the share fell from about 20 MB to 3.5.
  No healthy sender needed more there. One that sends a large part of the load, beside many backlogged laggards, would be throttled.
  Ignoring their demand is unsafe, because each could then use a whole share. A second share for late senders would fix it.

## With the short path

Single runs of reduced scenarios on 16 cores, which other work disturbed. No invariant was broken, and no running member was evicted.

| Run | Result |
| --- | --- |
| `starved_shapes` with 18 members on six hosts, 100,000/s and shorter faults: two hosts at 5% during a swap; the leader at 60% and an archive at 15% during another; two successive leaders at 10% | The unaffected members' worst p99 in a fault was 116 ms, against 31 outside and a limit of 75. The longest gap was 167 ms, and the starved hosts caught up in 1.2 s. The leaders at 10% were replaced in 0.3 s, and the one at 60% in 2.2 s. Both swaps reached the starved members only after their faults |
| The even split of `faults_at_peak` with 12 members and 150,000/s | Sends resumed after 3.6 s, against 2. A new send waits behind the 3.5 s of sends that were queued before the refusals began, and the first three seconds delivered 93,000, 220,000 and 281,000 |
| `overload` with 24 members and 2,000,000/s, at the first version of the [new target delay](flow-control.md#a-target-delay-that-cannot-confirm-itself) | 380,000 to 640,000/s, and 179,000 in the second after the leading delegate's crash. The takeover took 42 ms, but the successor then answered 30 times slower than the median node, and lost the leadership after 0.8 s |

The files themselves then ran once each, at commit 73eafe05, on a machine of 32 cores that ran nothing else. They are results of three different scenarios, not a comparison.

| Run | Result |
| --- | --- |
| 400,000/s, one host of ten at 12% for 12 s | Every limit met. 362,000/s in the fault's first second, and 380,000 to 445,000 afterwards |
| `overload` | 557,000 to 815,000/s, and 418,000 in the second of the leading delegate's crash. Goodput was 0.68, against the file's 0.7 and an aim of 0.8. The other limits were met: a quiet p99 of 186 ms, a gap of 141 ms, and a p99 of 20 ms outside the burst |
| `slow_hosts` | No verdict: it was stopped after 310 s. Its first 125 s delivered 92,000 to 122,000 of 100,000/s after the start. The p99 of all members was still 17 s half a minute after two links had been capped, so its limit on the recovery would probably be missed |
