# A node discarded its log for a paused voter

**Found by** the simulator (seed 3501 of the large groups), and then by two model-run tests on real processes.

**How it showed.** Three members share a host. One is paused for 7 s, and another is killed. The paused one resumes, terminates
with "it was silent until its node had discarded the log", and the memory-only group ends.

**Cause.** `NodeLog.truncate` assumed that the group has removed a member that was silent for 5 s, or for 1.5 s when the memory was
full. A group without a majority removes nobody, and then the silent member is exactly the one that it needs.

**Fix.** The log is retained for every living member of the node, by membership and not by time. The timeouts remain only for readers
outside the group. That alone would trade one failure for another: a stalled node still appends status and election records,
and the delegate fails when the reserve is exhausted. So a node that has no majority, a silent member and no memory but its reserve
runs no turns, as if its host were paused, until one of the three changes.

**Test.** `PausedVoterTest`, with a paused follower or delegate, with and without a full memory, and seed 3501. Four of its five cases
fail without the fix.

**Cost.** A node that is paused in this way does not notice that a partition has healed. It waits for its silent member, or for free memory.

**Rejected.** Letting the voter catch up from a snapshot would skip messages of a member that is in the view.
