# Where the time goes on 40 machines

## The questions

One machine cannot answer these: it has no round trips, its packets are cheap, and its hosts are equally fast.

1. Do the fixed log, skipping and the pace of two thirds carry the market open beside hosts that really lose CPU time?
2. Which stage takes the time of 400 members on 40 machines, and are the machines busy or waiting?

## Method

40 virtual machines of eight cores, ten members each, a tunnelled network with round trips of 1.5 to 2 ms, TLS and seven archives. The load is FIX of 395 B from Zipf senders, which
compressed 2.8 times. Speeds differ up to twofold between machines, and between minutes. Every figure is from a single run.

The limit is a bare C program on the same machines, minutes apart, that orders, votes and syncs the same 42 MB/s through eight trees. It has no TLS, no compression and no followers.
Stages are Baton's own [sampled traces](../../docs/monitoring.md), on the sender's clock. CPU time and waits for a CPU are from `schedstat`, and steal time from `/proc/stat`.

## Before the short path (b97784f2)

This set was much worse than the planned "a tenth lose half": the median machine lost 18% of its eight cores to the hypervisor, 11 lost over 28%, and the worst 50%.

| | Steady, 300,000/s offered | Market open, up to 650,000/s | The limit, three runs |
| --- | --- | --- | --- |
| Delivered | **107,000/s** | 230,000 to 290,000/s from the burst on | The full 300,000/s |
| Median host, p50 and p99 | 2,640 and 9,090 ms | 232 and 4,500 ms | 29 to 55, and 65 to 215 ms |
| Invariants | All held | Host 27 had not drained 30 s after the end. No order, payload or view was wrong, and nobody was evicted | |

| Steady run, ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing, for credit | 2,570 | 3,126 | 3,958 | 8,976 | Over 10,000 | Over 10,000 |
| Multicast | 16 | 28 | 37 | 80 | 106 | 164 |
| Ordering | 16 | 22 | 28 | 66 | 77 | 126 |
| Vote | 29 | 30 | 33 | 82 | 94 | 655 |
| Sync, of which the disk took 5.6 | 54 | 56 | 58 | 120 | 137 | 148 |
| Delivery | 3 | 6 | 9 | 20 | 41 | 111 |

| The median machine's eight cores, steady run | Cores |
| --- | --- |
| Computing | 1.7: protocol 0.47, callbacks 0.34, followers' node threads 0.22, senders 0.17, compilers 0.14, and the kernel |
| Sending | 0.19 in the tunnel, for 17 MB/s in 1,900 packets/s |
| On disk | None. An archive's disk was busy for 3 to 14% of the time |
| Stolen by the hypervisor | 1.7 |
| Idle, while senders waited for credit | 4.4 |

**The machines mostly waited,** so the coordination had to change:

| Wait | Evidence |
| --- | --- |
| The window was too small for the path | The steady run began saturated, so the leader never measured the unloaded latency. Its target stayed at 187 ms, about one cycle of a credit, and the window shrank from 18 to 7 MB |
| The window had a cap | In the open it stayed at 43 MB, a sixth of a node's log: 66,000 messages for each cycle of 240 ms |
| The sync took two votes | 54 ms, for 5.6 ms of disk |
| One slot was undecided at a time | About 50 slots a second, each waiting for a majority of noisy hosts |

**The last hosts were slower machines.** The hosts with the worst p99 of multicast, ordering, the vote, the sync and delivery (27 and 31) lost 35 and 29% of their time. In the open, host 27 lost 60%, read its gap at 120,000/s, and fell 35 s behind.

We had expected the slow-host work to carry this run, because `starved_open` passed on one machine. There, the healthy hosts' path takes 30 ms, far below the window's floor of 140.

## With one round, pipelined slots and the new window (ceab52be)

Another set, and a quieter one: the median machine lost 2 to 5% to the hypervisor, and the worst 27 to 35% of a run. So the gain over the table above is not the code's alone. Compare each with its own limit.

| | Steady, 300,000/s offered | With seven swaps | Market open | The limit, two runs |
| --- | --- | --- | --- | --- |
| Delivered | 299,700/s | 299,700/s | 360,000 to 530,000 of 650,000/s in the burst; the usual latency 13 s after it | The full 300,000/s |
| Median host, p50 and p99 | 43 and 89 ms | 36 and 85 ms | 48 and 1,029 ms | 21 to 22, and 50 to 75 ms |
| Worst unaffected member's p99 | 104 ms | 109 ms | 14.8 s | 85 ms |
| Invariants, and evictions of running members | All held; none | All held; none | All held; none | |

| Steady run, ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing | 6.1 | 6.6 | 7.8 | 22 | 24 | 30 |
| Multicast | 7.8 | 9.6 | 13.5 | 27 | 52 | 82 |
| Ordering | 9.1 | 9.9 | 11.0 | 32 | 42 | 193 |
| Vote | 7.1 | 7.7 | 8.2 | 23 | 39 | 52 |
| Sync, of which the disk took 3.1 | 9.8 | 10.1 | 10.4 | 29 | 33 | 37 |
| Delivery | 1.0 | 1.4 | 2.3 | 5 | 10 | 25 |
| All | 43 | 47 | 55 | 89 | 124 | 308 |

