# One liveness table

## Problem

The core had ten ways to find a silent peer, six definitions of a reachable majority, and 66 time constants in `membership`.
Each answered a real failure ([eviction](eviction.md), [candidate order](candidate-order.md)). Read together, most of those failures
had one of two causes:

- **A frame was taken as evidence.** It may be old, and its sender may be unable to receive. Beacons, the pre-vote, "disconnected"
  members, unconfirmed decisions and the age of decisions each repaired one case.
- **A silence was timed by the observer's clock.** Real time blames others for the observer's pause or isolation. Running time makes a
  starved observer too slow. Counted stalls, verified demotions and restarted silences each repaired one case.

## Decision

Probes and replies echo each other's timestamps. From that alone:

| Term | Definition |
| --- | --- |
| Responsive | A round trip ended in the last two intervals, plus the response timeout |
| Majority | More than half of the voters are running members of responsive nodes |
| Silence | From the first ignored probe to the last probe that a majority answered |
| Lease | A heartbeat carries the age of its sender's majority. The receiver subtracts it from the echo of its own timestamp |

A candidate first probes all nodes, so the table is the pre-vote too.

| Option | Outcome |
| --- | --- |
| Decisions as the only evidence of a majority | Rejected on paper. A log that waits for blocks would refuse sends, and decisions wait in sockets |
| Reach a silent node through a standby, as SWIM does | Rejected on paper. The node would stay, but could send the leader no command |
| Evict only if no observer reaches the node | Rejected on paper. One remaining link would keep a useless node, and rotate the leader forever |
| Evict if most observers find it silent; otherwise the leader resigns | Chosen |
| Silences in checkpoints, for successors to inherit | Replaced. Witnesses probe the demoted nodes themselves |
| A relay per group, replaced one at a time | Rejected on paper. With half crashed, the worst group needs about six timeouts. An overdue relay's group is probed directly |

## Measurements

Simulator, one member per node, 50 messages/s, silent crashes. Virtual milliseconds, for each seed.

| Script | Before (95e8415) | After |
| --- | --- | --- |
| 32 members: removal of one | 2,300, 2,300, 2,300 | 2,100, 2,060, 2,060 |
| 32: all coordinators crash; a new leader | 660, 620, 620 | 340, 350, 340 |
| The same; their removal | 2,650, 2,620, 2,620 | 2,290, 2,290, 2,280 |
| 32: every member's send is accepted after an even partition of 9 s | 190, 140, 140 | 190, 140, 130 |
| 400: all coordinators crash; their removal | | 2,320. No node sent to more than 44 others |
| 400: the first 199 crash | 3,360, in [candidate order](candidate-order.md) | 2,760 |
| 400: the coordinators and 196 random members crash | | 3,520 |
| 400: one crash, while the first 12 and 186 random members cannot receive | 3,500 to 4,060, in [eviction](eviction.md) | 2,860 |

The first version passed 100 plain and 60 archive seeds, and 113 of 118 scripted tests, without any of the deleted rules.
One of the five failures only counted the old candidates. The others were a wrong guess: we had dropped an evicted node's search for a member that
tells it so, expecting its neighbors to do that. But they are evicted with it, and one node needed 39 s. The random search is back.

### Leaders that crash as they appear

Twelve successive sets of coordinators among 75 members; milliseconds until the first leader is removed, for two seeds. The steps are cumulative.

| Step | Removal |
| --- | --- |
| Before | 7,880, 7,970 |
| The first 16 nodes are witnesses | 4,850, 4,680: only after the last set |
| A candidate keeps the statuses, so that its first slot can evict | 4,830, 4,680. No witness lived for the 2 s of a silence |
| The last 4 nodes are witnesses too | 2,970, 2,980 |

With 16 sets among 99, later removals then took 5.5 to 5.6 s, because a removal gives the last nodes the first ranks. The eight lowest ids are a
stable sample, and all 48 removals now meet the 5 s, with an archive too. There, a prepared view is no longer replaced when another node fails; we did not measure that rule alone.

### Takeovers

A new delegate starts with an empty table. We expected the other observers to cover that. With a takeover on every node each second, a crashed
node was not removed within 5 s. The node's log now keeps the silences.

### After an even partition

