# H71: a backup by `cp -al` could lack a new segment

**Found by** a model-run test of the operator's tools, on real processes: in backups 208 and 1,377, at two segments a second. No message was lost, but the backup restarted only by force.

**Cause.** `cp` lists the directory, the member starts a segment and appends `END` to the previous one, and `cp` then links that one without an error.
[H45's fix](H45-linked-backup.md) protects only a segment that is linked already.

**Fix.** The procedure was wrong, and now repeats a backup that lacks a segment of the directory. The code is unchanged: those files equal a directory whose last segment was deleted, which must count as damage.

**Cost.** A backup is also repeated, needlessly, if a segment starts between the links and the comparison.

**Test.** `LinkedBackupTest.linksOfAnOutdatedListingAreDamagedAndLackASegment` shows the damage, and that the new condition finds it. No test can fail for a sentence of the manual.
