# H103: a linked backup of a group's only archive could be invalid

**Found by** a model that tested 0.4.0 on real processes: in 1 of 808 backups with the plain `cp -al`, and within 20 when each link took 20 ms.

**Symptom.** Both checks of the manual passed, but a return to the backup waited for entries that were "missing", and needed a force.

**Cause.** The manual's procedure left the order of the links to `cp`. Once the last segment was linked, the member continued in a copy, and kept marking in `end`. A later link of `end` was ahead of the linked segment, which is what a truncation looks like.

**Fix.** The procedure links `end` first. The member then replaces its own `end`, so the linked one marks only slots that were synced before any segment was linked. The code is unchanged, so a backup script must change.

| Rejected option | Reason |
| --- | --- |
| Stay in the linked segment until `end` is linked too | The member cannot tell whether a link of `end` is yet to come |
| A new name for `end` after each link | A new file format, for an order that two commands give |

**Test.** `LinkedBackupTest.marksExceedTheSegmentsUnlessTheyAreLinkedFirst` runs both orders. It shows the cause and the remedy, and does not read the manual.
With the new commands and links of 20 ms, the finder's script took 54 consistent backups, and the last one restarted.
