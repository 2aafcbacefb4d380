# Evidence before the commit

## Problem

A Raft with a batch delay of 100 ms passed its dry run, raised the mean latency from 8.4 to 58.5 ms, and stayed "healthy". The trial only asked for output within the ordering deadline of 200 ms.
The opposite error is worse: a correct module that is refused in a burst, or rolled back because a host is starved. And the measurement may not add to what a swap costs.

## What to measure

| Option | Outcome |
| --- | --- |
| The members' latency before and after the commit | Not built. In the 200 swaps below, a second's p99 ranged from about 10 to 1,660 ms under correct modules. It also says nothing before the commit |
| The difference between both order modules for the same block | Not enough. `sequencer` waits for nobody, so a starved host shows only in the candidate. A correct module of two round trips took 81 ms beside one slow link |
| The same, less what simultaneous probes explain (chosen) | The allowance is four round trips to the slowest node where the module sends, plus the leader's own stalls. A module that sends nothing gets only the latter |
| For multicast, the time for which each node's module holds a block | Not built. It is exactly attributable, but misses a long route |
| Probes through both multicast modules | Not built. In the probation they would keep an idle group writing slots, and they are not the traffic |
| Arrival less the run's timestamp, with clock offsets from the same probes (chosen) | Nodes report their last eight arrivals when asked. It adds nothing to a block |
| The predecessor runs in the shadow during the probation | Not built. It would cost a second algorithm for 60 s after every swap, and run the module that an operator has just removed. With the allowance, its p99 from the trial is baseline enough |
| Copies of live batches in every multicast trial | Only with a shadow. We estimated that at 400 nodes they would double the frames of the writers, because a block is written for however few runs. Without one, the candidate's delay is that of empty probes, and no upload is projected |

The leader pulls everything with one message, so the other nodes keep no state about a probation, and a new leader needs only the trial's figures, which are in the installation.
While nobody asks, the hooks cost a branch for each block.

## When to decide

The p99 of a trial of 125 ms is its maximum, so one collection would decide it. Windows therefore double up to 1 s, and three must regress. A good module still passes after the first, as before.
Probes go out every 25 ms in a trial and every 100 ms in a probation. The gap between two counts as a possible stall, so sparse probes can never convict; they rise to every 10 ms only if nothing else explains a late window.

A new leader could have committed with approvals that were ordered before any verdict. The leader now orders none of a trial's approvals until it has one. That also removed the partial approvals of a slow trial.

## Wrong guesses

| We assumed | What showed otherwise |
| --- | --- |
| A paired difference catches every slow module | One that sleeps 50 ms in its handler delays the live module and the probes as much: both had a p99 of 100 ms. A window now also regresses if the handlers take a third of the thread |
| That rule sees the leader's handlers | Its probe to itself was queued behind the end of the window, which had 0 ms of handler time. It answers itself at once now |
| A late arrival is a delay | A test's module repeats its last four runs with each new one, and was refused. Only a run's first arrival counts |
| The trial's block store can keep its blocks | For 3 s it could. In a shadow of 10 minutes they expire after 2 s. Its lane also always had a "backlog", which would have changed the choice of writers |
| Swaps in the market open took 2 to 14 s because they waited for laggards | See below |

## Results

Real processes, on a 32-core machine that other builds shared. `scenarios/slow_modules.json` ran on 4 busy cores, where the group's p99 was 43 ms without any swap:

| Module | Outcome |
| --- | --- |
| Adds 50 ms | Refused after 3.4 s: "its p99 is 63.2 ms against 2.3 ms under sequencer" |
| Adds 50 ms from 3 s after its commit | Rolled back 4 s later: 63.3 against 2.0 ms |

`scenarios/swaps_under_stress.json` ran on 16 cores of its own: 10 members on 5 hosts, 2,000 to 150,000 FIX messages/s with bursts of six times that, and two hosts or the leader's at 20 to 30% of their CPU time
for two thirds of the run. All 200 swaps completed, in a median of 0.29 s and at most 1.10 s, and none was rolled back. An earlier version passed too, but replaced each module after 3.6 s, which is barely time for a verdict.
A variant with 4.5 s between 14 swaps of order and multicast together, on 4 cores that were so overloaded that the median latency reached 5.7 s, had no refusal or rollback either.

In the simulator, a module that adds 50 ms is refused after 1.9 s, or 2.9 s for multicast at 24 nodes. The upload that 20 s of shadow projected for `mesh` was within the test's 25% of the real one on each of five nodes.

### Cost

A quiet 32-core machine ran `four_hosts.json` on c26def96, and alternately with the comparison disabled: 40 members, 300,000 FIX messages/s of 395 B. There were no control runs, so each cell is the
worst member's p99 in a swap's window less that run's p99 outside the windows, in ms.

