# W11: the abandoned end of the backup's own generation joined

**Found by** a model-run test of the operator's tools, on real processes.

A group returned to a backup of its running generation. An unrestored member joined, against the manual, and `archive read --generation 1`
printed its messages up to index 335, where the group had recovered 143. The applications stayed equal.

**Cause.** [Lineages](../restart/L6-history-identity.md) compare generations, and that directory's generation is a true ancestor.

**First fix.** A view records an index that was durable. If that exceeds what an unforced restart recovered from the same generation,
the joiner is refused. That covered neither a directory without a later view, nor any directory once the group had restarted again.

**Second fix.** The lineage stores the recovered index of each generation that an unforced restart ended. `archive read` stops there, and the refusal uses it for
all 32 generations. The same change stops the command from printing entries that one archive had synced, but that never became durable.

A forced restart stores no index. The messages that it gave up may have been accepted, and the missing archive is the only place to get them from.

**The same mistake elsewhere.** After 32 restarts, a generation counted as an ancestor because the list no longer showed that it was none. Its files are no longer printed.

**Why such a directory still joins.** Take five archives. In the first run, four stall at index 143, the fifth syncs up to 335, and all lose power. In the second, all
accept up to 335, and four return to a backup of index 143. The four restart without the fifth, which then starts. An entry does not say whether it
became durable, so all disks are the same, and the first run must admit it. A durable position in the archive would only shorten the abandoned range that this holds for, because
it is known after the sync. The join is harmless: the application gets the group's snapshot, and nothing reads the entries.

**Cost.** About 6 bytes of view record for each restart. The field is appended, so no format version changes. Restarts under earlier builds stored no index, and their
generations are printed whole, with the warning.

The same test noted two misleading answers. The message about two histories named only one side, which could be the restored one; it now
names both. A forced restart of a directory without its record listed no missing archive, because the record was rebuilt from the snapshot,
which can precede all views. It is now rebuilt from the archive's last state.

**Tests.** In `ForeignHistoryTest`: `directoryWithTheAbandonedEndOfTheRestoredGenerationDoesNotJoin`, `abandonedEndWithoutALaterViewIsNotRead` and
`abandonedGenerationThatPrecedesTheLineageIsNotRead`.
