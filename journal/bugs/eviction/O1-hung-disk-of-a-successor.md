# O1: a removal waited for the hung disk of a new archive member

**Found by** `--archive` seed 7002524 at e2a188db. It is open, and loses nothing.

**Symptom.** The group has two archive members. One of them leaves, and the disk of its successor hangs as that starts to archive. The leaver then crashes.
Nothing became durable for 5 s, although eight other disks worked. The view without the leaver was committed 5.06 s after the crash.

**Cause,** from the trace and from reading. `ArchivePolicy.listBlockingIds` replaces no stalled member while an earlier replacement lacks its snapshot, because each replacement
costs one. Here the stalled member is that replacement. So only its own watchdog ends the wait, after 5 s. With three archives, the other two would be a majority.

**Wrong guess.** The seed also has four takeovers, which might have restarted a timer. The script needs none. Its first draft passed, because it hung the first ranks, and successors come from the last.

**Not tried.** Exempting a member that has synced nothing from that rule. It needs its own test with disks that are all slow, where each member would be replaced in turn.

**Test.** `FailedDiskRepairTest.removesOneOfTwoArchivesWithin5SecondsAlthoughItsSuccessorsDiskHangs` is the expected failure, beside a control without the hung disks.

## Another finding of the same search

Seed 7002262 passes, but takes 510 s of CPU time instead of 6. Its segments have 1.4 kB, and a restart copies hundreds of them. Each copy becomes an archive, and
`ArchiveCatalog.createArchive` lists the directory several times for each existing archive, so the time is cubic in the number of copied segments. Both stack samples were in that method.
Segments of the default size are far fewer. One listing would do, and is not built.
