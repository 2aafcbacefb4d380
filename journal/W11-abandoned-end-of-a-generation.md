# W11: the abandoned end of the backup's own generation joined

**Found by** a model-run test of the operator's tools, on real processes.

A group returned to a backup of its running generation. An unrestored member joined, against the manual, and `archive read --generation 1`
printed its messages up to index 335, where the group had recovered 143. The applications stayed equal.

**Cause.** [Lineages](L6-history-identity.md) compare generations, and that directory's generation is a true ancestor.

**Fix, in part.** A view records an index that was durable. If that exceeds what an unforced restart recovered from the same generation,
the joiner is refused.

**What remains.** Without such a view, the directory equals one whose last entries were never delivered, which must join. A lineage also does not
store the recovered indexes of earlier restarts. `archive read` prints those entries, with its warning that the group may have replaced them.

The same test noted two misleading answers. The message about two histories named only one side, which could be the restored one; it now
names both. A forced restart of a directory without its record listed no missing archive, because the record was rebuilt from the snapshot,
which can precede all views. It is now rebuilt from the archive's last state.

**Test.** `ForeignHistoryTest.directoryWithTheAbandonedEndOfTheRestoredGenerationDoesNotJoin`.
