# Other writers deleted the temporary file of a running backfill

**Found by** a model that tested the fixes after 0.4.0, in two logs: "cannot copy the earlier history: ... has 32298 bytes, but 4226602 were written". The backfill retried.

**Cause.** The copy had the temporary name of its archive's segment. A new archive deletes all such files, and a retirement deletes those of its archive.
The spare segment also has the temporary name of the archive's first segment. If that segment had been trimmed and was copied again, the spare could replace the copy, whose zeros were then published as history.

**Fix.** The copy is `backfill.tmp`, which belongs to no archive. The next copy or start deletes a leftover.

**Test.** The three cases of `HistoryImportTest` failed before the fix, the last with a corrupt history file.
