# H77: one slow disk delays a restart that the others could complete

**Found by** a model-run attempt to break the fix of [H72](H72-slow-source-of-the-last-entries.md), on real processes.

**How it shows.** Two of five archives have the last entries. The candidate's disk slows to 50 kB/s after its first read, with a segment of 13 MB. No view formed in four runs of 60 to 380 s.
The group restarted about 7 s after that member was killed. Nothing is lost.

**Cause.** The choice of the candidate ignores its disk's speed, and it replays from that disk. Since H72, the others also keep a source for as long as it makes progress, where they
used to try the next after 5 s. The build before H72 stalled in three of four runs too, probably in the replay.

**No fix was tried.** H72's fix stays, because without it a restart never completes if only the slow disk has the entries. Trying each source once before waiting for any would
undo its share, but not the slow replay. That needs a candidate that gives way to a faster one, which changes the restart's protocol and its model.

**Test.** `FaultyMemberRestartTest.restartBypassesASlowDiskWhoseEntriesAnotherArchiveHas` is the expected failure. Disk tasks of 4 s delay its restart to 21 s.
The first versions used tasks of 25 s, and passed: the simulator slows the writes too, and with tasks of 8 s or more the group restarts in 7 s.

**Later.** Fixed by [a restart without jars](../../decisions/restart-without-jars.md).
