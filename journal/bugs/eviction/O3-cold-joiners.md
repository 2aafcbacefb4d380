# Cold joiners were evicted as silent

**Found by** model-run scenarios: 400 members that share no memory did not form a group on 32 cores.

**Cause.** A JVM that loads and compiles classes without a spare CPU can be silent for seconds. The leader applied the voters' 2 s to joiners too,
although a joiner is in no view, and no deadline applies to it.

**Fix.** A node without voters may be silent for 10 s, unless it refuses connections, or a node's retention reaches a quarter of its limit.

**Cost.** After a joiner's silent crash, the others retain the log for up to 10 s.

**Test.** `ColdJoinerTest`. The case with a pause failed without the fix.

## Still open

Before the fix, we ran 50 such members on four busy cores, once. The member that was evicted had entered the view 4 s earlier, and its log then has a gap of 2.8 s.
The fix does not cover that. A voter that gets no CPU time is indistinguishable from a crashed one, so the removal deadline bounds what any system can tolerate, and
the guarantees promise only 1 s. A joiner that shares its host's memory also keeps the 2 s, because it pins that memory.

Every system must evict a voter that is silent for 5 s, less the time of a view change and of a failover. Baton's 2 s are twice the promised pause, and any longer
timeout would lower [the round trips](O1-long-round-trips.md) at which it meets the deadline. So this is a limit, and no broken promise.
