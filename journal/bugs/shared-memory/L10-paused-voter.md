# A node discarded its log for a paused voter

**Found by** the simulator (seed 3501 of the large groups), and then by two model-run tests on real processes.

**How it showed.** Three members share a host. One is paused for 7 s, and another is killed. The paused one resumes, terminates
with "it was silent until its node had discarded the log", and the memory-only group ends.

**Cause.** `NodeLog.truncate` assumed that the group has removed a member that was silent for 5 s, or for 1.5 s when the memory was
full. A group without a majority removes nobody, and then the silent member is exactly the one that it needs.

**Fix.** The log is retained for every living member of the node, by membership and not by time. The timeouts remain only for readers
outside the group. That alone would trade one failure for another: a stalled node still appends its status twice a second,
and the delegate fails when the reserve is exhausted. So a node with a silent member and no memory but its reserve appends no status, and does not compact.

**Test.** `PausedVoterTest`, with a paused follower or delegate, with and without a full memory, and seed 3501. Four of these five cases
fail without the fix.

**A failed attempt.** The first fix stopped the whole node side in that situation. A model-run review showed on real processes that such a node ignored the end
of a partition. It had been a guess that a stalled node also writes election records; without a majority it opens no round.
`FullSharedMemoryTest.nodeWithAPausedMemberNoticesTheEndOfAPartition` covers that.

**Rejected.** Letting the voter catch up from a snapshot would skip messages of a member that is in the view.
