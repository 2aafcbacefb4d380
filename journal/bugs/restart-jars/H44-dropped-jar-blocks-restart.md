# H44: a dropped jar on a former archive member blocked the restart

**Found by** a model-run test of the operator's tools, on real processes with disks of 45 MB.

A member stopped archiving while the group ran jar A. The group replaced A with B, each of 25 MB. In the next restart, every archive
member tried to store A, had no space, and the restart never finished.

| Cause | Fix | Test in `RestartJarTest` |
| --- | --- | --- |
| A restart copied every jar of every answering directory | Each extent names the accepted jars of its last state, and the history's last state selects the jars | `restartDoesNotCopyADroppedJar` |
| A former archive member kept its jars | It deletes them when it retires its archives | `formerArchiveMemberDeletesItsJars` |
| A new archive deleted dropped jars only after its snapshot, which waits for the current jars | A jar that does not fit displaces those that were dropped before the archive's start | `returningArchiveMemberReplacesADroppedJar` |
| A lagging archive that had to copy the new jar in a restart had no space beside the dropped one | After a failed copy, it deletes the jars that the history's last state does not name. It has [copied the entries](H64-restart-copies-a-commit-before-its-jar.md) by then | `laggingArchiveReplacesADroppedJarInARestart` |

**Rejected on paper.** The second fix alone misses a member that is down. Taking only the jars of the longest archive loses one that is corrupt there.

**Cost.** The inspection at the start decodes the header of each entry, in the same pass. `Inventory.Extent` has one more field on the wire.
