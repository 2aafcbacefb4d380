# Eviction

[One liveness table](liveness.md) has replaced these rules. Their tests remain.

## Problem

A crashed member must leave the view within 5 s, a pause of 1 s must never evict, and overload must not shrink the
view. The baseline missed the 5 s in 5 of 100,000 seeds, and once on real processes (`detector_storm.json`, 5.7 s).
An overloaded run of `faults_at_peak.json` evicted 11 running members.

## Silences across failovers

Each new coordinator inherited at most 1.8 s of a silence, only once, and could confirm nothing for 1.5 s. The time
without a leader was lost as well. The seeds understated this: aimed crashes broke the bound in most runs.

| Option | Outcome |
| --- | --- |
| Count all the time since the last checkpoint | Rejected on paper. A pause, a failover and a second pause look like 3 s of silence |
| Fixed witnesses for each member | Not built. They add steady traffic, and can crash too |
| A listed member refutes by broadcast | Not built. 100 resuming members would open 40,000 connections during a stall |
| Inherit in full, and count a gap only with evidence | Chosen |

There are two kinds of evidence. A silence of 1.5 s is no tolerated pause, so from then on it runs on real time, through
failovers and the observer's own stalls. Before that, the gap counts only for a member that pinged throughout it: the 16
lowest ranks do so while they hear no coordinator. A new leader still waits about 200 ms for an answer of its own.

Time to remove one silent crash among 30 members, while coordinators crash silently; 100 simulated runs each:

| Coordinators that crash together, and the mean interval | Before: median / maximum / runs over 5 s | After |
| --- | --- | --- |
| None | 2.28 / 2.32 s / 0 | 2.24 / 2.31 s / 0 |
| 1 every 0.3 s | 4.72 / 5.42 s / 15 | 2.31 / 2.54 s / 0 |
| 2 every 0.6 s | 4.27 / 5.13 s / 2 | 2.41 / 3.15 s / 0 |
| All 3 every 2 s | 5.51 / 7.44 s / 68 | 2.73 / 4.42 s / 0 |
| All 3 every 1.3 s, up to four times | 6.50 / 7.44 s / 95 | 3.47 / 5.67 s / 4 |

In the last row the group has no leader for most of the time. Each takeover was also slower than the last, because its
delay grew with the rank, and crashed ranks counted. They no longer do. A stricter script times the removal of the
coordinators too, with four intervals of 0.98 to 1.63 s: 13 of 100 runs exceeded 5 s before, and 2 of 400 after (at most
5.58 s). In the worst one, three leaders in a row crashed within 250 ms of their election. We accept that limit: a leader
that evicted without its own 200 ms of pings would act on a list that may be seconds old.

Full inheritance has a trap. A leader in an even partition appends checkpoints that list the other side, and they are
decided after the heal. So a leader without a responsive majority adds nobody to the list, and a list expires after 3.5 s.

The storm had a second cause. Running time omits every stall of the observer, so a starved leader's 2.3 s take much
longer. With stalls of up to 70 ms on all members, the baseline missed the bound in 1 of 6 simulated storms. With stalls
of up to 120 ms, inheritance alone missed it in all 6, and the real-time rule still in 3. So up to 60 ms of each stall
now count from the first unanswered ping on. Longer stalls do not, because a starved observer usually has starved
subjects.

### Successive takeovers

We had accepted too much. Two delays in that limit were our own:

- The crashed coordinators counted in the tiers of candidates, so the first successor waited 0.8 s. Up to 133 members it now waits 0.6 s.
- A roster change ended every watch. A successor that crashed before its first checkpoint therefore lost the silences of all earlier
  coordinators. A watch now lasts until the member answers.

A script crashes all three coordinators of 60 members, and each new set as soon as it appears. Median and maximum of 20
runs, in seconds, until the first leader is removed:

| Sets | Before | The shorter wait | And lasting watches |
| --- | --- | --- | --- |
| 3 | 3.32, 5.01 | 3.92, 4.28 | 2.72, 3.39 |
| 4 | 3.74, 5.82 | 4.62, 5.04 | 2.84, 2.94 |
| 6 | 5.43, 7.51 | 6.21, 6.63 | 4.13, 4.32 |
| 7 | 6.21, 8.41 | 6.87, 7.34 | 4.77, 5.77 |
| 8 | 7.08, 9.33 | 7.54, 7.95 | 5.45, 5.69 |

The shorter wait alone raised the median, probably because a silence of 300 ms is too short for a checkpoint to list. The script with
four sets at intervals of 0.98 to 1.63 s now takes at most 3.95 s in 800 runs. What remains is 0.65 s for each takeover. Some such
limit is inherent: no view is decided without a leader, and a silent leader is found only by a timeout.

