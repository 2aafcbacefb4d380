# A segment that was truncated under traffic still counted as synced

**Found by** two model-run tests, one of the restart and one of the operator's tools.

**How it showed.** The active segments of three members were truncated, 8 s apart. No member logged
anything, and `status` showed three synced archives. After a power loss and the forced restart that
`status` recommended, 11,230 of 11,474 accepted messages were lost.

**Cause.** `FileDisk` wrote at the channel's own position. The first append after a truncation
restored the old size, with a hole of zeros. The audit compares sizes once a second, so it noticed a
truncation only in an idle group. The simulator missed this twice over: its disk appended at the
current end, and its schedules truncated only the files of stopped members.

**Fix.** `RecordWriter`, through which every file is written, compares the file's size with the bytes
that it has written, before each append and after each sync. A difference fails the write, so the
sync is never reported, and the member starts a new archive. This also covers a snapshot, a jar or a
copy that is truncated before it has its name, which the audit never looked at.

The check before the append leaves a race: a truncation between it and the write. `FileDisk`
therefore opens new files with `O_APPEND`, so that the file stays short.

**Cost.** One `fstat` for each slot and each sync. It was not measured.

**Not covered.** Bytes that another program overwrites in place keep the size. Only the checksums find
that, when the file is next read. A restart tolerates it in one directory.

**Tests.** `StorageFaultTest.segmentsThatAreTruncatedUnderTrafficAreRebuilt` and
`FileDiskTest.syncOfTruncatedSegmentFails` fail without the check. `appendDoesNotHideTruncation`
covers the flag. The simulated disk now leaves the hole, and a quarter of the runs with `--archive`
truncate active segments. Without the fix, 10 of the seeds 1 to 100 fail, the first being 4.
