# W30: the background verification missed the end of a finished file

**Found by** a model that tested the operator's tools of 0.4.0, on real processes.

**How it showed.** The last page of a segment with a successor was overwritten, or a history file was cut in half. After 70 s nothing was reported, although `archive read` failed.
The tester also saw 4 to 46% of a file come from the page cache, and a file called damaged whose `END` had reached the disk before its `SYNCED`.

**Cause.** An invalid record counted as damage exactly if a marker followed it. That is neither necessary nor sufficient in a finished file. Each step dropped 2 MiB from the
page cache, at a record's offset: its last record exceeded that range, and Linux keeps a folio that is dropped only in part.

**Fix.** `FileVerifier` asks whether an entry is missing, as the archive's reader does. A file with a successor must reach that start, and any other the position of its last marker.
Its reader drops each aligned 2 MiB before it first reads from them.

**Test.** `FileVerifierTest` flips, truncates and zeroes a finished file at every offset, and requires the verdict of the archive's reader. Another case models a cache with large folios.

**Cost.** The device reads more, because a step drops what the previous one read ahead. For a cached file of 40 MiB with records of 64 KiB on ext4, `read_bytes` was 99% of its size before, and 181% afterwards, in three passes each.
That file did not show the tester's 4 to 46%. Dropping the whole file once would avoid the cost, but not cover a segment that grows during its pass.

**The last file of a retired archive** has no successor, so the first fix missed its truncation. `Archive.retire` now stores the position of its last sync marker in the name of an empty `.end` file.
The verification and the reader both require that position, and the retention deletes the file with the archive's last one. A file that ends with `END` before its successor or that position is damaged too, which shows a deleted file.
`FileVerifierTest` runs its sweep over the last file, and has `truncatedLastHistoryFileIsDamaged` and `predecessorOfADeletedHistoryFileIsDamaged`. The cost is one inode for each retired archive, and a read of its last segment's tail.

| Rejected option | Reason |
| --- | --- |
| The size in the history file's name | 0.4.0 would not read that file, and a size does not show a zeroed tail |
| An empty successor segment | It needs space on a full disk, and readers would take its start for the next retained index |

**Left.** An archive that 0.4.0 has retired has no such file, nor has one whose disk had no inode for it. A page that the kernel has yet to write stays in the cache.
