# Failure detectors

## Problem

A stopped member should be suspected in 100 to 150 ms, at a constant cost per member. A machine that is short of
CPU time must not cause a storm of suspicions, and a new instance after each view change must reuse its links.

## Decisions

- **The ring is ordered by hashed id, not by rank.** Members of one host tend to have consecutive ranks, so all
  would share the same observers on the next host. A departure changes only the observers of its own subjects.
- **Two observers and a period of a third of the timeout** make 60 messages/s per member. Three observers at a quarter
  would make 120. With 25% paused, 6% of the paused members have no running observer, so an observer adopts the
  subjects of its suspects. A test stops half of 60 members, and all of them are suspected.
- **`swim` probes ring neighbors.** Random targets would open a link to every member within seconds.
- **`timeout_ms` is a lower bound for `phi-accrual`.** On a quiet network the threshold alone is reached after about
  77 ms (computed), so it differs from `heartbeat` only for a subject with jitter.
- **A refutation multiplies the timeout by 1.5.** In a test that stalls all links for 250 ms eight times, the last stall
  causes under a tenth of the first one's suspicions, with each detector.

## Measurements

Simulator, 64 members, 500 messages/s, seed 1, one run each. Control messages exclude the log's, and include the
stack's own.

| Detector | Control messages per member per second | Delivery gap when the leader pauses |
| --- | --- | --- |
| `heartbeat` | 89 | 157 ms |
| `phi-accrual` | 89 | 157 ms |
| `swim` | 82 | 157 ms |

At 400 members the rates were 89 for `heartbeat` and 88 for `swim`. `swim` skips a probe when it has other frames from
the subject, but ring neighbors rarely exchange any, so it saves almost nothing. Its gain is that one broken link
causes no suspicion. The adaptation has not been measured on real, starved processes.

## The detector decides

A suspicion only shortened the eviction silence from 2.5 to 2 s, no detector saw followers, and an order module heard only its own node's detector, which observes two others.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When a member is evicted | With a suspicion, between 1.5 s and the ceiling of 4 s | A floor of 1.4 s. TCP's third retransmission after a second of loss comes at about that time, and 1.5 s already was the shortest silence that anything evicted for |
| The default | It suspects after 100 ms, and declares an eviction timeout of 2 s, as before | The floor, which would evict more starved hosts and gain nothing. A default timeout of 2 s, which would hasten nothing |
| How a detector sees followers | The stack reports the silences of followers and of probed nodes | Followers in the roster. Each view change restarts an instance, and a ring needs one timeout per step after a mass crash, so a long timeout would always reach the ceiling |
| How the stack asks | A request and a notification | A query, which a swappable module cannot answer: it could not be contained |
| Suspicions for an election | Each node adds the nodes that it finds silent, and the demoted ones that it does not hear | Broadcasting suspicions, which needs a new message and spreads the false ones |
| The rate of role changes | A suspicion starts a probe, but not for 1 s after a change of the roster | A count per detector, which a swap would reset |

All of these are local decisions, so none needs a feature level. Nodes that fail together still leave in one view, but only if they are within 500 ms of their own eviction. Otherwise one crash would evict a paused node that the detector trusts.

`scenarios/detector_timeouts.json`, one run of 14 processes on 4 busy cores. The time is from SIGSTOP to the view:

| `timeout_ms` | A host | A follower |
| --- | --- | --- |
| 1,500 | 1.85 s | 1.66 s |
| 3,500 | 3.75 s | 3.62 s |
| 50 | Nobody was evicted in 11 pauses of a host for 1 s, the leader's included | |

**The ceiling first had no margin.** In seed 1170 no detector suspected a crashed node, five leaders' delegates crashed in turn, and the removal took 5.1 s. A leader that had taken over during a silence then used the former ceiling of 2.5 s.
That broke `eviction_ms=3500`: a leader that paused for 3 s was evicted in 3 of 7 tries on real processes. Any second change of the leader reproduces it. That ceiling is now 3.5 s, which leaves 1.5 s where the seed needed 1.1.
Lowering it only for a node without a suspicion would have left `timeout_ms=3500` broken.

**A wrong guess.** A tight detector first made a failover slower, 80 ms against 57 in the simulator. The suspected leader still counted as an answering predecessor, for which a standby waits.
The fixed rule is now nearly as fast as any verification, so a suspicion hastens a failover only by half of a probe's timeout, or on long round trips.
Even that gain was lost in some pauses, because the standby then waited for its next tick: eight failovers took 450 ms in all, against 490 without suspicions. It now checks again after 2 ms.

### Decisions on silence

The design review of 0.3.0 counted 11, and the goal is 4. **It is missed: we count 10.** The thresholds of 2 and 2.5 s are gone, and followers share the nodes' rule, but they keep their own measurement.

| Measurement | Users |
| --- | --- |
| Probes (`PeerLiveness`) | Evictions, demotions, failovers, the detector, `DelegateAnnouncer` |
| Heartbeats in shared memory | `FollowerMonitor`, `TakeoverTrigger`, `NodeCache` |
| Their own messages | `TransitTracker`, `LinkChecker`, `RoundTripProbe`, `LeavingNodes`, `Download`, `RestartStatusTable` |

The count has each user of the last two rows, and one for the first. The last three ask members that are not in the roster. The other three could use `PeerLiveness` if it timed probes of nodes that are not subjects,
but a member at level 1 still sends their messages, so that would delete nothing yet.

### The storm

`detector_storm.json` did not exit 0 in any of these single runs. All but the second had 16 cores, which other work shared. Nobody was evicted unexpectedly in any, and both swaps completed.

| Members, and messages/s | Result |
| --- | --- |
| 100 at 30,000 | The machine delivered a fifth of the load before the first pause. The crash was removed after 6.3 s |
| 100 at 30,000, on 32 idle cores | Every invariant held. The cold processes delivered a third of the load before the first pause and during the storm, and 70,000/s after it. Sends were refused |
| 50 at 15,000 | It had a backlog at the first pause, and refused sends. The crash was removed after 2.3 s |
| 24 at 15,000, with 10 waves | Nothing was refused, and the crash was removed after 2 s. The stall was 1,063 ms against a limit of 500, and the p99 never fell below 100 ms |

The worst stall of the last run fell into a wave that paused two of the three archive members, with 0.6 s of overlap. Nothing is durable until the leader has replaced them.
We first concluded that no detector could meet the limit. But twelve such waves of 40 simulated members, without CPU costs, had a highest latency of 188 to 341 ms.

**The file fails for lack of CPU time, and that is open.** On 32 idle cores, 2aba8c03 delivered 7,000 to 16,000 messages/s before the first pause, and over 60,000 only once the pauses had ended.
The protocol threads used 16 cores and the compilers 5, and on average 51 and 61 of their threads waited for a core. It missed the recovery time and the refusals, and its stall could not be measured. Nobody was evicted.

| Suspected cause | Result |
| --- | --- |
| A crowded machine's warm-up trains only a follower, and here every member is a delegate | With the full warm-up, two runs at 24 and 17% steal time were still overloaded, and the start of one took 200 s. Reverted. No run without steal time has tested it |
| The batch interval follows the leader's own thread and its followers, so a leader without followers does not notice that 99 other nodes share its cores | Not tested |
