# H84: overload seed 120 does not recover (open)

`SlowHostTest.overloadSeed120BreaksNoInvariant` passed at level 1 (22902924). It is a regression, or an older bug that new timing exposes.

| Build | Result |
| --- | --- |
| cc573207 | Fails, with a delivery gap of 4.9 s and a goodput of 0% |
| A build about twenty minutes later | Every invariant holds, at a goodput of 30%. We did not look further, which was a mistake |
| 4a533748 | A gap of 6 s, twelve members refuse sends with `NO_MAJORITY`, and `no_deadlock` fails 60 s after the faults |

No check of order, loss or views fails. The run has not been traced or bisected. Between level 1 and the first failure, the detector, the failover, the skip, the discarding of queued blocks
and the window all changed. `bin/baton simulate --overload --seeds 120..120` repeats it.

The test is an expected failure that matches only those two checks. In the same run of all tests, the removal of a crashed leader at a round trip of 600 ms
missed its 5 s again. It is an expected failure of O1, whose trigger includes it.
