# H45: backups from hard links counted as damaged

**Found by** a model-run test of the documented backup procedure, on real processes.

Three running members were backed up with `cp -al`, and the links were copied after the active segments had filled. After a return
to those backups, the group restarted only by force, and `archive read` said "the segment is missing".

**Cause.** The writer appended `END` to the inode that the backup shared. That record says that a successor exists, and the backup
had none. Its files were exactly those of a directory whose last segment was deleted, so no reader could tell the two apart.
The file `end` of an only archive had the same flaw.

| Option | Outcome |
| --- | --- |
| Accept `END` without a successor, or omit it from a linked file | Rejected: it hides a deleted segment |
| A marker file that names the active segment | Rejected on paper: a new format, an inode for each archive, and it must outlive the archive as history |
| Replace a linked file with a private one before the write | Built. The format and all readers are unchanged |

**Test.** `LinkedBackupTest`, which also deletes the original's last segment.

**Cost.** One `stat` for each segment and each end mark. A segment that is still linked when it fills is copied once, and the archive
syncs nothing meanwhile.

**Without space for the copy.** With less than twice its size free, the first fix still wrote `END` to the shared file, and damaged the backup. The segment now gets no `END`,
as after a crash between the two segments, which every reader handles. If its successor is then deleted while it is the last segment, that looks like a truncation,
which a restart tolerates in one directory, and which the end mark exposes in an only archive. A certain fault in every backup was the worse choice.
