# H121: a former archive's hung disk blocks `oldest`

Found on real processes by a model that tested the fix of [H98](H98-subscriber-never-starts.md), in 2 of 2 runs. The group replaced an archive whose disk hung, and kept the member.
With trimmed history, `oldest` neither started nor failed in 40 s, and a start at index 1 got no error.

**Cause.** A round needs an answer from every former archive. This member's first read never returned, all later ones waited behind it in `DiskReadQueue`, and a subscriber's timeout is no answer.

**Fix.** While a read has run for over 4 s, the member answers each new request that needs the disk as it does after an I/O error. That answer names the disk as unavailable,
so `oldest` skips only what a running member's retention has deleted, with a warning, and otherwise ends with `HISTORY_UNAVAILABLE`. The member serves again when the read returns.

| Option | Result |
| --- | --- |
| The subscriber counts a timeout as an answer | Rejected by reasoning: it cannot tell a hung disk from its own partition |
| A timer also answers the waiting requests | Not built: it needs a guard against a second reply, and subscribers retry anyway |
| Check the age of the current read at each request | **Chosen.** A subscriber's first two timeouts take 4.5 s, so its third request gets the answer, within the 10 s of `tail --from` |

**Tests.** `SubscriberStartTest.startsAlthoughTheDiskOfAFormerArchiveHangs` and `doesNotSkipHistoryThatOnlyAHungDiskHolds` time out without the fix.
My first version of the second one failed with the fix too: the current archive copied the history from the hung member, and then served the subscriber.

**Cost.** A disk that needs over 4 s for one read or search counts as failed until that ends, so a subscriber may get `HISTORY_UNAVAILABLE` where it used to wait.
A subscriber of 0.4.0 ignores the unavailability, as it does for a failed disk or a crashed holder.

**Rerun** on real processes: the script held in 2 of 2 runs, and its control in 1 of 1.
