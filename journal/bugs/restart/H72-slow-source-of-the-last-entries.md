# H72: a restart never completed if only a slow disk had the last entries

**Found by** a model-run test of the fix of [H66](../restart-jars/H66-slow-jar-counts-as-hung.md), on real processes.

One archive had the last entries, at the end of a segment of 14 MiB, and read 2 MB/s. The others logged "it stopped sending" every 5 s. Nothing was lost.

**Cause.** An export writes no byte while it skips the receiver's entries, and a download ended after 5 s without a chunk. Each retry started at byte 0.
H66 reported the reads to the `DiskWatchdog`, but not to the receiver. [H65](../restart-jars/H65-slow-jar-is-never-served.md) had removed the same mistake from one export only.

**Fix.** The source answers each repeated request with `Preparing` while its `MonitoredExport` makes progress. That restarts the download's timeout. The wire format is unchanged.
A review of the other exports found two more instances, in the history:

| Export | Reads before its first chunk | Now |
| --- | --- | --- |
| A restart's segment, snapshot or jar | The skipped entries, or one chunk | The download waits until the `DiskWatchdog` reports a hang |
| A segment of the history | The whole segment, to find its last entry | The download waits while a disk operation starts every 5 s |
| Entries for a lagging member | The skipped entries | The download still ends after 5 s, but the export leaves a bookmark for the retry |
| Held entries, and a running group's jars | Nothing from the data directory | Unchanged |
| A joiner's snapshot | Depends on the application | Unchanged: it has `Preparing`, and a timeout that doubles |

A lagging member does not wait for a slow source, because it is evicted after 10 s without a message, and another archive may be fast.

**Cost.** A restart gives up a hung source after about 35 s instead of 5 s, also if another member offers the same file. It [stays with a slow source](H77-slow-disk-delays-a-restart.md).

**Not changed.** A file download still ends if one chunk of 256 KiB takes over 5 s on the link, or in a temporary directory.

**Tests.** `FaultyMemberRestartTest.slowDiskWithTheLongestArchiveServesItsLastEntries`, `FileTransferTest` and `HistoryExporterTest`. Each fails with the fix disabled.
The two instances in the history were not reproduced on real processes.
