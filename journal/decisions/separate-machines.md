# 40, 400 and 1,000 separate machines

Two-core virtual machines with a tunnelled network, which itself takes 0.6 cores at our wire rate.
Their speed differs up to twofold, and a tenth of the 400 lost 10 to 33% of their time to the
hypervisor. One member each; TLS, three archive members, Zipf senders, FIX of 395 B that compressed
3.1 times. Every figure is from a single run. "p99" is of one second, on the median member, unless it
says otherwise.

| Bare relay, 8 trees of fan-out 8 | Saturated | All acknowledged at 40 MB/s, p99 by tree |
| --- | --- | --- |
| 40 machines | 127 MB/s | 21 to 28 ms |
| 400 machines | 92 MB/s | 73 to 139 ms |

At 300,000 messages/s the median machine is 62 to 75% busy: the tunnel, 0.3 cores of decompression,
and 0.2 of TLS and protocol. The slowest tenth has nothing left. Everything below follows from that.

## What broke, in order

| Finding | Evidence | Change |
| --- | --- | --- |
| The founder led, archived and relayed | 0% idle, and seconds behind | The archive moves off the first ranks. Coordinators and archive members relay in no tree |
| The optimizing compiler took up to a third of a core for 20 to 45 s | p99 of 0.7 to 3.7 s for 22 s; without it, 86 to 234 ms from the second second | It is off on two CPUs |
| A hot sender starved above 200 ms of latency | A p99 of seconds beside a median of 100 ms | The send window's horizon is 400 ms |
| Slow machines relayed as much as fast ones | The same three machines were worst in every run | A member whose application keeps falling behind is demoted, up to one in eight |
| A new leader restored the members that the old one had demoted | Leadership alternated between two slow machines | The member itself reports overload for 2 minutes |
| Writers were the busiest at 400, with 3,500 frames/s from senders and nine children | 13 to 32% idle at 150,000/s, against a median of 52% | A writer has one child, which fans out |
| **Congestion collapse** | See below | |

## The collapse

At 400 machines and 300,000/s, the group delivered about 120,000/s, although it had carried 250,000/s
on a slow ramp. It evicted four members and did not drain. Each member had received 3.4 GB for 1.3 GB
of messages: senders repeated every unordered run after at most 1 s, and the queues were longer than
that. We had made it worse by raising the window's floor from 16 to 96 MB for the hot sender.

Over TCP a run is lost only with its connection or its writer. A sender now repeats only the runs of a
writer whose lane has stopped, and waits ten times as long while the lane advances. With a floor of
24 MB, on the same machines, minutes later:

| | Before | After |
| --- | --- | --- |
| Runs repeated, per member | 1,161 | 6 |
| Messages/s in seconds 8 to 11 | 57,000 to 184,000 | 293,000 to 311,000 |
| Median and p99 in those seconds | 2 to 4 s, 7 to 10 s | 101 to 107 ms, 166 to 186 ms |
| Swaps completed | 0 of 4 | 4 of 4, in 1.3 to 2.0 s |

## What did not help, at 40 machines

| Attempt | Result |
| --- | --- |
| LZ4 | Worse; see [compression](compression.md) |
| Blocks of 512 KB | Half the frames, the same idle time, and a median of 80 ms instead of 60 |
| Four lanes | No better at 250,000/s, and worse at 300,000/s |
| Vote relays, or a slot every 15 ms | Within the noise. One slot at a time gained about 6 ms, and is now the default from 36 members on |
| Compiler threads at low priority, without uncommon traps | Worse: compilation took longer |
| Demoting whoever reported overload first | The budget went to members that were only warming up. The worst now go first |

## The 5 s bound under overload

No checked run on separate machines has reordered, doubled or corrupted a message. The promise that broke, in six runs, was the removal of a crashed member within 5 s.

