# A crash left the view after 6 to 7 s at round trips of 500 to 600 ms

**Found by** a model-run stress test with five members, an archive and a delaying router.

## Causes

With the round trip R, the removal took 2 to 2.5 s plus 8 R:

| Step | Time |
| --- | --- |
| The last answer arrives | 0.5 R |
| The silence, which ends at the last probe that a majority has answered | 2 to 2.5 s + R |
| `PrepareView` is decided, recorded and reported | 2 R |
| `CommitView` is decided | R |
| The first slot of the epoch is decided | R |
| It is synced, the reports are decided, and that decision arrives | 2.5 R |

A trace showed two more causes, which we had not expected:

- **Healthy leaders were replaced.** A standby timed its leader against the shortest time from a slot to its decision in that round. That sample can predate
  the delay, or come from a slot that arrived with its decision. Each replacement suspended the removal.
- **The successor was refused as stale.** A voter refused a candidate that had missed a decision for 200 ms, although the request itself had taken 300 ms.

## Fix

`EvictionTiming` schedules the eviction backward from the deadline, with the shortest round trip of the last 2 s, so a burst of load shortens nothing.

1. The thresholds count the round trip that a silence omits.
2. The leader prepares the view while the silence runs. A prepared view could always be cancelled, so the quorums and the models are unchanged.
3. If that is not enough, the threshold falls as far as 1.5 s without an answer, which already sufficed for a node that failed together with another.
4. Both timeouts above include the round trip.

Seconds until the last survivor has the view, in the simulator, for three seeds:

| Round trip | An ordinary member, steps 1 to 3 | With step 4 | The leader, steps 1 to 3 | With step 4 |
| --- | --- | --- | --- | --- |
| 300 ms | 4.2 | | 4.1 to 4.2 | |
| 400 ms | 4.1 to 4.4 | | 4.7 to 4.8 | |
| 500 ms | 4.2 to 4.3 | 4.1 to 4.2 | 5.6 to 6.2 | 5.6 to 5.8 |
| 600 ms | 5.9 to 7.0 | 4.7 to 4.8 | 5.1 to 7.0 | 6.4 to 6.6 |
| 700 ms | | 5.3 to 5.4 | | 7.5 to 8.3 |

**Cost.** Above 200 ms, a pause can cause a prepared view and its cancellation. If the paused member archives, another may replace it, at the cost of a snapshot.
The shorter silence also leaves less time for TCP to retransmit. In a model-run test of the fix at 500 ms, 1 s of dropped packets evicted a healthy member in one of three runs.
The deadline leaves at most 0.8 s more at that round trip, and 0.2 s at 600 ms. TCP's second retransmission comes after 2.1 s, which would use all of that.
`packetLossOfOneSecondEvictsNobody` is an expected failure.

**Test.** `LongRoundTripTest`.

## The leader, and a second crash

A test of the leader at 400 ms had failed once, and was lowered to 300 ms. It is restored. A sweep then showed 5 s or more in 6 of 16 seeds.

| Cause | Fix |
| --- | --- |
| The standby waited four round trips, up to 1 s, for an answer that is due every 100 ms | The part of the round trip without queues counts once (`TimingConfig.getGapTimeoutNanos`) |
| The crashed leader's last decision reached the standbys by repair, 0.9 s late, and restarted their timeout | A decision counts from the first status that showed it |
| With two crashes, the leader prepared a view without both, then one without the first, and then the former again | The first eviction waits while the prepared view also omits a node that is about to be evicted |

**Wrong guesses.** We had blamed a standby whose log was not the highest, and then the rule that a lagging node opens no round. Changing that rule changed no run.

Seconds until the last survivor has the view without the first crash:

| Case | Seeds | Before | After |
| --- | --- | --- | --- |
| The leader, 400 ms | 16 | 4.7 to 5.6 | 4.3 to 4.8 |
| The leader, 450 ms | 16 | | 4.8 to 5.7 |
| Two members 0.5 s apart, 500 ms | 3 | 6.1 to 6.3 | 4.8 to 5.0 |
| Two members 0.9 s apart, 600 ms | 3 | 7.0 | 5.5 to 5.7 |
| Two members 0.7 s apart, 420 ms | 4 | 4.0 to 5.8 | 4.0 to 5.4 |
| A member, and the leader 1.5 s later, 300 ms | 3 | 5.3 to 5.5 | 5.5 |
| A member, and the leader 2.3 s later, 200 ms | 3 | | 4.6 to 4.7 |

**Cost.** Between round trips of 70 and 760 ms, a standby takes over sooner, so two successive losses of one packet can replace a healthy leader.

**Tests.** `removesACrashedLeaderWhoseLastDecisionArrivesLate` and `removesTwoSuccessiveCrashesInOneView` failed without the fixes. The first draft of the latter used 500 ms, and took 5.1 s with them, so it was lowered to 460 ms. It now runs both, and passes at 500 ms too.

## Still open

The leader's crash takes about 0.3 s + 10 R, because nobody can prepare a view before the election. `LongRoundTripTest` has an expected failure for each limit in
[the manual](../../../docs/failures.md#long-round-trips), and for saturated CPUs. A model-run test at 560 ms found that repeated pauses of a second member delay a removal to 5.4 to 6.1 s, before these fixes too. No protocol bounds a series of crashed leaders, or members without CPU time, but these limits are ours. Options, all on paper:

| Option | Saves | Why not |
| --- | --- | --- |
| Prepare the view in the opening slot | R | Still over 5 s at 600 ms, and a standby that only lacks a link to the leader would prepare views |
| Count sync reports before they are ordered | R | A deposed leader could release a slot that the next archive members lack |
| Announce the view with `CommitView` | R | The group could still depend on members that have left |

## A crashed leader at exactly 400 ms (open)

The removal is 20 ms late if the election needs a third round trip, because another node has the longer log and proposes the opening slot. Of 24 seeds, four missed
the deadline before the changes for slow hosts, and one after them. Two steps each wait 100 ms for the window of undecided slots. Proposing the steps of a view change
without that wait only moved the failure to another of the 24 seeds, so we did not keep it.
A later change of the relay timeout made that seed pass too. A search through further seeds still found one that fails.
