# An abandoned history of a higher generation looked like a later restart

**Found by** a model-run attempt to break the [identity of histories](L6-history-identity.md).

**How it showed.** After a return to a backup, an unrestored member with a higher generation was admitted and terminated
35 to 42 times in 30 s. A healthy member that briefly lacked a majority terminated too.

**Cause.** Both compared only generation numbers, before or instead of the check for divergence.

**Fix.** That check now works in both directions, and comes first. The joiner is refused with the remedy, and a stalled
member ignores the diverged record.

**Tests.** `ForeignHistoryTest.directoryWithAnAbandonedHistoryDoesNotJoin` and
`stalledMemberIgnoresAHigherGenerationOfAnAbandonedHistory`.
