# The archive's file format

## A torn tail or corruption?

A restart continues from the longest archive of a majority. A log that simply ends at its first invalid
record would turn one flipped bit into a shorter archive that looks intact. If the only other copy of an
accepted message is absent, the restart then drops that message without a word. So recovery must tell a
write that a power loss tore from synced data that went bad.

| Option | Verdict |
| --- | --- |
| End at the first invalid record | Hides corruption |
| Call it corruption if any valid record follows | False alarms: unsynced sectors reach the disk in any order |
| Overwrite a synced length in the file's header | Would also detect truncation, but needs writes in place, and a second block per sync. Not built |
| Append a marker after each sync | Chosen. An invalid record with a marker behind it was once durable |

The marker is not synced itself; the next sync or the kernel's writeback carries it. What remains
undetected is damage to the last synced batch together with the loss of its marker, and a file system that
cuts synced bytes off the last segment. Once the next segment exists, an end record in the previous one
makes its absence detectable.

**A wrong guess.** At first a record's checksum covered its content and its offset, which keeps a message
that contains archive bytes from passing as a marker. The seeded fuzzer then copied a range from one
segment to the same offset of another, as a misdirected write would. The records were valid there, and
recovery went from slot 0 to slot 5 with no error. The checksum now covers the file's name too.

## Recovery never writes

A restarted member has a new identity and starts a new archive, so nothing is reopened, truncated or
repaired. There is no crash during recovery to get right, and damaged files stay as they are for an
operator. A failed write or sync ends the writer for good, because Linux may drop the dirty pages of a
failed sync and report success for the next.

## Cost

One write and one `fdatasync` per entry, on ext4 in a virtual machine, three runs:

| Variant | 4,000 bytes, median ms | 1 MB, MB/s |
| --- | --- | --- |
| `ArchiveWriter` | 0.39, 0.49, 0.62 | 606, 678, 719 |
| Plain append, no checksum or marker | 0.41, 0.47, 0.57 | 644, 727, 810 |
| Overwriting an existing file | 0.17, 0.18, 0.22 | 1,513, 1,560, 1,672 |

Checksums, markers and new segments cost 6 to 11% of the throughput. Recycling old segments would more
than halve the sync time, since no metadata changes. We did not build it: it saves 0.3 ms of acceptance
latency, appending already carries 2.5 times the 235 MB/s that a group sends, and it would give up
append-only files. Inspection verifies 930 to 1,410 MB/s from the page cache.

## Tests

The simulated disk loses power after every single operation of a workload, undoes any subset of the
unsynced directory operations, and garbles unsynced sectors. Other tests flip every byte and delete every
file. Three planted bugs each failed them: no directory sync after a rename, no marker, and no sync before
a new segment.
