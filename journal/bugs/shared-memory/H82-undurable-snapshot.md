# A returning archive cannot get the slots that hung disks left undurable

**Found by** a model, in the [review of level 2](../../decisions/review-of-level-2.md). `FullLogTest.archiveThatWasIsolatedForLongReplacesHungDisks` was an expected failure.

**Cause.** While the disks hang, a node releases executed slots so that their records do not fill its log. It offered no snapshot until they were durable, because the receiver took every snapshot for durable.
An archive that had fallen out of the tails could therefore neither repair nor skip, and only its sync could have made the slots durable.

**Fix.** Since L38, a gap waits for the durable point. So a node now offers its snapshot anyway, and the archive fetches the undurable slots from another archive's memory, as after an overrun.
`model/skip.pml` has the old rule as `BUG_OFFER_ONLY_DURABLE_SNAPSHOT`. The test passes.

A node that skips discards its own copies of undurable slots. If several nodes with full logs skipped to one source, that source's crash would leave nobody to store those slots.
So such a snapshot goes only to a node that precedes the source's tail, and that no neighbor has repaired.

**Limits.** It needs feature level 3, because a node of 0.4.0 would accept the sends in the gap. A group at level 2 keeps the bug.
If every member that holds an undurable slot crashes before an archive has fetched it, nothing accepted is lost, but the group waits for a restart. That follows from reading, and has no test.
