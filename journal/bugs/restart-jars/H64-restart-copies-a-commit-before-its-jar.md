# H64: one lost disk during a restart blocked it until a force

**Found by** a model-run attempt to break the fix of [L24](L24-restart-gives-up-a-jar.md), on real processes.

Power failed when only one archive had a swap's commit and its jar. In the restart, a second archive copied the entries, and the first disk was lost before
it had served the jar. The restart then waited for that jar. Nothing was lost.

**Cause.** A running archive writes no slot before its active jars. A restart copied the jars last, because only the entries make the dropped jars obsolete.

**Fix.** A copy takes the active jars before any segment, and a copied jar displaces history. After a failed store it deletes the jars that it took early, and returns to the old order.
Without that deletion, a disk that had space in the old order could have none in the new one.
The first fix fell back after every failure. A disk now does so only if it has a dropped jar, or lags behind the newest snapshot, because otherwise the entries free no space.

**What remains.** In that fallback the window is still open, and `diskWithADroppedJarCopiesAnActiveJarBeforeTheEntriesThatNeedIt` is expected to fail. Deleting the dropped jars first was rejected: if the commit is lost, the restart needs one of them.
Copying only the entries before the commit was rejected on paper: the commit itself can be what drops the old jar.
The first version of that test had no dropped jar, and expected a jar of 8 MiB in 7 MiB of free space, so no fix could have passed it.

**Tests.** `RestartJarTest.restartCopiesAnActiveJarBeforeTheEntriesThatNeedIt`, and `jarThatIsCopiedFirstDoesNotTakeTheSpaceOfTheEntries` for the fallback.
`diskWithoutSpaceForAnActiveJarCopiesNoEntriesThatNeedIt` covers a disk that has nothing to free.

**Later.** Fixed by [a restart without jars](../../decisions/restart-without-jars.md).
