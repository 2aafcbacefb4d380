# A majority waited 16 s for a node that had skipped

**Found by** `LaggingNodeTest.minorityOfAMemoryOnlyGroupMayCrashRightAfterTheEvictionOfASource`. We had assumed that the blocks which the node needed were queued behind older ones. A trace showed that two survivors had them, on idle links, and that the node never asked.

**Cause.** A lane is pulled only once its route has stopped. The crashed writer's queue still delivered blocks that the node had skipped, and each restarted the wait.

**Fix.** A skipped block restarts the wait only while its lane still grows. A node on a slow link therefore pulls nothing extra while the group runs, and pulls at once when the group stalls.

The test then showed the other form of H80: the laggard's gap was lost, because the two joiners had never copied it. Only three keepers copied what they lacked. The creator of a new node now does so once, and the test passes unchanged.

**What remains.** If all archives crash, no running member has a gap's messages. Keeping them on other nodes would make each node's memory depend on the lag again. The laggards are evicted and rejoin with a snapshot, and `LostGapTest` keeps that expected failure.
