# H68: after a crash, a jar that was copied early took the space of the entries

**Found by** a model-run review of the fix of [H64](H64-restart-copies-a-commit-before-its-jar.md), and reproduced in the simulator.

A lagging archive had space for a new jar, but for the entries too only without a dropped jar. It copied the new jar, and crashed. After its next start it could
neither store the entries nor delete a jar, and the restart waited.

**Cause.** Only a list in memory named the jars that had been copied early.

**Fix.** After a failed store, the member also derives such jars from the inventories. It deletes an active jar that none of its own archives needs, if it knows its last state,
and another directory has both the jar and entries that need it. That directory does not delete its copy, so two lagging members cannot delete the last two.
The list stays, because it also covers a jar that replaced a corrupt one.

**What remains.** A directory whose last entries continue none of its snapshots cannot tell which jars they need. After such a crash it keeps the jar, and needs more space.

**Cost.** A member may download again a jar that it had stored for a pending swap.

**Test.** `RestartJarTest.jarThatIsCopiedFirstDoesNotTakeTheSpaceOfTheEntries`, with `crashesAfterJar`.
