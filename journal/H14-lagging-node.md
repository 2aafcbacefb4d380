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
weaker rules do. Its third planted bug shows that a removal can. So between a removal and the laggard's eviction, the crash of a minority can still stop the group.

**Tests.** `LaggingNodeTest`. Its first version delayed the blocks by 30 s at once, and only showed the eviction of a member that consumes nothing.

**Cost.** A node that lags by over 3 s can be evicted below its retention limit, when about half of the group is newer than its position.
