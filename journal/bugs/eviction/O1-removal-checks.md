# The excuses in the removal checks

**Found by** a model-run audit of the history. The judgments here are model-labelled, and have no independent check yet.

## What no system can do

| Limit | Reason |
| --- | --- |
| A. Remove a member without a majority | The other side could do the same |
| B. Remove a member right after a long outage | Nobody could be heard during it, so a running member may still need the tolerated pause and a reconnection |
| C. Call an application that is paused, or in an earlier callback | Callbacks are sequential |
| D. Announce a view before the messages of the old one | Virtual synchrony |
| E. Tolerate two pauses without a gap, or a pause beside another fault that silences the member | Together they are a longer silence, which equals a crash |

These justify an allowance, but not its size. The 4 s of B, the 1 s of C and D, and the 50 ms of E are our choices.

## `RemovalCheck`

`RemovalDeadlineTest` has four histories that the narrower rules reject.

| Excuse | Outcome |
| --- | --- |
| Any outage restarted the 5 s | Narrowed to A and B. An outage postpones the deadline by its length. 4 s remain after one of over 1.1 s, and 1 s after any other |
| A slow callback restarted the 5 s | Narrowed to C and D. It counts only if it covers the deadline, or has left a backlog. The fault log does not tell a slow callback from a blocked one |
| 9d205c2: a throttled observer's lag was added to the 5 s | Narrowed to D: the view must also follow its last message within 1 s |
| Any partition within 10 s excused the eviction of a paused member | Narrowed to E: only a partition in which that member lacked a majority, and only until the removal deadline after it |
| So did a slow application | Narrowed: never for an eviction as silent |
| Pauses under 200 ms apart were merged | Narrowed to 50 ms. `EvictionTest.pausesThatAre50MillisecondsApartEvictNobody` passes |

## `HistoryCheck`

| Excuse | Outcome |
| --- | --- |
| A severe fault on any member restarted the 5 s for all | Narrowed to A: only the affected members count as paused, and partitions get no extra allowance. That is still generous for a small delay, and for a faulty disk on the observer |
| No timing check if the majority of an unannounced view crashed | Removals are now checked up to the fatal crash. `majority_required` is still skipped; the run demands refusals and no acceptance at its end instead |
| No timing check if the run did not drain | Kept. Such a run has failed already |
| `no_false_eviction` only in mild and overload runs | Now in every random run: an evicted member must have had a fault of its own beyond a short pause |
| A stall under 20 s is missed | Kept. The requirements bound no stall, and one that delays a removal fails that check |

With these rules, 1,420 random runs with crashes and 3 to 7 members passed, a third of them with an archive. Nine needed the rule for severe faults.

## Tests

| Change | Outcome |
| --- | --- |
| 1c31a0d replaced the test with slow blocks | Restored. It failed, and [the system is fixed](O1-slow-blocks.md) |
| 1c31a0d: `OverloadTest` reads the slower member's view from `getStatus()` | Kept, by D. A system could meet the old assertion by slowing all senders to that member, or by evicting it. Baton promises to do neither, so `onView` has no bound for it |
| 4bb8826 stopped the load in `leaderDoesNotResign...` | The load is back, except on the two members whose link to the leader is cut. With theirs, the standbys find the leader slow, and replace it after 0.3 s, before the situation under test |
| e7ab0b1, ebfef5a: a view that is queued behind a callback or a pause | Kept, by C. `MembershipCheckTest` has cases that must still fail |
| 6f82de7: the observer's own long pause | Narrowed with the other outages |
| 10b484b: a restart after a crashed majority is no eviction | Kept: it is the documented restart from disk |
| b1ebe04, 87caa91: a restart from a view that was committed but not announced | Kept. A crash can always fall between a commit and its callback. The checker demands majorities of both views |

## Earlier misses

| Report | Outcome |
| --- | --- |
| A crashed leader on saturated links, under `grid` | Does not reproduce: 2.4 to 3.0 s in four runs of 24 members, and 3.6 s under `striped-tree`. The floor rule that caused it was reverted. Slow blocks are the likely mechanism |
| Overload seed 120 missed a removal | Does not reproduce. The seed misses only `goodput`. `SlowHostTest` now checks its invariants outside the expected failure |
| One of 500 seeds on one host, with limits patched to 2,000 bytes | Not repeated: neither the seed nor the patch was recorded. The runs above include groups on one host with small buffers |
| 4.98 s with slow modules | No miss is known. The cases of `SlowModuleTest` pass; the 1,200 runs were not repeated |
| Evictions in a partial one-way partition | Do not reproduce with 40 members. A late removal did, and [is fixed](O1-partial-partition.md) |
| 8.2 s with 4 to 5 runnable threads per core | Not repeated. Saturated CPUs lengthen the round trip, whose [limits remain](O1-long-round-trips.md) |