| Swap | Without | With | Difference of the medians |
| --- | --- | --- | --- |
| Detector, from a jar | 4.3, 1.5, 4.9 | 5.9, 3.5, 4.1 | −0.2 |
| Order, from a jar | 3.2, 2.0, 2.7 | 2.2, 2.0, 3.1 | −0.5 |
| Multicast, from a jar | 1.9, 1.0, 2.2 | 0.7, 1.3, 1.2 | −0.7 |
| Order, built in | 4.0, 0.2, −0.2 | 1.2, 0.1, −0.7 | −0.1 |
| Multicast, built in | −2.8, 0.9, 0.7 | 0.6, 0.9, 3.8 | +0.2 |
| Detector, built in | 0.7, 0.4, 0.3 | 1.6, 2.9, 3.2 | **+2.5** |
| All three, built in | 6.1, 4.9, 4.1 | 8.7, 8.3, 7.5 | **+3.4** |
| The p99 outside the windows | 16.1, 10.2, 10.4 | 11.0, 11.2, 10.5 | +0.6 |

The last two swaps were worse in every run. That is within the spread of 5.9 ms outside the windows, but one run makes that spread, and the other five are within 1.0 ms. We have not found the cause.
Swaps took 0.57 to 0.82 s, against 0.52 to 0.81 s.

## Swaps beside lagging hosts

The logs of two market opens on 40 machines have each member's time of execution. From the request's ordering to the commit, the 14 swaps took 0.6 to 2.6 s, and the last member executed the commit up to 1.5 s later.
The rest of the reported 2 to 14 s was that member's application working off its backlog, before which it cannot see the outcome. Reports now have both times.

The group did wait the whole grace period of 500 ms in both phases, for hosts that were 0.3 to 1.6 s behind. The trial now ends without nodes that have reported a lag of over 240 ms. Loading keeps its grace period, because a refusal there
is what keeps a member from losing its module. A paused member reports no lag, and keeps both. This was tested in the simulator alone.

Our first change made a lagging node count as a reason for a waiver. The logs showed that a leaf had always given that reason already, and we removed it.

## What was not replaced

| Rule | Why it stays |
| --- | --- |
| The trial's ordering deadline, five probe blocks and majority of suspects | Level 1 has nothing else, and they ask whether a module works at all. The comparison has no sample of a block that never arrives |
| The audit of repairs, and the count of missed deadlines | They hold for a module's whole life, and the comparison for 60 s. In that time it also closes [O4](../bugs/swap/O4-wrong-rollbacks.md) |

## What stands in the way

- One slow host hides a multicast regression of four of its round trips, although the module may route around it. The leader does not know a block's route.
- A candidate that blocks the thread now and then, for under a third of the time, raises the current module's p99 too, and so its own baseline.
- Above 16 nodes, multicast is judged by its median. Probing every relay every 10 ms would cost the leader 80,000 frames a second at 400 nodes.
- The added 2.5 to 3.4 ms of two swaps, above, has had no profile.
- No comparison has run on more than 40 real members or 24 simulated nodes with a slow module.

## A verdict that waited for the trial

A faster failover made `moduleThatBlocksTheThreadFor50MsIsRefused` fail. With more seeds, 4 of 12 committed that module. The leader found the regression after one second, but reported a verdict only once the module
had passed its trial. The module made each leader slow, so the leader was demoted first, and its successor began a new comparison. That went on for up to 17 s, until a leader had one window in which the handlers took under a third of its thread, or no time left.

We first let every regression abort the swap at once. A module that orders nothing was then called too slow, instead of getting the trial's reason, and two tests failed. Now only a regression with an occupied thread does not wait. All of 80 seeds abort, and the test has twelve. We did not also judge the handlers' share over the whole trial, because no seed needed it.


## Evidence that a change of leader lost

A shift in timing made seed 10 of that test commit the module again. It deposes each leader before that has three windows, so the trial lasts until one leader is lucky. Three kinds of luck showed, one after another:

| The leader passed it | Change |
| --- | --- |
| In its first window, with a baseline of 150 ms that the module had caused on a node whose usage had not arrived | A window that is on time only by its baseline counts once the probed nodes have answered |
| As undecided, 5 s after the trial's start and 0.5 s after its own election | Each leader has the 5 s. If none decides, the swap's timeout aborts it |
| After a window with 45% of a thread, and one with 30%, which cancelled it | A module that has occupied a thread counts as doing so until its share is below a sixth |

We did not keep an occupied thread for the whole trial, because a cold jar may take a third of its first 125 ms.
