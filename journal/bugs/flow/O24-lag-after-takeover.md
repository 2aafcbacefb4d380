# A takeover restored the roles of a lagging node

**Found by** a model-run test of the nodes.

**How it showed.** A node lagged by over 8 s, and was demoted. After a pause of the leader's delegate, it was a standby again for 1.3 s.

**Cause.** A lag is the age of the first sampled checkpoint after a slot. A new delegate has no older samples, so every lag started at 0.

**Fix.** `Flow.Lag` says when it is only a lower bound. Such a lag can still demote or evict, but restores no role.

**Test.** `LaggingNodeTest.takeoverOnTheLeadingHostRestoresNoLaggingNode`.
