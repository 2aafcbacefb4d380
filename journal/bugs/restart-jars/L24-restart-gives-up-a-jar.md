# L24: a crash during a restart rolled a completed swap back

**Found by** a model-run attempt to break the fix of [H58](H58-unloadable-module-blocks-sole-node.md), on real processes.

One archive lagged during a swap, and the jar of a second was corrupt. The third crashed after its promise, or its reads hung, before anybody had copied
its jar. The other two restarted unforced, and rolled the module back.

| Cause | Fix |
| --- | --- |
| A proposal outlived the loss of a source as long as the history kept its end. "No offer for a jar" then read as "nothing to copy" | The candidate starts a new ballot once a required jar has lost its last source. That checks the quorum again |
| A corrupt jar did not count as a fault, so an unreadable or empty archive beside it passed as the only one | The quorum waits if an active jar is missing while any archive is silent or faulty |

**Rejected on paper.** Waiting for every retained jar would block later restarts for good, because a group may run on without a predecessor's jar.

**Test.** `RestartJarTest.restartWaitsForTheOnlyIntactCopyOfAnActiveJar`. `model/restart.pml` has no jars. Both changes only make a restart wait or repeat.

**Cost.** `RequiredJars` has one more field on the wire. If an active jar and an archive are both lost for good, the restart needs force.