We expected the 5 to 7 s until sends resume to come from the majority rules. They do not: the simulator resumes in under 0.2 s with the old rules and the
new. On 16 real processes, the old code had its majority back after 0.4 to 0.6 s, and the new after 0.15 s, in one run each. The rest is reconnection,
and the backlog of the 3.5 s in which sends were still taken.

All links time out together, so their connection attempts stay in phase, 850 ms apart. The connect timeout now has jitter, and the first success retries
all other links at once. With 16 links in one JVM and outages of about 8 s, the last link delivered after 286 to 779 ms before, and after 40 to 225 ms now (5 runs each).
A shorter lease would shrink the backlog. We kept 3.5 s, because a cold takeover or a starved machine would otherwise refuse sends.

### What further seeds found

- **A majority of a view that applications did not know** (two seeds). A bare majority of a committed view kept its lease while the log stalled. The lease now
  waits for the epoch's first slot, and ends if the log stalls before that slot is durable.
- **A view that reached applications 2 s after its commit.** We suspected the checker. But a member that had just stopped archiving waited 3 s to start again.

## Real processes

Single runs on a shared machine, with TLS, the archive and FIX of 395 B that compressed 2.6 to 3 times. The first three rows are a 62 s excerpt of `faults_at_peak.json`
on 16 cores. Every invariant held, and nobody was evicted unexpectedly. The stalls' limits are 100, 250 and 250 ms, and sends must resume in 2 s.

| Run | A member pauses | The leader pauses | The leader crashes in a swap | Sends resume |
| --- | --- | --- | --- | --- |
| Before (95e8415): 16 members, 200,000/s | 158 ms | 122 ms | 151 ms | 2.8 s |
| The rebuild, with the first window: the same | Not measured | 132 ms | 253 ms | 5.0 s |
| Later, at 150,000/s: the first probe after a fixed 40 ms, faster reconnection, and a window that outlasts a stall | 35 ms | 142 ms | 182 ms | 2.3 s |
| The whole file at e1cc19c: 32 members, 300,000/s, 32 cores | 279 ms | 209 ms | 257 ms | 7.1 s |

**The whole file misses its limits**, and those on joins, recovery and refusals too. That machine was 82% busy at the offered load, and delivered at most 345,000/s
with a backlog. The million messages of a partition cannot drain in 2 s at that rate.

`detector_storm.json` at half size (50 members, 15,000/s, 16 cores) held every invariant, refused nothing, completed both swaps, and removed the crash in 2.5 s.
**It misses `max_recovery_s`**, because its median never fell below 110 ms, and its stall could not be measured. It wrote 850 blocks a second, where eight paced lanes allow 320.
We suspect the leaves, each of whose compressed runs becomes a block. The simulator, without costs, stalls such a storm for at most 300 ms.

## The review's counts

These are of that time. [The recount of 0.4.0](mechanism-counts.md) has 12 notions of silence and 5 of a reachable majority.

| Kind | 54a3ae6 | Now |
| --- | --- | --- |
| Time constants in `membership` and its five successors | 66 | 3, and 13 methods of `TimingConfig` |
| Time constants in the core | 141 by our count, all literals | 124, of which 52 derive from `TimingConfig` |
| Ways to decide that a peer is silent | 10 | `PeerLiveness`. Repair sources, resends and takeovers still time their own requests |
| Definitions of a reachable majority | 6 | 1 |
| Lines in those packages | 3,856 | 3,965, now with followers and relays, and without flow control |

## The even partition at peak load, again

An excerpt of `faults_at_peak.json` (32 members, 300,000 FIX messages/s offered, an even partition from 12 to 21 s) ran three times on each version, alternately, on 32 cores.

| Version | Sends resume, s |
| --- | --- |
| 0.3.0 | 8.9, 8.9, 7.7 |
| With the changes for slow hosts | 7.6, 10.5, 8.6 |

**The limit of 2 s is still missed, and nothing improved.** Deliveries began 1 to 2 s after the partition had healed. The rest is the backlog: a new send waits behind
its member's send buffer, which has filled during the lease of 3.5 s. That machine delivered only 190,000 to 290,000 messages/s, before the partition too, so the excerpt starts
the partition with a backlog. We did not try backpressure after a shorter time without a majority, which would at most halve the backlog.
