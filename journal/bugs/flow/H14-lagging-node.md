# A lagging node took the lead, and kept joiners out

**Found by** a model-run stress test, with a capped link into one of three nodes.

## The lead

After two short pauses of the healthy nodes, nothing was accepted for 15 s. The report guessed that the leader had handed over its role.
The code shows a shorter path: a lagging standby gets its slots on time, so it wins a recovery. It cannot execute its own opening
slot, so it opens the next round, and each decided opening counts as progress for the nodes that could replace it.

A node that has lacked the blocks of a decided slot for 500 ms now opens no round. That costs no availability: if the majority needs its vote, it must catch
up in any case. A standby that lags by 1.5 s is demoted even without a successor, so that nobody waits for its turn.

## Joiners

A joiner waited 72 s, until the lagging node had executed its admission. The rule protects against a majority in which nobody holds the laggard's slots, but
it required every voter to be a source. `CatchUpSources` requires one in every majority. If a joiner or a removal would break that, the laggard is evicted.

Review of this rule showed that a takeover reset a node's entry epoch. That was harmless while it only delayed promotions, but would now have evicted. It is saved with the node's state.

`model/promotion.pml` was added later. With five nodes, four view changes and outdated reports, no promotion leaves a majority without a source (1.4 million states), and two
weaker rules do. Its third planted bug shows that a removal can.

## Removals

**How it showed.** Of six voters, three are sources, one lags and two are new. One source is evicted, and the other two crash before the laggard's eviction follows.
They are a minority of five, but the group stopped for good. The simulator showed it at the first attempt, with and without an archive.

**Cause.** The rule was checked before promotions and leaves, but only after evictions.

**Fix.** `LaggardPolicy` checks every change of the voters, and the model now has no exception for removals. An eviction that leaves too few sources takes the laggards with it.
`ViewChanger` can commit a part of the required change, such as a view that it prepared during the silence, so it checks that part too.

| Case | Choice | Why not the obvious one |
| --- | --- | --- |
| The current majority needs the laggard | The removal waits | The laggard catches up before it votes, so its eviction would only shrink the group |
| A voter is silent, and its last status showed no lag | It is no laggard | Its old epoch would evict a paused member |
| The leader has no status of a voter | It is neither a source nor a laggard | See below |

**Failed attempt.** The first version waited for every missing status, unless a checkpoint had passed the last admission. But a crashed node also stops the checkpoints. In seed 1030969, all
coordinators crashed during a removal, which then waited for their silence, and was 18 ms late. The test is `EvictionTest.removalAfterAnAdmissionDoesNotWaitForCoordinatorsThatCrashedLater`.

**Limit.** If the laggard is silent from before the leader's first probe until the removal, it is evicted only once it answers. The group then stops if the remaining sources crash first.
With the silent laggard, they are no minority. The model assumes a report of every voter.

**Cost.** A laggard's eviction delays the removal by one round trip.

**Tests.** `LaggingNodeTest.minorityMayCrashRightAfterTheEvictionOfASource` failed in all three cases without the fix. `laggingNodeThatTheMajorityNeedsIsNotEvictedWithASource`
passes without it too, and guards the first row. The window lasts milliseconds on a local network, so it was not run on real processes.

**Tests.** `LaggingNodeTest`. Its first version delayed the blocks by 30 s at once, and only showed the eviction of a member that consumes nothing.

**Cost.** A node that lags by over 3 s can be evicted below its retention limit, when about half of the group is newer than its position.
