# H102: a stopped follower stayed for 7 s if its host then failed

**Found by** a model that tested 0.4.0's core, on real processes.

**Symptom.** With `eviction_ms=3500`, a follower stops, and its host loses power 3.2 s later. The follower left the view after 6.8 and 7.2 s.

**Cause.** Only the delegate observes a follower, and reports it at the timeout. When the node fell silent first, the leader's own timeout started from 0.

**Fix.** Each status has the silences of the node's stopped followers. When the node falls silent too, the leader adds both times, and evicts that member alone at 4 s. The node keeps its whole timeout.
That needs the observers' confirmation of the node's silence, or a follower that its own delegate has found silent for 2.5 s, because a confirmation takes 1.5 s.
The detector's shorter timeout is not used for the sum: a follower's pause of 1 s and then its host's would reach the default of 2 s. A node of 0.4.0 reports no such silence.

**The first fix was wrong.** It needed no new field, and took the time since the last status that had listed the follower. A model that tested it evicted a follower that had paused for 1 s in two ways:
at the end of an even partition, because seconds without any status counted as its silence; and beside one cut link to the leader, because no observer had to confirm.

**Limit.** A new leader that was no standby has no earlier status, and starts from 0 (O1).

**Tests.** `NodeLivenessTest.stoppedFollowerIsRemovedWithin5SecondsAlthoughItsHostFails`, and `pausedFollowerStaysIfOnlyTheLeaderLosesItsNode` for the first fix.
