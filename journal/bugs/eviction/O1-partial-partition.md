# A partial partition delayed the new leader

**Found by** a model-run repetition of the case in [eviction](../../decisions/eviction.md): 80% of the links into almost half of the members are blocked, including those into all coordinators.

**What showed.** The cascade of evictions no longer occurs: in four seeds with 40 members, all 21 connected ones stayed. The case was not run with 400. But one seed
removed a crashed member after 5.03 s, and had no leader for 3.5 s.

**Cause.** A node defers to any responsive predecessor, also to one that reaches no majority. As a fallback, the nodes looked for a majority in turn, in rank order
and 500 ms apart. Each affected rank at the front cost 500 ms.

**Fix.** Turns follow the random ids. The first six come 100 ms apart, once a node has deferred for 1 s.

**Failed attempts.** Eight extra turns at 1.5 s opened 4,095 links where `stalledMinorityDoesNotOpenAFullMesh` allows 3,624. Six early turns without the condition
exceeded two limits on the number of candidates in `FailoverTest`.

**Limit.** If just under half of the nodes are affected, all six are in about 1 of 64 cases, and the removal is late. A deterministic bound needs a turn for half of the nodes at once.

**Test.** `OneWayPartitionTest.partialPartitionEvictsNoConnectedMemberAndDelaysNoRemoval`. Its three seeds failed without the fix.
