# A restart delivered entries that were only in the page cache

**Found by** a model-run test that repeated failures known from other systems.

**How it showed.** A thin pool under three ext4 directories filled, so `fdatasync` failed on all. The
processes were restarted without a reboot, and replayed the entry whose sync had failed. A power loss
before the new snapshots erased it, and index 143 then named two messages.

**Cause.** After a failed writeback, Linux marks the pages clean, and reports the error only to the
descriptors that were open. A starting member opened the last segment, synced it, and took the
success as proof that everything readable was durable.

**Fix.** A directory now reports two ends for each archive. The readable end still decides where the
history ends, because a power loss can erase the marker of a sync that was reported. The synced end is
the last position that a sync marker, a later segment or a snapshot proves. Only that counts as held.
The existing step of the restart that brings a majority up to the end copies the rest into a new
file, from the directory itself if need be. A copy now ends with a marker, so it is not copied again.

**Options that were not built.**

- Rewriting the bytes in place needs no space, but overwrites a file that may be the only copy, and
  trusts the file system's state after an error.
- `POSIX_FADV_DONTNEED` is only advice, and has no way to report that it kept a page.
- Copying at every start would make a plain rejoin write, and fail on a full disk.

**Cost.** After a power loss, the last marker is often missing. Such a restart copies the last batch
once more on each archive member, and gives up that member's spare snapshot to make room.

**Tests.** `StorageFaultTest.entryOfAFailedSyncSurvivesAPowerLossOnceItWasReplayed` fails without the
fix. The simulated disk has failing syncs whose bytes stay readable until a power loss, and a quarter
of the runs with `--archive` inject them. Without the fix, 4 of the seeds 1 to 60 fail `total_order`.