| Run | Late members | Cause | Change |
| --- | --- | --- | --- |
| The one above: 400, the leader killed in mid-swap under `grid` | At least 3, at 5.2 to 5.8 s | The view queued behind the applications' backlogs | [Pacing](backlog-control.md#pacing-senders) |
| 400, after a burst of 600,000/s. Two machines had lost links in the test network | 2 of 398, at 5.04 and 5.80 s | Repairs filled the coordinators' links | [A repair budget and a smaller window](backlog-control.md#a-saturated-network) |
| 1,000, first run | All, at about 50 s | An election storm | [Paced candidates](#1000-machines) |
| 1,000, second run | 1, at 5.53 s | Probably large slots | [Small commands](#slots-that-list-every-member) |
| 1,000, third run | All, at 5.2 to 6.3 s | Each slot of a view change waited for block repair | [No cuts before an eviction](#three-more-runs-of-1000) |
| 1,000, fourth run | 1, at 5.6 s | Probably a needless candidacy | [Pings before a candidacy](#three-more-runs-of-1000) |

Random simulation had found none of them. It charges nothing for computation or for a handshake, and its loads are
light.

## The second series at 400

Other machines of the same kind; the relay carried 115 MB/s, and had a p99 of 63 to 99 ms at 40 MB/s, except for one tree
with 347 ms. Commit cecd979, before the repair budget.

| Run | Result |
| --- | --- |
| 300,000 FIX messages/s | Median 67 to 80 ms and p99 115 to 145 ms; 190 to 540 ms on the worst member. Seven swaps of 0.8 to 1.3 s. Removal in about 2.4 s. We lost this run's histories, so it is unchecked |
| The burst | The group saturates at 360,000 to 390,000/s, so 10 s at 600,000/s leave a backlog that lasts to the end. The hot senders' p99 reached 40 s |
| Incompressible, mean 782 B | About 108,000/s, or 73% of the relay's bytes. Invariants held |
| A 5 ms round trip, 0.05% loss, 100 members paused in a detector swap, a partition of 40, and a power loss in mid-swap | All twelve invariants held at 290,521/s. The worst member's p99 was 524 ms. The 40 rejoined in 3.8 s. The rate sagged to about 260,000/s after 77 s |

## 1,000 machines

975 machines had one core, and 24 had two. They carried 50,000 FIX messages/s.

**First run, e267954.** The group formed in 28 s. A coordinator needs a TLS connection to every member, and those
handshakes overload one core. The overload rule therefore demoted each standby, whose successor then had the same
handshakes. In the stall that followed, candidates started in tiers of doubling size, and none reached the others in time
to postpone them. The median member ended with 1,213 connections, and links of the test network failed. A swap took 18.5 s
and a removal about 50 s. The group did not drain, which also failed `no_gap_or_duplicate`, `accepted_delivered` and
`no_deadlock`; the violations that we read were all of messages still undelivered at the end.

We had reasoned that doubling tiers keep the competitors few. That holds only if a candidate is heard within one tier's
100 ms. Now the tiers end at 4,096 links in all, further candidates start one at a time, and a new coordinator is exempt
from the overload rule for 30 ms per voter.

**Second run, with those changes.** The two-core machines also joined first, and so became the coordinators. We cannot
tell which of the two differences helped.

| | Result |
| --- | --- |
| Formation | 37 s, of which 12 s were our delay of the one-core machines |
| Latency | Median 65 to 75 ms and p99 125 to 160 ms. Under `grid`, a median of 200 to 900 ms |
| Four swaps | 1.3, 2.2, 1.7 and 2.7 s |
| The leader's silent crash in mid-swap, under `grid` | Removed in 4.4 to 4.5 s, but **5.53 s on one member** |
| 50 crashes at once | Removed in 4.2 to 4.9 s |
| Other invariants | Held, with no unexpected eviction |

## Slots that list every member

In that run the new leader committed the eviction after 4.2 s of silence, against 2.3 s at 400. We first blamed the grid's
latency, and planned to prepare the view before the eviction was due. The simulator refuted that: with 1 Gbit/s links and
`grid`, 1,000 members removed a leader in 2.4 s. With slower links it showed the same delay as the real run, and a count of
bytes by message type showed why.

Each voter's approval of a swap was a command of its own, and `PrepareView` listed every voter. A recovery sends the
undecided slots from one member to all, and so does a proposer that bypasses late relays. That is quadratic: 8 MB for one
prepared view at 1,000 members, and several times that for the approvals. The sender's pings queued behind it, so it was
demoted, and its successor sent the same slots again.

The proposer now merges approvals into one bit per rank, and `PrepareView` lists only the difference. Seconds until the last
member has the view, simulated with an archive and `grid`; the steps are cumulative:

| Members, links, runs | Crash | Before | Merged approvals | And the smaller view |
| --- | --- | --- | --- | --- |
| 400, 5 MB/s, 8 runs | The leader, in mid-swap | 2.4 to 2.5, 4.35 and 5.5 | 2.4 to 2.45 | 2.4 to 2.45 |
| | Then 20 members | 2.35 to 2.45, and 3.6 | 2.3 to 2.4 | 2.3 to 2.4 |
| 1,000, 25 MB/s, 2 runs | The leader, in mid-swap | 4.05, 5.5 | Not run | 2.45, 2.4 |
| | Then 50 members | 5.45, 4.0 | Not run | 2.15, 2.2 |

The smaller view shows no gain by itself at 400. On 400 real machines with both changes (366e7e1), every invariant held, and
the leader was removed in 2.7 s while the group was overloaded. [The figures of 0.1.0](figures-of-earlier-releases.md#separate-machines) have that run.

Two runs on different sets of 40 machines, at a5cfd66 and bc485a9, held every invariant too. Their p99 was 92 and 151 ms with the
default modules, and 104 and 393 ms under `grid`. They reached 62 and 61% of the relay's bytes.

## Three more runs of 1,000

The simulator said that small slots had solved the removal. They had not. These runs of `machines_1000.json` share one set of machines:
975 with one core, 24 with two, and one with eight. Seconds from the crash to the view, on the first and the last member:

| Commit | Change | The leader, in mid-swap | 50 members |
| --- | --- | --- | --- |
| b78719f | | 4.8, 6.3 | 5.2, 6.0 |
| 1989c07 | No cuts between a stall and the eviction | 4.1, 5.6 | 2.6, 4.0 |
| 5d4aa3d | And pings before a candidacy | 2.9, 4.1 | 2.6, 3.8 |

The last run held every invariant. The other two are known only from their logs: the collecting disk filled, and we deleted their histories.

**A view waited for data three times.** Under `grid`, a crashed relay loses blocks for a row or for everyone, and a slot is decided only when a
majority has repaired them. That took over a second. With an archive, a view needs three slots in sequence, and each cut new blocks. The
simulator's 50 messages/s had hidden it. Now, if the log stalls for 250 ms while a member has been silent for over 1 s, the leader's checkpoints
stop all cuts until the eviction. With blocks delayed by 1.3 s, a simulated removal among 12 members fell from 6.8 to 2.7 s. The cost is that such a
group delivers nothing new for about 1.3 s.

**One member was late by itself.** In the first two runs it had opened a connection to almost every member: 1,037 and 1,076, against a median of 178 in the third.
In the second it had joined last, and the last rank is the first [paced candidate](candidate-order.md). So we infer that it became a candidate during a stall, and
that its handshakes then occupied its only core. Standbys send an ordinary voter nothing, so one busy leader looked like three silent coordinators. A
voter now pings them for 600 ms first.

**A correct module was rolled back.** In the first run, the leader blamed `multi-paxos` for not cutting blocks for 2 s; a stalled log offers it none. We first
ignored all congested time, and a review showed that a faulty module could then stay for good. Congested time now counts a quarter. That correction came
after the last run.

**A fixed start time wasted a run.** One of 40 machines trained its AOT cache slowly, and the group formed 19 s too late. Runners now start at a barrier.

At b78719f, the relay carried 51 MB/s, and had a p99 of 48 to 73 ms at 6.4 MB/s. Baton carried 44,000 incompressible messages/s of 781 B with a
p99 of 237 ms, and saturated at 48,000 to 50,000/s. Every invariant held.

## What is still wrong

- No run on 400 machines has followed these changes, and none has had its control run. The machine time went to the runs of 1,000.
- At 1,000, `grid` does not recover from a view change within 14 s: the p99 reaches 19 s. We suspect the handshakes, because a removal shifts
  the ranks, and with them the links. 73 members lost contact with the majority at some time.
- `grid` has almost no capacity to spare at 300,000/s on 400 machines. In the last run, the backlog of the burst was still
  growing older at the end.
- Two sets of 40 machines disagree about a swap's cost. The worst swap added 497 ms to the p99 at 8a4e000. At 5d4aa3d every swap window
  was faster than its control run, which shows only that the noise exceeds the limit of 5 ms. They saturated at 64 and 53% of the relay.
- The first seconds of every run have a median of 0.3 to 0.5 s, and about 1 s at 1,000. We suspect the load generator's cold code and the send
  window's slow start.