The median machine computed on 2.5 cores (protocol 0.85 with its polling, callbacks 0.63, codec 0.24, senders 0.24, compilers 0.16), spent 0.22 on sending 46 MB/s in 2,900 packets/s, lost 0.2, and was idle on 4.9.
The last hosts of the stages (2, 6, 36 and 39) were four of the seven with the most steal time.

The seven swaps changed the worst member's p99 in their windows by −54, +56, −6, −176, +23, +33 and −3,528 ms against the control run. The machines' noise exceeds what a swap costs.

## With deferred decisions and a smaller window

The question: in the market open above, a window of up to 169 MB made eleven hosts' members read the history, and the archives then sent 100 to 210 MB/s each. Does a cap of 86 MB avoid that, and do fewer decision frames shorten the path?

Commit 68a196e0, on a third set. It was nearly as noisy as the first: the median machine lost 14% in the steady run, and five lost 40 to 49%.

| | Steady, 300,000/s offered | Market open | The limit, two runs |
| --- | --- | --- | --- |
| Delivered, on a healthy host | The full rate | 267,000 to 580,000 of 650,000/s in the burst, and 300,000/s again 9 s after it | The full rate |
| Median host, p50 and p99 | 54 and 166 ms | 51 and 923 ms | 27 and 213 ms; 39 and 2,839 ms |
| 90% of the hosts | 84 and 605 ms | 147 ms, and over 10 s | 33 and 272 ms; 47 and 3,198 ms |
| The last host | Over 10 s behind | Over 10 s behind | 68 and 884 ms; 52 and 3,565 ms |
| Invariants | All held | **Three failed by lateness.** Host 13 had not drained 30 s after the end, and host 31 delivered a crash's view after 12 s, behind its backlog | |

Nobody was evicted, and no order, payload or view was wrong. The steady run's stages, as p50 and p99 of the median host: queueing 3.5 and 17 ms, multicast 11 and 70, ordering 7 and 62, vote and sync 15 and 62 plus 8 and 46, delivery 1.3 and 11.

**The collapse is gone** on machines like those that showed it. **The smaller window did not help the burst,** and the different sets hide any gain from the deferred decisions.

## With relays from 33 nodes, and the catch-up from shared memory

The questions, which one machine cannot answer because its frames are cheap and its hosts are equal:

1. The simulator's costs say that the leader's thread is saturated by 39 direct followers, and that relays halve the latency. Is that so on real machines?
2. Do hosts that lose CPU time now catch up, and does the market open reach 85% of its burst?

A fourth set, on which the median machine lost 8 to 13% and the worst 55 to 60%. The two builds ran back to back, once each, at a steady 300,000/s.

| The median host's p50 and p99, ms | Level 1 (22902924) | With relays (f8da5dc2) |
| --- | --- | --- |
| Queueing | 5.4 and 18 | 9.5 and 32 |
| Multicast | 10.0 and 45 | 11.5 and 54 |
| Ordering | 6.6 and 33 | 13.0 and 47 |
| Vote | 13.4 and 36 | 22.7 and 54 |
| Sync, of which the disk took 2.2 to 2.5 | 4.8 and 27 | 6.9 and 30 |
| Delivery | 1.3 and 7 | 1.6 and 9 |
| All | **46 and 92** | **70 and 143** |
| The last host's p99 | 537 | 1,090 |
| The median machine's cores: computing, stolen, idle | 3.0, 0.9, 3.7 | 2.7, 0.7, 4.3 |
| It sent | 54 MB/s in 3,750 packets/s | 50 MB/s in 3,090 packets/s |
| CPU-s per million deliveries | 0.85 | 0.75 |

The limit had 34 and 109 ms before these runs, and 28 and 121 after them.

**The first answer is no.** The simulator had predicted 24 and 31 ms. The relays added two hops to the vote, and the batch interval grew where it should have shrunk. The leader's machine
lost 13% in that run and 5% in the other, but the market open's calm seconds had a p50 of 55 to 60 ms with a leader that lost 3%.

**The laggards are solved on this set, and the burst is not.** The market open kept every invariant and evicted nobody, and every host was current at the end. The two swaps in the burst took 1.1 and 1.2 s.
The burst delivered 518,000 of 650,000/s on a healthy host, or 80%, and the usual latency returned 9 s after it. The median machine then sent 65 MB/s and had 3.3 idle cores, so senders waited for the window, and not for a link.

## With the direct log again, and rarer probes of the window

The questions: is the latency back at level 1's, does the burst reach 85% without the relays and with fewer probes, and do level 1's hosts lag on the same machines?

Commit 8ee64845, on a fifth set. The median machine lost 4 to 6%, and the worst 18 to 33%. The limit had 19 and 38 ms before these runs, and 25 and 104 after them.