A review found that our first version evicted a member that had paused for 1 s, in 20 of 20 runs. The watcher had a broken link to it,
and kept counting for 4 s while the leader heard it. Checkpoints now limit each watch. Applying every checkpoint broke the bound at five
sets, because a takeover also decides its predecessor's last checkpoints; only those after the latest roster change apply.

## A bare majority of 400

With 199 of 400 members crashed, each slot needs every survivor's vote, so it waits for the slowest repair of any block.
We expected that to be the whole problem. A script that crashes them silently and at once found two causes:

- **Dead repair neighbors.** One survivor in 16 has lost all four. It looked elsewhere after 800 ms, at random and so
  half the time in vain, and every role change restarted those 800 ms. One slot took up to 2.5 s.
- **Congestion collapse.** Meanwhile the leader queued a 3 kB checkpoint and a 10 kB view change every 100 ms. They
  differed in their milliseconds, so none counted as a duplicate. Each recovery sent the 60 to 80 kB of undecided slots to
  400 members, and log repair sent them again to members that had them: bursts of up to 48 MB on a 1 Gbit/s link.
  In one run, recoveries replaced each other until we stopped it after 15 s.

Time until every survivor has the new view, in 24 simulated runs with random modules and delays:

| Changes, cumulative | Median | Maximum | Runs over 5 s |
| --- | --- | --- | --- |
| None | 3.9 s | over 15 s | 4 |
| A neighbor that is silent for 200 ms is replaced by a member that was just heard (first 12 runs only) | 2.7 s | 4.40 s, a collapse | 0 |
| Repeated commands replace each other, and log repair sends only missing slots | 2.75 s | 4.65 s; that collapse fell to 2.25 s | 0 |
| A demoted neighbor is replaced too | 2.35 s | 4.15 s | 0 |

Before the last change, a demoted neighbor was just dropped. Many survivors then had one source, and blocks moved along
chains of them at 160 ms per hop. We rejected asking the proposer more often, which would put every repair of a late
group on one link. A member that was just heard needs no new connection, which [dense machines](dense-machines.md)
cannot afford.

The slowest run lost all three coordinators as well. Their successor starts to time the other silences after 1.1 s.
In 60 further runs, 30 to 49.75% crashed at once or in up to 8 waves, silently or not. The slowest removal took 4.16 s.

## One-way partitions

