# An archive was safe to stop beside two failed disks that nothing wrote to

**Found by** the model that fixed [W13](W13-safe-to-stop-beside-a-failed-disk.md), which recorded it as a limit.

**How it showed.** Five voters have three archives, and the two other disks fail. `status` calls each archive safe to stop, but two of five disks cannot store the view without it.

**Cause.** A voter without an archive writes only when the view changes, and neither does an idle archive. Only coordinators get disk reports, and the answer followed from the log alone.

**Fix.** A member whose archive has not advanced for 15 s, or that has none, writes its view record again. That is the write which the next view needs, and its failure already has a path to the coordinators.
`StopSafety` takes it from there, which W13 had rejected because every node computes the answer: only the operator's report needs it.

| Other option | Outcome, by reading |
| --- | --- |
| Probe when `status` asks | The first answer would wait for up to 5 s and for every member, and the page asks each second |
| Overwrite a byte of another file | It succeeds on a full disk, where the record fails |

**Test.** `DurabilityTest.twoFailedDisksWithoutAnArchiveMakeEveryArchiveUnsafeToStop`, with failing and with hanging syncs. One of the two cases fails without the probe.

**Cost.** Two syncs every 15 s for each idle member, off the protocol thread.

**Left.** A failure is unknown for up to 35 s: two intervals for an archive that has just become idle, and the timeout of a write. An idle member of 0.4.0 neither probes nor, as a coordinator, reports disks.
