# Two slow donors stopped a group of three

**Found by** a model-run test of the nodes.

**How it showed.** `takeSnapshot` took 15 s, and two joiners selected different donors. The third member delivered nothing for 12 to 13 s.

**Cause.** The pace is at most the median of the consumed indexes, so that senders stop when most applications hang. A snapshot counted as such a hang.

**Fix.** The median ignores a voter that consumes nothing while its snapshot delay grows. The delay stops growing after 60 s, and senders still wait for a
member whose memory is full. Turns among donors would have made each joiner wait for the others' snapshots, and would not cover a donor beside an archive's snapshot.

**Cost.** Concurrent donors now build up a backlog like a single one, so a memory-only group can evict one at `retentionBytes`.

**Test.** `SlowDonorTest.twoDonorsOfThreeMembersDoNotDelayTheThird`. Its first version passed without the fix: a simulated snapshot is available at once, so the
joiners became voters and restored the majority.
