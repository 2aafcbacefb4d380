# A host with a slow link stayed a writer, and held the group at its rate

**Found by** a model-run test of the fix of [O25](../shared-memory/O25-slow-full-host.md), in the simulator. It was not run on real processes.

**How it showed.** One of three hosts had a link for a third of the load, from before the load started. The others delivered 270 of 900 messages/s, and no leaf was named.
It depends on timing: seeds 3 and 4 showed it, 1 and 2 did not. Release 0.2.0 (ad1cc13) has the same 270 messages/s with seed 1, so it is no regression.

**Cause,** from a trace of `ChildMonitor`. The busy sender spreads its runs over all writers, so a third pass through the slow host, and its window waits for them. The queue forms on one connection,
from the sender's node, which carries those runs and its own blocks. The slow node was thus late in one lane of three, and named that lane's parent as the cause, 208 times in 2 s.
A parent needs two accusers, so nobody became a leaf.

**Fix.** `LeafTable` blames the accuser itself if it is the only one, its parent is neither a leaf nor late, the senders are throttled, and that lasts long enough to fill a `LatenessMeter`.
The first second then has 847 of 900 messages, and the others have all.

**Rejected on paper.** Counting a node as late from half of the other nodes' lanes. Of three nodes, the children of a slow uplink would then blame themselves.

**Cost.** The only child of a parent with a slow uplink can become a leaf in an overload, and so take the one leaf of a small group.

**Tests.** `SlowFullHostTest.linkThatIsSlowBeforeTheLoadSlowsNoOtherHost` was an expected failure. `LeafTableTest` covers the conditions.
