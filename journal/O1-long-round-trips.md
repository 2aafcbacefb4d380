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
The deadline leaves at most 0.8 s more at that round trip, and 0.2 s at 600 ms.

**Test.** `LongRoundTripTest`.

## Still open

The leader's crash takes about 1 s + 9 R, because nobody can prepare a view before the election. It misses the deadline above about 420 ms, and another
member's crash above about 630 ms. Our first test of the leader used 400 ms, and failed once other commits had shifted its timing: the standby's log was not the highest,
which cost another round trip. A shorter timeout for overdue probes did not help that run, and was dropped. The test now uses 300 ms. A second crash during a view change waits for that change. None of this is impossible to fix. Options, all on paper:

| Option | Saves | Why not |
| --- | --- | --- |
| Fail over after a gap of R instead of 1 s, and prepare the view in the opening slot | About 1 s at 600 ms | Still over 5 s, and one lost packet would replace the leader |
| Count sync reports before they are ordered | R | A deposed leader could release a slot that the next archive members lack |
| Announce the view with `CommitView` | R | The group could still depend on members that have left |
