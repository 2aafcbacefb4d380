# A flapping even split evicted a healthy host

**Found by** a model-run test: four hosts, and two splits of 1 s that are 0.3 s apart. It evicted a host in 3 of 32 tries.

## Cause

When a split heals, TCP's backoff lets the connections recover at different times. The first node of the other side completes a majority, and answers
every queued probe. The table then counted the whole split as the second node's silence. Two splits add up to 2 s.

For the leader, that looks exactly like one crashed node and another that pauses twice, and there the crash must be removed within 5 s.

## Attempts

The original script did not show the bug in 40 tries of release 0.3.0, so we used eight splits of 0.7 to 1.3 s per try. All runs shared four busy cores.

| Version | Tries with an eviction |
| --- | --- |
| 0.3.0 | 2 of 14 |
| A gap of the majority adds at most 240 ms to a silence | 1 of 14. A connection can miss four intervals in succession. It also delayed the removal of a crash by 760 ms per pause, so we reverted it |
| Heartbeats tell whether their sender has just resumed. After a gap that no pause explains, the leader evicts no node for 1.5 s | 1 of 42 |
| The same, but a gap is judged by the leader's own round trips, and not by the majority that another node reports | 0 of 42 |

Restarting all silences after each gap of 500 ms was rejected on paper: a crashed member would stay for as long as another keeps pausing.

The first threshold for a gap was twice the stall timeout. The simulator evicted in the fifth split. We infer that the late answers had raised the round trip, and with it that timeout.
The threshold now uses the shortest round trip.

## Limits

- A pause of over 100 ms on the node that answers first hides that one split.
- A node that stays silent for 10 s is evicted, whatever the others do.
- If a bare majority loses its packets for a second just before the eviction of a crashed node, that eviction is up to 1.5 s later.

## Tests

`LivenessTest.flappingEvenSplitEvictsNobody`, `removesACrashedMemberWhileTheMajorityKeepsPausing`, and `LivenessTableTest`.