| Market open, once each | 8ee64845 | Level 1 |
| --- | --- | --- |
| Delivered in the burst | The full rate on all 40 hosts | The full rate on 39. The last had half, and fell 8 s behind |
| The median host's p50 and p99 | 36 and 100 ms | 35 and 101 ms |
| The last host's p99 | 2.7 s | 8.3 s |
| The worst unaffected member's p99 in the burst | 197 ms | 7,416 ms |
| The longest swap | 1.5 s | 5.4 s |
| The stall when the leader's host is killed in a swap | 161 ms | 941 ms |
| Limits missed | The p99 outside the burst, 321 against 80 ms, and the recovery, 9.5 against 5 s | Five |
| The worst machine's steal time | 33% | 18% |

Every invariant held, and nobody was evicted. **The full burst is this set's merit, and not the code's:** level 1 carried it too. We had expected the rarer probes to decide it, and cannot tell from these runs.
The catch-up and the failover are better, although the new build had the worse machines. On the noisy fourth set, the burst has not been measured without the relays.

| 300,000/s with seven swaps, ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing | 3.5 | 3.7 | 4.0 | 14 | 15 | 26 |
| Multicast | 6.4 | 8.2 | 9.7 | 22 | 34 | 61 |
| Ordering | 7.2 | 9.2 | 11.0 | 32 | 38 | 41 |
| Vote | 8.3 | 8.7 | 9.1 | 24 | 31 | 47 |
| Sync, of which the disk took 1.3 | 4.6 | 6.8 | 7.0 | 22 | 24 | 26 |
| Delivery | 0.7 | 1.1 | 1.6 | 4 | 9 | 20 |
| All | 33 | 35 | 42 | 81 | 90 | 157 |

In its control run, the median machine computed on 2.8 cores (protocol 0.88 with its polling, callbacks 0.63, codec 0.21, senders 0.21, compilers 0.14), sent 49 MB/s in 3,900 packets/s, lost 0.4, and was idle on 4.7.
The swaps changed the worst member's p99 in their windows by +60, −92, −18, −62, −19, −20 and +20 ms. The control's own windows had 73 to 194 ms.

## Without polling, and with the faster failover

The questions: do the release's last changes, which end the delegate's polling, lengthen the batch interval by its followers' cost and shorten the takeover, keep the latency, the swaps and the market open on real noisy hosts?

Commit 82570bc4, on a sixth set, about as noisy as the fourth: the median machine lost 9 to 12%, and four to five lost 32 to 47%. Each figure is one run.
The limit had a median p50 of 26 ms before these runs and 21 after them. Its slowest origins took its median p99 to 1,554 and 200 ms; for the median origin's messages, that was 63 and 48.

| `forty_hosts.json` with its seven swaps, ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing | 4.3 | 4.6 | 5.4 | 15 | 24 | 48 |
| Multicast | 9.3 | 14.6 | 22 | 37 | 70 | 102 |
| Ordering | 6.4 | 8.1 | 9.1 | 29 | 37 | 46 |
| Vote | 11.1 | 11.9 | 13.5 | 33 | 55 | 181 |
| Sync, of which the disk took 2.1 | 5.3 | 7.7 | 8.1 | 24 | 28 | 34 |
| Delivery | 1.0 | 1.7 | 3.5 | 7 | 20 | 86 |
| All | 40 | 49 | 61 | 83 | 144 | 296 |

The median machine computed on 1.9 cores (callbacks 0.68, protocol 0.53, senders 0.24, codec 0.23, compilers 0.18), lost 0.9, and was idle on 4.4; the kernel had the rest. With polling, the protocol threads took 0.88 on the fifth set.
A delivery took 0.69 CPU-s per million, against 0.85 for level 1 on the fourth set, whose latency was 46 and 92 ms.

The swaps changed the worst unaffected member's p99 by +120, +19, +3, −12, +34, −11 and −131 ms, against a control run whose windows had 104 to 298 ms. **The first jar is the largest again,** as on the fifth set and on four hosts, so that is probably not noise.
The control's median host had 38 and 81 ms. In it, a machine that lost 43% fell over 10 s behind from second 42 on.

| Market open | Result |
| --- | --- |
| Delivered in the burst | 640,000/s on the median host, and over 630,000 on 37 of the 40 |
| The median host's p50 and p99 | 42 and 166 ms. 15 s after the burst, its p50 was 38 ms |
| Hosts that were still 8 to 16 s behind then | Three. One of them lost 34% of its time, and counts as unaffected, because the checker excuses only the worst four |
| The stall when the leader's host is killed in a swap | 94 ms |
| Limits missed | Seven: both p99s, the swaps' duration (13.4 s), the gap and the recovery on that host, and also the goodput and the quiet senders' p99 |

Every invariant held in all three runs, and no running member was evicted. **The direct log carries the burst on a noisy set,** where the relays had delivered 80%. So we did not run the [window's candidate](window-on-noisy-hosts.md).

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The path has 1.5 to 1.9 times the limit's median | 40 against 21 to 26 ms. A slot costs the leader 2.75 ms, of which the frames are a small part ([relays](relays.md)), and three stages wait for the batch interval |
| The first jar costs a swap's window | +60 and +120 ms here, and the largest of the seven on four hosts too |
| A host that loses a third of its time falls behind in a burst | 16 s in the last market open. It needed about a minute to catch up |