An *isolated* member can send to the majority, but receives nothing from it. The
[first pre-vote](simulator.md#voters-that-can-send-but-not-receive) ended the unbounded stall that such members caused, but
crashes were still removed after more than 5 s. From the third term on, every isolated voter also sent to every member:
10,800 links from 72 of 151 members.

We expected one cause and found six. Most of them treated a frame from a member as evidence that it can receive.

| Step | Cause | Change |
| --- | --- | --- |
| 1 | An isolated candidate's `Prepare` postponed the majority for two terms | The pre-vote is per voter: a `Prepare` goes only to a member that was just heard. Isolated voters postpone each other, and nobody else |
| 2 | Isolated coordinators were heard, so voters waited for the last-resort timeout | A coordinator's frames count for 500 ms after the last decision or beacon |
| 3 | The new leader's standbys and relays were isolated, so nobody confirmed a silence | An ordinary voter waits 20 ms or more for late promises, and demotes the other voters in its opening slot |
| 4 | A voter checked its timeout once per report, so up to four tiers started together | A stalled voter checks it every 100 ms |
| 5 | A standby heard single frames of isolated members, so leader after leader blamed its own link and resigned | A member whose reports are stalled and behind for 1.5 s counts as disconnected, and is demoted |
| 6 | An isolated sender's blocks spread only through repair neighbors, of which half were isolated | A linked holder replaces an unusable neighbor, if the writer is demoted or five attempts have failed |

Slowest removal, from the crash to the last connected member's view. The steps are cumulative; 3 and 4 were measured
only together. A cell has 20 or 40 runs at 31 members, up to 4 at 400, and 1 at 1,000. A dash was not run.

| Members | Coordinators | Isolated ordinary voters | Before | Step 1 | 2 | 3 and 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | Crashed | The 11 lowest ranks | 5.15 s | 3.66 | 3.66 | 3.66 | - | 3.43 |
| 31 | Isolated | The 1 to 11 lowest | 11.53 s | 7.40 | 4.79 | 3.91 | - | 3.91 |
| 400 | Crashed | The 195 lowest | - | - | 5.74 | 5.06 | 3.78 | 3.79 |
| 400 | Isolated | The 9 lowest, 186 random | - | - | - | - | 5.11 | 4.77 |
| 1,000 | Crashed | The 495 lowest | - | - | - | 6.44 | 4.27 | 4.17 |
| 1,000 | Crashed | The 9 lowest, 486 random | - | - | - | - | 6.12 | 3.94 |
| 1,000 | Isolated | The 495 lowest | - | - | - | 4.21 | 4.21 | 4.84 |

For step 6, asking the leader even when the neighbor is usable took 3.43 s instead of 3.94 s. We rejected that, because
one crashed writer would then send every member to the leader. Our first version also required an eligible holder, and
one member needed 8.83 s: the isolated leader's last slots had demoted most of the majority, and the slot that restored
the new leader waited for the missing block. Candidates in a hashed order, one every 50 ms, were rejected on paper.
They bound the connections, but not the time for every partition.

With all steps, and with various modules and partitions, the slowest of 480 runs at 31 members took 4.46 s, and the
slowest of 36 at 400 took 4.77 s. At 1,000 members, 2 of 14 runs missed the bound, both with 6.13 s and with exactly 501
connected members. In one, a coordinator survived, so step 3 did not apply. The other had an archive.
A partition that blocks only 80% of the links into 195 of 400 members took 8.05 s before step 6.

The crash of all coordinators without a partition:

| Script | Before | After |
| --- | --- | --- |
| 31 members, median | 2.65 s | 2.64 s |
| 20 crashes among 400, 4 runs | 2.85 to 3.41 s | At most 3.21 s |
| 50 crashes among 1,000, memory-only and with an archive, 1 run each | 3.70 and 3.94 s | 4.04 and 3.30 s |
| Four times among 30, at intervals of 0.98 to 1.63 s, 800 runs | 5 over 5 s, at most 5.73 s | 12 over 5 s, at most 5.76 s |

The last row's median rose by about 55 ms, probably from the 20 ms of step 3 in each takeover. That wait now ends once
every voter that is not demoted has promised. In a rewritten script of 800 runs, the median fell from 3.84 to 3.77 s, and the
runs over 5 s from 21 to 10. The maximum stayed at 5.8 s.

### An isolated leader's last slots

We suspected the [paced candidates](candidate-order.md) of the remaining misses. But in the traces, a connected candidate had its majority after
1.6 to 1.8 s. Its opening slot then stayed undecided for up to 1.8 s, and a second candidate superseded it. The isolated
leader had gone on proposing, the recovery adopted those slots, and every connected voter had to repair every block of
them. Only then did the new leader start to time the crash.

| Step | Cause | Change |
| --- | --- | --- |
| 7 | Block repair took any frame from a source as an answer, so it kept asking isolated members | Only a block or `NoBlocks` is an answer |
| 8 | The crashed member's silence started after the opening slot's execution | For a voter that ignored the whole election, it starts at the majority of promises, at most 0.9 s earlier |
| 9 | The isolated leader cut new blocks every 100 ms, until the election | A log with undecided slots and no decision for 250 ms cuts no blocks |
| 10 | Its slots demoted up to 497 connected members. An isolated standby even demoted a connected leader | A role change needs a decision, or frames from a majority, after the unanswered ping |
| 11 | New standbys needed 1.5 s to call an isolated member disconnected. Up to three leaders resigned meanwhile, as in step 5 | A standby disputes a checkpoint's silence only after a report which shows that the member receives |
| 12 | The last voters without a block retried every 340 ms, mostly at members that lacked it too | A voter with at most 8 gaps asks the round's owner once for each that has failed a cycle of attempts |

Removal time in seconds at 1,000 members, with one crash and 501 connected members. The lowest 12 ranks and 486 random
ones are isolated; the last two columns spare one standby. The steps are cumulative.

| Step | Seed 1 | Seed 2 | A standby is connected, seed 1 | Seed 2 |
| --- | --- | --- | --- | --- |
| 6, with paced candidates | 6.82 | 6.34 | 7.06 | 5.64 |
| 7 | 5.72 | 4.98 | 5.66 | 5.30 |
| 8 | 5.24 | 5.52 | 5.36 | 5.30 |
| 9 | 4.72 | 4.10 | 4.82 | 3.78 |
| 10 | 4.62 | 4.32 | 5.38 | 3.80 |
| 11 | 4.16 | 4.32 | 3.94 | 3.80 |
| 12 | 3.96 | 3.96 | 4.00 | 3.66 |

Until the removal, those four runs sent 814 to 1,313 MB over 35,000 to 43,000 links before, and 458 to 596 MB over 31,000
to 35,000 after. Crashes among 400 members on 10 MB/s links, without a partition, take 2.3 to 2.4 s before and after.

| Members | Isolated | Before | After |
| --- | --- | --- | --- |
| 400 | The first 12, and 186 random | 5.06 and 5.24 | 3.50 to 4.06, 4 runs |
| 400 | The same, but the leader is connected | 5.20 and 5.30 | 3.24 to 3.72, 4 runs |
| 1,000 | The first 498 | 4.24 and 4.56 | 3.60 to 4.30, 6 runs |
| 1,000 | The first 12, and 486 random | 6.34 and 6.82 | 3.64 to 4.94, 6 runs |
| 1,000 | The same, with an archive | 5.60 and 6.18 | 3.66 to 4.04, 6 runs |
| 1,000 | The same, but a standby is connected | 5.64 and 7.06 | 3.66 to 4.16, 6 runs |
| 1,000 | The same, but the leader is connected | 4.98 to 6.46, 3 runs | 3.84 to 5.30; 1 of 6 runs over 5 s |

In the run of 4.94 s, the owner was not the grantee, and the requests of step 12 did not close the gaps. Probably it lacked the blocks too. In the run
of 5.30 s, the leader had no connected standby to confirm the silence, so it proposed the view after 3.25 s. The view
then waited for a block that spread by repair alone, at 340 ms per hop. Three attempts on these two failed:

| Attempt | Outcome |
| --- | --- |
| The round's owner replaces the grantee as the holder of adopted blocks | After step 7 it saved up to 0.7 s, and after step 10 nothing, in 4 runs |
| Step 12 also applies to a leader that answers a log repair | With a connected leader, 4 runs were unchanged and 2 slower |
| The holder replaces an unusable neighbor in every late attempt, not every second one | 4.12 to 5.04 s, with a higher mean |

Asking the leader sooner was rejected on paper, because a saturated group would do so too.

A fourth attempt worked: repair now backs off only after three cycles if the block's writer is demoted. With a connected leader, 12
seeds went from 3.84 to 5.30 s (mean 4.32) to 3.78 to 4.76 s (mean 4.10). On eight new seeds for each of four partitions of 1,000, all 32
removals took 3.52 to 4.92 s. Once [cuts stopped before an eviction](separate-machines.md#three-more-runs-of-1000), 16 of those runs took 3.20 to 4.30 s.
We have no proof of the bound.

If only 80% of the links into 198 of 400 members are blocked, including the coordinators, the leader hears a majority and the
log never stalls. It demotes the members that it cannot hear, so its successors have the same fault. They resign in turn,
until one evicts the members that are silent to it. The crashed member leaves with them: the remaining connected members
have that view after 2.74 to 4.90 s in 4 runs (5.18 to 7.72 s before), but they are only 39 to 100 of the 201 (96 to 133 before).
Later leaders evict more.
Avoiding that needs a leader chosen by its connectivity, which we did not build.

## Overload

The old rule spared laggards only while most members lagged. In the simulator, ten members of unequal speed under
sustained overload lost one in three ways:

- The faster half finished a backlog, and the others were then a lagging minority.
- The first member to lag by 1.3 s was over the byte limit, one report before the others.
- Progress was counted in slots, and one large slot could take longer than the timeout.

Overload is now a period, which ends 10 s after the last throttling. In it, only a member that consumes no message, or is
over four times slower than the majority, is evicted. The old rule also never evicted a hung member during overload.

We did not keep the histories of the 11 evictions, so their cause is inferred. The run had a join that never finished,
and the scenario divides the *view*. With an odd view, such as 12 and 11, one side has a majority and rightly evicts the
other. A learner had to come within 500 ms of the leader, which it cannot in a group at its capacity. It is now promoted
3 s after its restore.

A view queues behind an application's backlog, so senders wait while one member is probably crashed and another lags.
In the simulator, at three times the applications' capacity, that rule cuts a removal from 5.3 to 4.0 s. At six times,
starting 0.8 s after the crash, it cuts 8.8 s to 5.65 s, which still misses the bound. With
[sender pacing](backlog-control.md#pacing-senders), a rewritten script of 10 members, whose load also starts 0.8 s after the crash, takes
3.09 to 3.33 s at three times. At six times it takes 4.77 to 5.40 s, and 4 of 5 runs miss the bound. We did not trace them. On paper, pacing needs about 0.7 s to
measure the applications, in which six times their capacity orders 4 s of work. The view must follow those messages.
