# A former archive member kept its files beyond the history limits

**Found by** a model-run test of the operator's tools.

**How it showed.** With `history-age=3s`, a member still had its snapshot and segment 30 s after it had stopped archiving.

**Cause.** Only a running archive retired others, and retention deletes only retired segments.

**Fix.** A member that does not archive retires its archives once every archive member is synced. It also waits until it
is a voter and has the current record on disk. Otherwise a restart could count its directory as an intact archive, or a
reverted forced restart could need it. The task shares the archive's queue, so it cannot retire a new archive.

**Cost.** A forced restart can no longer fall back on a long-replaced member's old snapshot.

**Test.** `StorageFaultTest.formerArchiveBecomesHistoryOnceItsSuccessorHasASnapshot` fails without the fix.
