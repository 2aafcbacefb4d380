# A subscriber reported trimmed history at a restart, although nothing was trimmed

**Found by** the simulator's random faults with readers, before the release.

**Cause.** Archives do not store empty slots, but a snapshot can be taken at one. If the restart's history ended at such a snapshot, the lineage recorded the snapshot's slot as the end
of the generation. No archive had an entry there, so each answered that it lacked the rest.

A second defect hid the first. A round of the search in which one source was unreachable reset the timer that confirms a failure, so the subscriber neither continued nor ended.

**Fix.** A snapshot's header stores the last slot that has an entry, and the restart records that. An inconclusive round keeps the timer.

**Test.** `ReaderTest.subscriberCrossesARestartFromASnapshotAfterTheLastEntry`.
