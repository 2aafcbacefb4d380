# H94: a restart on full disks waited beside history that it could delete

**Found by** a model that tested 0.4.0 on real processes.

**Symptom.** Another program filled the disks of a stopped group. No restart followed, and the members suggested a force, although each had 9 MiB of history.

**Cause.** History was trimmed only in a running group, and before a restart's copies. The promise precedes both, and could not be written.

**Fix.** A failed write of the record applies the retention, which frees its usual reserve of bytes and inodes. The next attempt follows after 500 ms.
A trim at every start was rejected: it would delete history for a member that then never runs, and would miss a disk that fills during the wait.

**Test.** `FullDiskTest.restartOnFullDisksDeletesHistory`. Its first version passed without the fix, because a start deletes the spare segment, which freed enough space.
The script that showed the bug passed once, and so did its control.
