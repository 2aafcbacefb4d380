# H102: a stopped follower stayed for 7 s if its host then failed

**Found by** a model that tested 0.4.0's core, on real processes.

**Symptom.** With `eviction_ms=3500`, a follower stops, and its host loses power 3.2 s later. The follower left the view after 6.8 and 7.2 s.

**Cause.** Only the delegate observes a follower, and reports it at the timeout. When the node fell silent first, the leader's own timeout started from 0.

**Fix.** The leader knows since when a node's statuses have omitted a member. Once the node has been silent for 0.5 s, it adds both times, and evicts that member alone at 4 s. The node keeps its whole timeout.
The detector's shorter timeout is not used for the sum, because a follower's pause of 1 s and then its host's would reach the default of 2 s.

**Limit.** A new leader that was no standby has no earlier status, and starts from 0 (O1).

**Test.** `NodeLivenessTest.stoppedFollowerIsRemovedWithin5SecondsAlthoughItsHostFails`.
